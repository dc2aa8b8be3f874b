package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.Guest;
import io.fairbuzz.core.archive.JoinCode;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostReply.Reason;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.Grading;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class JoinCodeTest {
    private static final String CODE = "0ABCDEFGH";

    private final ShardFixture shard = new ShardFixture();

    @BeforeEach
    void createCode() {
        setCode(CODE, false, 2);
    }

    @Test
    void concurrentLookAlikesAdmitOneAndARetryGetsTheSamePlayer() {
        shard.commitsHeld = true;
        var first = shard.submitRequest(createRequest("Sam", "01"));
        var second = shard.submitRequest(createRequest("SAM", "02"));
        shard.commitsHeld = false;
        shard.advanceMillis(50);

        assertThat(describeReply(first.join())).isEqualTo("Sam");
        assertThat(describeReply(second.join())).isEqualTo("NAME_TAKEN");
        shard.restartFromSnapshot();
        assertThat(addGuest("Other", "01")).isEqualTo("Sam");
    }

    @Test
    void refusesTheIdOfAnInvitedOrRemovedPlayer() {
        runCommand(new HostRequest.ReserveTokens(ROOM, 2, List.of("ana", "bo")));
        runCommand(new HostRequest.RemovePlayer(ROOM, "bo"));

        assertThat(List.of(addGuest("ana", "01"), addGuest("bo", "01"))).containsOnly("NAME_TAKEN");
    }

    @Test
    void lockAndLimitRefuseOnlyNewDevices() {
        addGuest("a", "01");
        assertThat(setCode("0ZZZZZZZZ", true, 2))
                .isEqualTo(new HostReply.JoinCodeState(new JoinCode(CODE, true, 2, ""), 1));
        assertThat(List.of(addGuest("a", "01"), addGuest("b", "02"))).containsExactly("a", "ROOM_LOCKED");

        setCode(CODE, false, 2);
        assertThat(List.of(addGuest("b", "02"), addGuest("c", "03"), addGuest("b", "02")))
                .containsExactly("b", "ROOM_FULL", "b");
    }

    @Test
    void banHoldsTheNameAndTheDeviceUntilItIsLiftedAndErased() {
        addGuest("Sam", "01");
        runCommand(new HostRequest.SetBan(ROOM, "Sam", "rude"));
        runCommand(new HostRequest.ErasePlayer(ROOM, "Sam"));
        assertThat(List.of(addGuest("Tara", "01"), addGuest("SAM", "02")))
                .containsExactly("PLAYER_BANNED", "NAME_TAKEN");

        runCommand(new HostRequest.SetBan(ROOM, "Sam", null));
        runCommand(new HostRequest.ErasePlayer(ROOM, "Sam"));
        assertThat(List.of(addGuest("Tara", "01"), addGuest("SAM", "02"))).containsExactly("Tara", "SAM");
    }

    @ParameterizedTest
    @EnumSource(names = {"ROOM", "SHOW"})
    void erasureDoesNotFreeANameThatHasPoints(QuizFixture.Kind kind) {
        var quiz = new QuizFixture(kind, "Sam", "ben", "cal");
        quiz.show.submitRequest(new HostRequest.SetJoinCode(ROOM, new JoinCode(CODE, false, 5, "")));
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a", "b");
        quiz.shard.advanceMillis(10_000);
        for (String playerId : List.of("Sam", "cal")) {
            quiz.show.submitRequest(new HostRequest.ErasePlayer(ROOM, playerId));
            quiz.shard.advanceMillis(200);
        }
        quiz.shard.restartFromSnapshot();
        quiz.shard.advanceMillis(200);

        assertThat(quiz.listStandings()).containsExactly("1 Sam 159", "2 ben 0");
        assertThat(describeReply(quiz.show.submitRequest(createRequest("Sam", "01"))))
                .isEqualTo("NAME_TAKEN");
        assertThat(describeReply(quiz.show.submitRequest(createRequest("cal", "01"))))
                .isEqualTo("cal");
    }

    @Test
    void nameIsTakenUntilItsErasureEnds() {
        var state = new ShardState(new Archive(shard.copySnapshot()));
        var addition = new LogRecord.AddGuest(ROOM, CODE, new Guest("Sam", List.of("sam"), "01"));

        state.applyRecord(new LogRecord.StartPlayerErasure(ROOM, "Sam"));
        assertThat(state.applyRecord(addition)).isFalse();
        state.applyRecord(new LogRecord.ContinuePlayerErasure(ROOM, "Sam", true, true, true));
        assertThat(state.applyRecord(addition)).isTrue();
    }

    @Test
    void deletedCodeAdmitsNobodyAndItsGuestsRemain() {
        addGuest("Sam", "01");
        runCommand(new HostRequest.SetJoinCode(ROOM, null));
        setCode("0ZZZZZZZZ", false, 2);

        assertThat(addGuest("Tara", "02")).isEqualTo("JOIN_CODE_NOT_FOUND");
        assertThat(describeReply(shard.runQuery(new HostRequest.FindAdmission("0ZZZZZZZZ", "01"))))
                .isEqualTo("Sam");
    }

    @Test
    void codeEndsWithItsRoom() {
        runCommand(new HostRequest.CloseRoom(ROOM));
        assertThat(addGuest("Sam", "01")).isEqualTo("ROOM_CLOSED");
        runCommand(new HostRequest.DeleteRoom(ROOM));
        assertThat(addGuest("Sam", "01")).isEqualTo("JOIN_CODE_NOT_FOUND");
    }

    @Test
    void repeatedWriteDoesNotUndoALaterLock() {
        var token = ((HostReply.FencingTokenIssued) runCommand(new HostRequest.GetFencingToken())).token();
        runCommand(new HostRequest.Fenced(
                token, new HostRequest.SetJoinCode(ROOM, new JoinCode("0AAAAAAAA", false, 5, "")), "key"));
        setCode(CODE, true, 2);

        assertThat(runCommand(new HostRequest.Fenced(
                        token, new HostRequest.SetJoinCode(ROOM, new JoinCode("0BBBBBBBB", false, 5, "")), "key")))
                .isEqualTo(new HostReply.JoinCodeState(new JoinCode(CODE, true, 2, ""), 0));
    }

    private HostReply setCode(String code, boolean locked, int maxGuestCount) {
        return runCommand(new HostRequest.SetJoinCode(ROOM, new JoinCode(code, locked, maxGuestCount, "")));
    }

    private String addGuest(String playerId, String deviceHash) {
        return describeReply(runCommand(createRequest(playerId, deviceHash)));
    }

    private static HostRequest createRequest(String playerId, String deviceHash) {
        return new HostRequest.AddGuest(
                ROOM, CODE, new Guest(playerId, List.of(playerId.toLowerCase(Locale.ROOT)), deviceHash));
    }

    private static String describeReply(HostReply reply) {
        return reply instanceof HostReply.Failure(Reason reason)
                ? reason.name()
                : ((HostReply.Admission) reply).playerId();
    }

    private HostReply runCommand(HostRequest request) {
        var reply = shard.submitRequest(request);
        shard.advanceMillis(200);
        assertThat(reply).isDone();
        return reply.join();
    }
}
