package io.fairbuzz.server.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

/** Each embedded channel has its own event loop. */
class ConnectionBudgetTest {
    @Test
    void writeToAnEvictedConnectionEvictsNoOther() {
        ConnectionBudget budget = new ConnectionBudget("test", 100, new SimpleMeterRegistry());
        EmbeddedChannel stalled = new EmbeddedChannel();
        EmbeddedChannel healthy = new EmbeddedChannel();
        budget.setUsage(stalled, 80);
        budget.setUsage(healthy, 30);

        budget.setUsage(stalled, 90);
        stalled.runPendingTasks();
        budget.setUsage(stalled, 95);
        healthy.runPendingTasks();

        assertThat(stalled.isOpen()).isFalse();
        assertThat(healthy.isOpen()).isTrue();
    }
}
