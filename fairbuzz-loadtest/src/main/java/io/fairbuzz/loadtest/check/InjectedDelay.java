package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.protocol.host.HostLimits;

/** Decides whether the delay that the generator injected is one that the server must tolerate. */
public final class InjectedDelay {
    /** The {@code max_link_delay_ms} of the generator's rooms. */
    public static final long MAX_LINK_DELAY_MICROS = HostLimits.DEFAULT_MAX_LINK_DELAY_MS * 1000L;

    private static final long MAX_ELIGIBLE_DELAY_MICROS = 1_000_000;

    private InjectedDelay() {}

    /**
     * Returns whether {@code frameDelayMicros} plus the injected reconnection time from {@code startAt} to {@code
     * endAt} is at most 1 s, and no outage longer than {@link #MAX_LINK_DELAY_MICROS} overlaps that interval.
     */
    static boolean isTolerable(PlayerRecord player, long startAt, long endAt, long frameDelayMicros) {
        long totalMicros = frameDelayMicros;
        for (PlayerRecord.Interruption interruption : player.interruptions) {
            long overlapMicros = Math.min(endAt, interruption.endAt()) - Math.max(startAt, interruption.startAt());
            if (overlapMicros > 0) {
                if (interruption.injectedUs() > MAX_LINK_DELAY_MICROS) {
                    return false;
                }
                totalMicros += Math.min(overlapMicros, interruption.injectedUs());
            }
        }
        return totalMicros <= MAX_ELIGIBLE_DELAY_MICROS;
    }
}
