package io.fairbuzz.server.gateway;

import io.fairbuzz.core.timing.LeakyBucket;
import io.fairbuzz.protocol.player.PlayerProtocol;

/**
 * The frame rate limit of one connection, as a generic cell rate algorithm over arrival intervals. Frames that queued
 * up during a server pause conform if any arrival times within their interval would have.
 */
final class FrameRateLimiter {
    private static final long FRAME_INTERVAL_MICROS = 1_000_000 / PlayerProtocol.MAX_FRAMES_PER_SECOND;

    /** One second of frames beyond the published burst, because a stalled link releases its frames together. */
    static final int TOLERATED_BURST = PlayerProtocol.MAX_FRAME_BURST + PlayerProtocol.MAX_FRAMES_PER_SECOND;

    private final LeakyBucket frames = new LeakyBucket();

    /** Counts one frame and returns whether it conforms. */
    boolean tryAcquire(long earliestMicros, long latestMicros) {
        frames.addCost(FRAME_INTERVAL_MICROS, earliestMicros);
        return frames.getLevel(latestMicros) <= TOLERATED_BURST * FRAME_INTERVAL_MICROS;
    }
}
