package io.fairbuzz.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ErasureDeadlineTest {
    private static final long MAX_DELAY_NANOS = ErasureDeadline.MAX_DELAY.toNanos();

    private final ErasureDeadline deadline = new ErasureDeadline();
    private final List<Long> closedIds = new ArrayList<>();

    @Test
    void overlappingCheckpointsDelayAnErasureOnlyUntilTheDeadline() {
        deadline.addCheckpoint(1, () -> closedIds.add(1L));
        deadline.startWait(0);
        deadline.addCheckpoint(2, () -> closedIds.add(2L));
        deadline.removeCheckpoint(1);

        deadline.startWait(MAX_DELAY_NANOS - 1);
        assertThat(closedIds).isEmpty();

        deadline.startWait(MAX_DELAY_NANOS);
        assertThat(closedIds).containsExactly(2L);
    }

    @Test
    void nextErasureGivesTheRestartedBackupTheWholeDelay() {
        deadline.startWait(0);
        deadline.finishWait();
        deadline.addCheckpoint(1, () -> closedIds.add(1L));

        deadline.startWait(2 * MAX_DELAY_NANOS);

        assertThat(closedIds).isEmpty();
    }
}
