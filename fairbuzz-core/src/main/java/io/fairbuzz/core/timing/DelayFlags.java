package io.fairbuzz.core.timing;

import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.ProbeEvidence;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a rank rests on time that nothing explains. It keeps no state and credits no outage, so a client gains
 * nothing by simulating one. A margin is the next correct answer's reaction time, at most the collection limit, less the
 * answer's own.
 */
public final class DelayFlags {
    private static final long TOLERANCE_MICROS = 50_000;
    /** The longest usual round trip that explains a delay, and the longest unexplained delay without a flag. */
    private static final long MAX_DELAY_MICROS = 1_000_000;

    /**
     * A connection gets no cutoff frame until this long after the reaction time that caused it. The time exceeds the
     * tolerance plus the error of a usual round trip, so an answer that the frame triggers is flagged.
     */
    public static final long CUTOFF_HOLD_MICROS = 2 * TOLERANCE_MICROS;

    /** A question that takes longer from the primary to a gateway in its zone has met a fault. A shorter time is ordinary load. */
    public static final long MAX_PROMPT_TRANSIT_MICROS = 200_000;

    /** The most by which a usual round trip exceeds the link's shortest one. */
    public static final long MAX_USUAL_JITTER_MICROS = 25_000;

    /** Bounds what a cluster's distances can explain. */
    private static final long MAX_ZONE_ROUND_TRIP_MICROS = 200_000;

    /** The root's commit, the reading of the part's clock, the request to the part with that reading's error, and the part's commit. */
    private static final int SHOW_OPENING_ROUND_TRIP_COUNT = 4;

    private DelayFlags() {}

    /** Returns whether {@code delayMicros} after the primary's fan-out is a fault. That bound contains one round trip to the gateway. */
    static boolean isPromptStalled(long delayMicros, long zoneRoundTripMicros) {
        return delayMicros > MAX_PROMPT_TRANSIT_MICROS + Math.min(zoneRoundTripMicros, MAX_ZONE_ROUND_TRIP_MICROS);
    }

    /** Returns whether {@code delayMicros} from a show's opening to a room's fan-out is a fault. */
    public static boolean isShowOpeningStalled(long delayMicros, long zoneRoundTripMicros) {
        return delayMicros
                > MAX_PROMPT_TRANSIT_MICROS
                        + SHOW_OPENING_ROUND_TRIP_COUNT * Math.min(zoneRoundTripMicros, MAX_ZONE_ROUND_TRIP_MICROS);
    }

    /** Returns what a slow link adds to {@link #CUTOFF_HOLD_MICROS}: one round trip can be an eighth shorter than the usual one. */
    public static long computeExtraHoldMicros(long usualRoundTripMicros) {
        return Math.max(0, Math.min(usualRoundTripMicros, MAX_DELAY_MICROS) / 8 - TOLERANCE_MICROS);
    }

    /** Returns up to which reaction time the other players' answers decide the flag of {@code judged}, or can succeed it. */
    public static long computeCollectionLimitMicros(JudgedAnswer judged) {
        long reactionMicros = judged.answer().reactionMicros();
        if (!judged.evidence().hasPromptDelay()) {
            // A primary of protocol version 2 may have told the players to stop at the cutoff.
            return reactionMicros;
        }
        long roundTripMicros = judged.evidence().getRoomRoundTripMicros();
        long maxMicros = reactionMicros + MAX_DELAY_MICROS;
        return judged.evidence().collectsSuccessors() || roundTripMicros == Durations.UNKNOWN
                ? maxMicros
                : Math.min(roundTripMicros, maxMicros);
    }

    public static long computeUnexplainedMicros(JudgedAnswer judged) {
        AnswerEvidence evidence = judged.evidence();
        return computeUnexplainedMicros(
                judged.answer().reactionMicros(),
                evidence.maxRoundTripMicros(),
                evidence.minRoundTripMicros(),
                evidence.getPromptStallMicros(),
                evidence.probes());
    }

    /** Uses {@code minRoundTripMicros} if {@code maxRoundTripMicros} is {@link Durations#UNKNOWN}. */
    static long computeUnexplainedMicros(
            long reactionMicros,
            long maxRoundTripMicros,
            long minRoundTripMicros,
            long promptStallMicros,
            @Nullable ProbeEvidence probes) {
        long usualMicros = probes == null ? 0 : Math.min(probes.usualRoundTripMicros(), MAX_DELAY_MICROS);
        return Math.max(
                0, Math.max(maxRoundTripMicros, minRoundTripMicros) + promptStallMicros - reactionMicros - usualMicros);
    }

    /** Returns {@code judged} with the flag that its margin to {@code nextReactionMicros} gives it. An erased answer keeps its flag. */
    public static JudgedAnswer flagAnswer(JudgedAnswer judged, long nextReactionMicros) {
        if (judged.evidence().isErased()) {
            return judged;
        }
        // Negative past the collection limit, where a faster player may have been told to pass.
        long marginMicros = nextReactionMicros - judged.answer().reactionMicros();
        if (!judged.evidence().collectsSuccessors()) {
            marginMicros = Math.max(0, marginMicros);
        }
        return judged.withUnexplainedDelay(isFlagged(computeUnexplainedMicros(judged), marginMicros));
    }

    public static boolean isFlagged(long unexplainedMicros, long marginMicros) {
        return unexplainedMicros > Math.min(marginMicros + TOLERANCE_MICROS, MAX_DELAY_MICROS);
    }

    /**
     * Returns whether {@code judged} precedes every other room's reveal, and beats {@code nextReactionMicros} even if all
     * time since the room's first prompt was reaction time.
     */
    public static boolean isVerified(JudgedAnswer judged, long nextReactionMicros) {
        long roundTripMicros = judged.evidence().getRoomRoundTripMicros();
        return !judged.mayFollowReveal()
                && roundTripMicros != Durations.UNKNOWN
                && roundTripMicros <= nextReactionMicros + TOLERANCE_MICROS;
    }
}
