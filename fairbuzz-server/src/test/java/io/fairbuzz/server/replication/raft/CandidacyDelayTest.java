package io.fairbuzz.server.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CandidacyDelayTest {
    private final CandidacyDelay delay = new CandidacyDelay();

    @Test
    void coversTheCandidatesVoteWrite() {
        assertThat(delay.isActive(0)).isFalse();
        delay.recordPreVoteGrant("b", 2, 400, 1000);
        assertThat(delay.isActive(1549)).isTrue();
        assertThat(delay.isActive(1550)).isFalse();
    }

    @Test
    void lowerIdWinsATieUntilTheDelayEnds() {
        delay.recordPreVoteGrant("b", 2, 0, 1000);
        assertThat(delay.losesTie("a", 1001)).isFalse();
        assertThat(delay.losesTie("c", 1001)).isTrue();
        assertThat(delay.losesTie("c", 1150)).isFalse();
    }

    @Test
    void appliesOnceInEachTerm() {
        delay.recordPreVoteGrant("b", 2, 0, 1000);
        delay.recordPreVoteGrant("b", 2, 0, 1100);
        assertThat(delay.isActive(1150)).isFalse();
        delay.recordPreVoteGrant("b", 3, 0, 1200);
        assertThat(delay.isActive(1250)).isTrue();
    }
}
