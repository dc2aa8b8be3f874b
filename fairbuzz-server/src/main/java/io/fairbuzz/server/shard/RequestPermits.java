package io.fairbuzz.server.shard;

import io.fairbuzz.core.host.HostRequest;
import java.util.concurrent.Semaphore;

/**
 * Bounds the requests that this node's replicas serve at once. Every node forwards its long polls to the primary, so they have
 * their own permits: otherwise they could keep out the writes that they await.
 */
final class RequestPermits {
    private static final int MAX_LONG_POLL_COUNT = 50_000;
    private static final int MAX_OTHER_REQUEST_COUNT = 20_000;

    private final Semaphore longPollPermits = new Semaphore(MAX_LONG_POLL_COUNT);
    private final Semaphore otherPermits = new Semaphore(MAX_OTHER_REQUEST_COUNT);

    Semaphore getSemaphore(HostRequest request) {
        return request.waitMillis() > 0 ? longPollPermits : otherPermits;
    }
}
