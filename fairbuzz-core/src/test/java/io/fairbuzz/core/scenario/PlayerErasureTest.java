package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.ListedPlayer;
import io.fairbuzz.core.host.ListedQuestion;
import io.fairbuzz.core.model.QuestionSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlayerErasureTest {
    private static final HostReply DONE = new HostReply.Created(false);

    private final ShardFixture shard = new ShardFixture();

    @Test
    void isRefusedDuringThePlayersQuestionAndThenKeepsOnlyTheBanAndTheDisqualification() {
        TestConnection erased = shard.joinPlayer(shard.gatewayA, "erased");
        TestConnection other = shard.joinPlayer(shard.gatewayA, "other");
        shard.openQuestion(1, 60_000);
        shard.advanceMillis(300);
        erased.sendAnswer(250);
        assertThat(erasePlayer("erased")).isEqualTo(new HostReply.Failure(HostReply.Reason.QUESTION_OPEN));
        assertThat(erasePlayer("unknown")).isEqualTo(DONE);
        other.sendAnswer(600);
        shard.advanceMillis(200);
        assertThat(erased.frames).endsWith("ruling 1 winner=erased RANKED");
        shard.judgeQuestion("erased");
        shard.submitRequest(new HostRequest.SetBan(ROOM, "erased", "reason"));
        var expectedAttribution =
                shard.getJudgedRuling(1).judgements().getFirst().attribution();
        var expectedOutcome = shard.getJudgedRuling(1).outcome();
        var expectedAnswer = shard.getAnswer(1, "other");

        assertThat(erasePlayer("erased")).isEqualTo(DONE);

        assertThat(shard.getAnswer(1, "erased").judged().evidence().isErased()).isTrue();
        assertThat(shard.getAnswer(1, "other")).isEqualTo(expectedAnswer);
        assertThat(erasePlayer("other")).isEqualTo(DONE);
        assertThat(other.frames).endsWith("close REMOVED");
        assertThat(shard.getJudgedRuling(1).outcome()).isEqualTo(expectedOutcome);
        assertThat(shard.getJudgedRuling(1).judgements())
                .containsExactly(
                        new StoredJudgement(1, "erased", "[erased]", expectedOutcome, expectedAttribution, null));
        assertThat(((HostReply.PlayerList) shard.runQuery(new HostRequest.ListPlayers(ROOM, "", 9))).players())
                .containsExactly(new ListedPlayer("erased", ListedPlayer.Presence.BANNED, "[erased]"));
    }

    @Test
    void aNewPrimaryFinishesItWithoutARetry() {
        for (int question = 1; question <= 200; question++) {
            shard.openQuestion(
                    question, new QuestionSettings("1", 1_000_000, 0, null, null, List.of("erased", "kept"), "00"));
            shard.advanceMillis(30);
        }
        shard.submitRequest(new HostRequest.ErasePlayer(ROOM, "erased"));
        shard.restartFromSnapshot();

        assertThat(listExclusions()).containsOnly(List.of("kept"), List.of("erased", "kept"));

        shard.advanceMillis(10_500);

        assertThat(listExclusions()).hasSize(200).containsOnly(List.of("kept"));
    }

    @Test
    void isNotRefusedOnceItHasTakenEffect() {
        var settings = new QuestionSettings("1", 60_000_000, 0, null, null, List.of("erased"), "00");
        for (int question = 1; question <= 200; question++) {
            shard.openQuestion(question, settings);
            shard.advanceMillis(30);
        }
        shard.joinPlayer(shard.gatewayA, "other");
        var reply = shard.submitRequest(new HostRequest.ErasePlayer(ROOM, "erased"));
        shard.commitsHeld = true;
        shard.judgeQuestion(null);
        shard.openQuestion(201, settings);
        shard.commitsHeld = false;
        shard.advanceMillis(500);

        assertThat(reply).isCompletedWithValue(DONE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void keepsALaterInvitationDespiteAJudgement(int requestCount) {
        var settings = new QuestionSettings("1", 1_000_000, 0, null, null, Collections.nCopies(10_000, "ana"), "00");
        for (int question = 1; question <= 70; question++) {
            shard.openQuestion(question, settings);
            shard.advanceMillis(30);
        }
        List<CompletableFuture<HostReply>> replies = new ArrayList<>();
        for (int question = 1; question <= requestCount; question++) {
            replies.add(shard.submitRequest(new HostRequest.ErasePlayer(ROOM, "ana")));
            shard.advanceMillis(5);
            shard.submitRequest(new HostRequest.Judge(ROOM, question, null, "reason"));
            shard.advanceMillis(5);
        }
        shard.submitRequest(new HostRequest.ReserveTokens(ROOM, 1, List.of("ana")));
        TestConnection ana = shard.joinPlayer(shard.gatewayA, "ana");
        assertThat(replies).noneMatch(CompletableFuture::isDone);

        shard.advanceMillis(4_000);

        assertThat(replies).map(reply -> reply.getNow(null)).containsOnly(DONE);
        assertThat(ana.frames).doesNotContain("close REMOVED");
        assertThat(((HostReply.PlayerList) shard.runQuery(new HostRequest.ListPlayers(ROOM, "", 9))).players())
                .hasSize(1);
        assertThat(listExclusions()).containsOnly(List.of());
    }

    @Test
    void rewritesOfLargeListsArePaced() {
        List<String> excluded = Collections.nCopies(10_000, "erased");
        for (int question = 1; question <= 130; question++) {
            shard.openQuestion(question, new QuestionSettings("1", 1_000_000, 0, null, null, excluded, "00"));
            shard.advanceMillis(30);
        }
        var reply = shard.submitRequest(new HostRequest.ErasePlayer(ROOM, "erased"));

        shard.advanceMillis(900);
        assertThat(reply).isNotDone();
        shard.advanceMillis(1_500);
        assertThat(reply).isCompletedWithValue(DONE);
        assertThat(listExclusions()).containsOnly(List.of());
    }

    private List<List<String>> listExclusions() {
        return ((HostReply.QuestionList) shard.runQuery(new HostRequest.ListQuestions(ROOM, 0, 1_000)))
                .questions().stream()
                        .map(ListedQuestion::body)
                        .map(QuestionSettings::excludedPlayers)
                        .toList();
    }

    private HostReply erasePlayer(String playerId) {
        var reply = shard.submitRequest(new HostRequest.ErasePlayer(ROOM, playerId));
        shard.advanceMillis(200);
        return reply.getNow(null);
    }
}
