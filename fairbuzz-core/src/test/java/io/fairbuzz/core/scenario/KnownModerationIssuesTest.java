package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.KnownTimingIssuesTest.expectFailure;
import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.LogEntry;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.model.QuestionSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each {@code expectFailure} states the right behavior, and is expected to fail. */
class KnownModerationIssuesTest {
    final ShardFixture shard = new ShardFixture();

    /** No snapshot may hold a trace of the erased ID, and a spectator has no roster entry to miss. */
    @Test
    void snapshotShowsTheErasureOfASpectator() {
        shard.joinSpectators(shard.gatewayA, 1);
        shard.submitRequest(new HostRequest.ErasePlayer(ROOM, "spectator0"));
        shard.advanceMillis(200);
        var restarted = new Archive(shard.copySnapshot()).getRoster();
        expectFailure(() ->
                assertThat(restarted.findEvictionAfter(ROOM, "spectator0", 0)).isNotNull());
    }

    @Test
    void refusedDisqualificationDoesNotLogAnErasedId() {
        eraseLateWinner(shard, "late");
        List<LogRecord> records = new ArrayList<>();
        shard.commitListener = entry -> records.addAll(LogEntry.decode(entry).records());

        var reply = shard.submitRequest(new HostRequest.Judge(ROOM, 1, "other", "reason"));
        shard.advanceMillis(200);

        assertThat(reply).isCompletedWithValue(new HostReply.Failure(HostReply.Reason.PLAYER_NOT_FOUND));
        assertThat(records).isNotEmpty().noneMatch(LogRecord.Judge.class::isInstance);
    }

    @Test
    void refusedOpeningDoesNotLogAnErasedId() {
        eraseLateWinner(shard, "late");
        List<LogRecord> records = new ArrayList<>();
        shard.commitListener = entry -> records.addAll(LogEntry.decode(entry).records());

        var reply = shard.openQuestion(3, new QuestionSettings("1", 600_000, 0, null, null, List.of("other"), "00"));
        shard.advanceMillis(200);

        assertThat(reply).isCompletedWithValue(new HostReply.Failure(HostReply.Reason.QUESTION_OUT_OF_ORDER));
        assertThat(records).isNotEmpty().noneMatch(LogRecord.OpenQuestion.class::isInstance);
    }

    /** The erasure removes the only link between the player ID and the late answer. */
    @Test
    void disqualificationResolvesAnErasedLateWinner() {
        eraseLateWinner(shard, "late");

        var reply = shard.submitRequest(new HostRequest.Judge(ROOM, 1, "late", "reason"));
        shard.advanceMillis(200);

        assertThat(reply).isCompleted();
        expectFailure(
                () -> assertThat(reply.join()).isNotEqualTo(new HostReply.Failure(HostReply.Reason.PLAYER_NOT_FOUND)));
        expectFailure(() -> assertThat(shard.getJudgedRuling(1).lateWinners()).isEmpty());
    }

    /** Shows why no disqualification can tell an erased late winner from another erased player. */
    @Test
    void storeDoesNotShowWhichErasedPlayerWasLate() {
        assertThat(eraseLateWinner(shard, "late")).isEqualTo(eraseLateWinner(new ShardFixture(), "other"));
    }

    /** Erases two silent players, of whom {@code lateWinnerId} has answered late, and returns the exported store. */
    private static byte[] eraseLateWinner(ShardFixture shard, String lateWinnerId) {
        List<String> silentIds = List.of("late", "other");
        TestConnection winner = shard.joinPlayer(shard.gatewayA, "winner");
        List<TestConnection> silent = silentIds.stream()
                .map(playerId -> shard.joinPlayer(shard.gatewayA, playerId))
                .toList();
        silent.forEach(connection -> connection.answersControlPings = false);
        shard.openQuestion(1, 600);
        shard.advanceMillis(500);
        winner.sendAnswer(300);
        shard.advanceMillis(6000);
        silent.get(silentIds.indexOf(lateWinnerId)).sendAnswer(250);
        shard.advanceMillis(150);
        silentIds.forEach(playerId -> shard.submitRequest(new HostRequest.ErasePlayer(ROOM, playerId)));
        shard.advanceMillis(200);
        assertThat(shard.getJudgedRuling(1).lateWinners()).containsExactly(new LateWinner("", 250_000));
        return new BinaryWriter()
                .writeList(new Archive(shard.copySnapshot()).exportValues(new byte[0]))
                .toByteArray();
    }
}
