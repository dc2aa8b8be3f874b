package io.fairbuzz.server.replication;

import static io.fairbuzz.server.replication.FollowerPacer.MAX_DEFERRAL_MICROS;
import static io.fairbuzz.server.replication.FollowerPacer.SLOW_COMMIT_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class FollowerPacerTest {
    private final List<String> sends = new ArrayList<>();
    private long lastLogIndex;
    private long commitIndex;
    private final FollowerPacer pacer = new FollowerPacer(() -> lastLogIndex, () -> commitIndex);

    @Test
    void sendsIsolatedEntriesToBothFollowers() {
        appendEntry(0);
        appendEntry(MAX_DEFERRAL_MICROS);
        assertThat(sends).containsExactly("a", "b", "a", "b");
        assertThat(pacer.sendDueEntries(MAX_DEFERRAL_MICROS)).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void defersTheSecondFollowerWhileEntriesCommit() {
        appendEntry(0);
        appendEntry(0);
        commitIndex = 2;
        assertThat(pacer.sendDueEntries(MAX_DEFERRAL_MICROS - 1)).isEqualTo(1);
        assertThat(sends).containsExactly("a", "b", "a");
        pacer.sendDueEntries(MAX_DEFERRAL_MICROS);
        pacer.sendDueEntries(MAX_DEFERRAL_MICROS);
        assertThat(sends).containsExactly("a", "b", "a", "b");
    }

    @Test
    void aSlowCommitEndsTheDeferral() {
        appendEntry(0);
        commitIndex = 1;
        appendEntry(1_000);
        assertThat(pacer.sendDueEntries(1_000)).isEqualTo(SLOW_COMMIT_MICROS);
        pacer.sendDueEntries(1_000 + SLOW_COMMIT_MICROS);
        assertThat(sends).containsExactly("a", "b", "a", "b");
    }

    private void appendEntry(long now) {
        lastLogIndex++;
        pacer.sendEntry(List.of(() -> sends.add("a"), () -> sends.add("b")), now);
    }
}
