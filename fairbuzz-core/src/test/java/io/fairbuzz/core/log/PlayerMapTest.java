package io.fairbuzz.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PlayerMapTest {
    @Test
    void behavesLikeALinkedHashMapThroughSegmentationAndCompaction() {
        var random = new Random(1);
        var expected = new LinkedHashMap<String, Integer>();
        var actual = new PlayerMap<Integer>();
        for (double putShare : new double[] {1, 0.1, 0.9, 0, 0.5}) {
            for (int step = 0; step < 20_000; step++) {
                String playerId = "p" + random.nextInt(5000);
                assertThat(actual.get(playerId)).isEqualTo(expected.get(playerId));
                if (random.nextDouble() < putShare) {
                    expected.put(playerId, step);
                    actual.put(playerId, step);
                } else {
                    assertThat(actual.removePlayer(playerId)).isEqualTo(expected.remove(playerId));
                }
                if (step % 1000 == 0) {
                    assertThat(new ArrayList<>(actual)).isEqualTo(new ArrayList<>(expected.values()));
                }
            }
        }
    }
}
