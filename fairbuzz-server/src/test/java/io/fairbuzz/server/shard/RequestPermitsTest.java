package io.fairbuzz.server.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostRequest;
import org.junit.jupiter.api.Test;

class RequestPermitsTest {
    @Test
    void longPollsLeavePermitsForWrites() {
        RequestPermits permits = new RequestPermits();
        assertThat(permits.getSemaphore(new HostRequest.GetFeed(0, 1, 1_000)).drainPermits())
                .isPositive();

        assertThat(permits.getSemaphore(new HostRequest.GetRuling("r", 1, 0, 1, 1_000))
                        .tryAcquire())
                .isFalse();
        assertThat(permits.getSemaphore(new HostRequest.CloseRoom("r")).tryAcquire())
                .isTrue();
    }
}
