package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Prompts get 40% of a large gateway's time, after a credit and for at most 300 ms. */
class PromptPacingTest {
    final ShardFixture shard = new ShardFixture();

    @ParameterizedTest
    @CsvSource({"5000, 4, 20, 30", "5000, 20, 180, 220", "5000, 80, 540, 600", "4000, 20, 80, 90"})
    void spreadsOnlyALargeBurst(int playerCount, long writeMicros, long minMillis, long maxMillis) {
        var players = IntStream.range(0, playerCount)
                .mapToObj(index -> shard.joinPlayer(shard.gatewayA, "player" + index))
                .toList();
        players.forEach(player -> player.promptWriteMicros = writeMicros);
        shard.advanceMillis(100);
        shard.gatewayA.promptsHeld = true;
        shard.openQuestion(1, 5_000);
        long openedAt = shard.now;
        shard.gatewayA.promptsHeld = false;
        while (players.stream().anyMatch(player -> player.prompt == null)) {
            shard.advanceMillis(1);
        }

        assertThat((shard.now - openedAt) / 1_000).isBetween(minMillis, maxMillis);
    }
}
