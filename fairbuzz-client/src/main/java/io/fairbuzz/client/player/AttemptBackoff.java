package io.fairbuzz.client.player;

import io.fairbuzz.protocol.player.PlayerProtocol;
import java.util.function.DoubleSupplier;

/** Spaces a session's dials and probes. Delays run from an attempt's start, so a slow failure is retried at once. */
final class AttemptBackoff {
    private static final long INITIAL_BACKOFF_MICROS = 100_000;
    private static final long MAX_BACKOFF_MICROS = PlayerProtocol.MAX_BACKOFF_MILLIS * 1000L;
    private static final long STANDBY_BACKOFF_MICROS = 5_000_000;
    private static final long RESET_INTERVAL_MICROS = 2 * MAX_BACKOFF_MICROS;

    private final DoubleSupplier random;
    private long lastAttemptMicros = Long.MIN_VALUE;
    private long backoffMicros;
    private double jitter;

    AttemptBackoff(DoubleSupplier random) {
        this.random = random;
    }

    long getDueMicros(boolean isForStandby) {
        return lastAttemptMicros + (long) ((isForStandby ? STANDBY_BACKOFF_MICROS : backoffMicros) * jitter);
    }

    void recordAttempt(long nowMicros) {
        backoffMicros = nowMicros >= lastAttemptMicros + RESET_INTERVAL_MICROS
                ? INITIAL_BACKOFF_MICROS
                : Math.min(MAX_BACKOFF_MICROS, 2 * backoffMicros);
        lastAttemptMicros = nowMicros;
        jitter = (1 + random.getAsDouble()) / 2;
    }

    void clearAttempts() {
        lastAttemptMicros = Long.MIN_VALUE;
    }
}
