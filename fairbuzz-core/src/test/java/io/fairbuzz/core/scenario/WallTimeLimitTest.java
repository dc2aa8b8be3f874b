package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.model.CloseEvidence;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The wall-time limit counts the time under all running primaries, and no other time. */
class WallTimeLimitTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection lost = shard.joinPlayer(shard.gatewayA, "lost");
    final TestConnection other = shard.joinPlayer(shard.gatewayB, "other");

    WallTimeLimitTest() {
        shard.openQuestion(1, 600);
        shard.advanceMillis(300);
        other.sendAnswer(300);
        lost.session.onClosed(false);
    }

    @ParameterizedTest
    @ValueSource(ints = {2200, 7200})
    void failoversDoNotRestartTheLimit(int intervalMillis) {
        long elapsedMillis = 0;
        for (; other.ruling == null && elapsedMillis < 100_000; elapsedMillis += intervalMillis) {
            shard.failOver();
            shard.advanceMillis(intervalMillis);
        }
        assertThat(elapsedMillis).isBetween(63_600L, 73_000L);
        assertThat(other.ruling.summary().closeReason()).isEqualTo(CloseEvidence.Reason.TIME_LIMIT);
    }

    @Test
    void limitNamesNoWinner() {
        other.session.onClosed(false);
        shard.advanceMillis(64_000);

        var ruling = shard.getJudgedRuling(1);
        assertThat(ruling.header().summary().closeReason()).isEqualTo(CloseEvidence.Reason.TIME_LIMIT);
        assertThat(ruling.outcome().getWinnerId()).isNull();
        assertThat(shard.getAnswer(1, "other").outcome().rank()).isZero();
    }

    @Test
    void rulingAtTheLimitHasThePublishedDigest() {
        other.session.onClosed(false);
        shard.advanceMillis(64_000);

        var summary = shard.getJudgedRuling(1).header().summary();
        ByteBuffer input = putString(ByteBuffer.allocate(200), "fairbuzz-ruling-2");
        putString(input, summary.roomId()).putInt(1).putLong(summary.cutoffMicros());
        input.putInt(-1).putInt(0); // No winner and no entries.
        putString(input, "time_limit").put((byte) 0);
        var expected = Sha256.createDigest();
        expected.update(input.flip());
        assertThat(summary.digest()).isEqualTo(HexFormat.of().formatHex(expected.digest()));
    }

    private static ByteBuffer putString(ByteBuffer buffer, String text) {
        return buffer.putInt(text.length()).put(text.getBytes(StandardCharsets.UTF_8));
    }

    @Test
    void outageDoesNotUseUpTheLimit() {
        shard.advanceMillis(6000);
        shard.now += 100_000_000;
        shard.failOver();
        shard.advanceMillis(8000);
        shard.joinPlayer(shard.gatewayB, "lost").sendAnswer(lost.prompt, 200);
        shard.advanceMillis(100);
        assertThat(other.ruling.summary().winner()).isEqualTo("lost");
    }
}
