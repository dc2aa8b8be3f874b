package io.fairbuzz.core.timing;

import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.ProbeEvidence;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a rank rests on time that nothing explains. It keeps no state and credits no outage, so a client gains
 * nothing by simulating one. A margin is the next correct entry's reaction time, or the cutoff, less the entry's own.
 */
public final class DelayFlags {
    private static final long TOLERANCE_MICROS = 50_000;
    /** The longest usual round trip that explains a delay, and the longest unexplained delay without a flag. */
    private static final long MAX_DELAY_MICROS = 1_000_000;

    private DelayFlags() {}

    /** Uses {@code minRoundTripMicros} if {@code maxRoundTripMicros} is {@link Durations#UNKNOWN}. */
    public static long computeUnexplainedMicros(
            long reactionMicros, long maxRoundTripMicros, long minRoundTripMicros, @Nullable ProbeEvidence probes) {
        long usualMicros = probes == null ? 0 : Math.min(probes.usualRoundTripMicros(), MAX_DELAY_MICROS);
        return Math.max(0, Math.max(maxRoundTripMicros, minRoundTripMicros) - reactionMicros - usualMicros);
    }

    public static boolean isFlagged(long unexplainedMicros, long marginMicros) {
        return unexplainedMicros > Math.min(marginMicros + TOLERANCE_MICROS, MAX_DELAY_MICROS);
    }

    /** Returns whether {@code judged} beats {@code nextReactionMicros} even if its whole wall round trip was reaction time. */
    public static boolean isVerified(JudgedAnswer judged, long nextReactionMicros) {
        long roundTripMicros = judged.evidence().maxRoundTripMicros();
        return roundTripMicros != Durations.UNKNOWN && roundTripMicros <= nextReactionMicros + TOLERANCE_MICROS;
    }
}
