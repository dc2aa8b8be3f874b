package io.fairbuzz.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ControlPingsTest {
    /** A frame that waited in the socket can have arrived before the probe that it seems to answer. */
    @Test
    void aReplyThatPrecedesItsProbeLimitsTheRoundTripToZero() {
        ControlPings pings = new ControlPings(-1);
        pings.recordPing(1, 0, 0);
        pings.recordPong(1, 20_000, 20_000, 5_000);

        pings.limitRoundTrip(-100_000);
        pings.recordPing(2, 1_000_000, 1_000_000);

        assertThat(pings.recordPong(2, 1_020_000, 1_020_000, 5_000)).isTrue();
        assertThat(pings.getUsualRoundTripMicros()).isZero();
    }
}
