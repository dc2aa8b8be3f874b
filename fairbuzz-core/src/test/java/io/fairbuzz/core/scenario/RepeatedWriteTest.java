package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.FencingToken;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.model.QuestionSettings;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Several attempts of one host write, which share an idempotency key. */
class RepeatedWriteTest {
    private static final HostReply DONE = new HostReply.Created(false);
    private static final HostRequest BAN = new HostRequest.SetBan(ROOM, "ana", "reason");
    private static final HostRequest UNBAN = new HostRequest.SetBan(ROOM, "ana", null);
    private static final HostRequest INVITATION = new HostRequest.ReserveTokens(ROOM, 1, List.of("ana"));
    private static final HostRequest REMOVAL = new HostRequest.RemovePlayer(ROOM, "ana");
    private static final HostRequest ERASURE = new HostRequest.ErasePlayer(ROOM, "ana");
    private static final QuestionSettings SETTINGS =
            new QuestionSettings("1", 60_000_000, 100_000, null, null, List.of(), "00");

    private final ShardFixture shard = new ShardFixture();

    static Stream<Arguments> listInversePairs() {
        return Stream.of(
                Arguments.of(UNBAN, BAN),
                Arguments.of(BAN, UNBAN),
                Arguments.of(REMOVAL, INVITATION),
                Arguments.of(ERASURE, INVITATION),
                Arguments.of(INVITATION, ERASURE),
                Arguments.of(createAnnouncement("https://cdn.test/1"), createAnnouncement("https://cdn.test/2")));
    }

    @ParameterizedTest
    @MethodSource("listInversePairs")
    void aRetrySucceedsWithoutUndoingALaterWrite(HostRequest first, HostRequest later) {
        FencingToken token = readToken();
        HostReply firstReply = runWrite(token, first, "key");
        runWrite(readToken(), later, "other");
        List<HostReply> expected = readRoom();

        assertThat(runWrite(token, first, "key")).hasSameClassAs(firstReply);
        shard.restartFromSnapshot();
        assertThat(runWrite(token, first, "key")).hasSameClassAs(firstReply);
        assertThat(runWrite(readToken(), first, "key")).hasSameClassAs(firstReply);
        assertThat(readRoom()).isEqualTo(expected);
    }

    @ParameterizedTest
    @MethodSource("listInversePairs")
    void anAbandonedWriteIsStaleAfterALaterOne(HostRequest first, HostRequest later) {
        FencingToken token = readToken();
        runWrite(readToken(), later, "other");
        List<HostReply> expected = readRoom();

        assertThat(runWrite(token, first, "key")).isEqualTo(new HostReply.FencingTokenStale());
        assertThat(readRoom()).isEqualTo(expected);
    }

    @Test
    void aRetryBehindItsUncommittedAttemptSharesTheReply() {
        FencingToken token = readToken();
        shard.commitsHeld = true;
        var replies = List.of(submitWrite(token, BAN, "key"), submitWrite(token, BAN, "key"));
        assertThat(replies).noneMatch(CompletableFuture::isDone);
        shard.commitsHeld = false;
        shard.advanceMillis(200);

        assertThat(replies).extracting(reply -> reply.getNow(null)).containsExactly(DONE, DONE);
    }

    @Test
    void aWriteThatAFailoverLostIsStaleAndThenApplies() {
        FencingToken token = readToken();
        shard.commitsHeld = true;
        submitWrite(token, BAN, "key");
        shard.failOver();
        List<HostReply> before = readRoom();

        assertThat(runWrite(token, BAN, "key")).isEqualTo(new HostReply.FencingTokenStale());
        assertThat(runWrite(readToken(), BAN, "key")).isEqualTo(DONE);
        assertThat(readRoom()).isNotEqualTo(before);
    }

    @Test
    void aPrimaryThatCannotCommitDoesNotCallATokenStale() {
        shard.commitsHeld = true;
        assertThat(submitWrite(new FencingToken(2, 0), BAN, "key")).isNotDone();
    }

    static Stream<HostRequest> listWritesToQuestion2() {
        return Stream.of(
                new HostRequest.OpenQuestion(ROOM, 2, SETTINGS),
                new HostRequest.OpenQuestions(List.of(new QuestionId(ROOM, 2)), SETTINGS, Map.of()),
                new HostRequest.Judge(ROOM, 2, null, "reason"));
    }

    @ParameterizedTest
    @MethodSource("listWritesToQuestion2")
    void aDelayedAttemptDoesNotSucceedAfterARefusal(HostRequest write) {
        shard.joinPlayer(shard.gatewayA, "ana");
        shard.openQuestion(1, SETTINGS);
        FencingToken token = readToken();
        HostReply refusal = runWrite(readToken(), write, "key");
        shard.judgeQuestion(null);
        shard.advanceMillis(500);
        if (write instanceof HostRequest.Judge) {
            shard.openQuestion(2, SETTINGS);
            shard.advanceMillis(200);
        }
        HostReply expected = shard.runQuery(new HostRequest.ListQuestions(ROOM, 1, 9));

        assertThat(runWrite(token, write, "other")).isEqualTo(new HostReply.FencingTokenStale());
        shard.restartFromSnapshot();
        assertThat(runWrite(readToken(), write, "key")).isEqualTo(refusal);
        assertThat(((HostReply.QuestionList) shard.runQuery(new HostRequest.ListQuestions(ROOM, 1, 9))).questions())
                .hasSameSizeAs(((HostReply.QuestionList) expected).questions());
        assertThat(runWrite(readToken(), write, "new")).isNotEqualTo(refusal);
    }

    @Test
    void aCloseIsStaleAfterALaterOpening() {
        FencingToken token = readToken();
        shard.openQuestion(1, 1_000);
        shard.advanceMillis(5_000);

        assertThat(runWrite(token, new HostRequest.CloseRoom(ROOM), "key"))
                .isEqualTo(new HostReply.FencingTokenStale());
    }

    @Test
    void theRetryOfADeletionSucceedsAfterAFailover() {
        FencingToken token = readToken();
        shard.submitRequest(new HostRequest.CloseRoom(ROOM));
        HostRequest deletion = new HostRequest.DeleteRoom(ROOM);
        runWrite(readToken(), deletion, "key");
        shard.failOver();

        assertThat(runWrite(token, deletion, "key")).isEqualTo(DONE);
    }

    private static HostRequest createAnnouncement(String url) {
        return new HostRequest.AnnounceMedia(List.of(ROOM), List.of(url));
    }

    private List<HostReply> readRoom() {
        return List.of(
                shard.runQuery(new HostRequest.ListPlayers(ROOM, "", 9)),
                shard.submitRequest(new HostRequest.GetMedia(ROOM)).getNow(null));
    }

    private FencingToken readToken() {
        var reply = shard.submitRequest(new HostRequest.GetFencingToken()).getNow(null);
        return ((HostReply.FencingTokenIssued) reply).token();
    }

    private CompletableFuture<HostReply> submitWrite(FencingToken token, HostRequest command, String key) {
        return shard.submitRequest(new HostRequest.Fenced(token, command, key));
    }

    private HostReply runWrite(FencingToken token, HostRequest command, String key) {
        var reply = submitWrite(token, command, key);
        shard.advanceMillis(200);
        assertThat(reply).isDone();
        return reply.join();
    }
}
