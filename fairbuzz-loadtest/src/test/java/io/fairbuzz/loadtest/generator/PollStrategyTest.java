package io.fairbuzz.loadtest.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.SelectStrategy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PollStrategyTest {
    @Test
    void pollsBetweenGroupsOfDialsAndSkipsAbandonedOnes() throws Exception {
        PollStrategy strategy = new PollStrategy();
        List<String> sockets = new ArrayList<>();
        for (int index = 0; index <= PollStrategy.MAX_DIALS_PER_POLL; index++) {
            strategy.queueDial(() -> false);
            strategy.queueDial(() -> sockets.add("socket"));
        }

        assertThat(strategy.calculateStrategy(() -> 0, false)).isZero();
        assertThat(sockets).hasSize(PollStrategy.MAX_DIALS_PER_POLL);
        assertThat(strategy.calculateStrategy(() -> 0, false)).isZero();
        assertThat(sockets).hasSize(PollStrategy.MAX_DIALS_PER_POLL + 1);
        assertThat(strategy.calculateStrategy(() -> 0, false)).isEqualTo(SelectStrategy.SELECT);
    }
}
