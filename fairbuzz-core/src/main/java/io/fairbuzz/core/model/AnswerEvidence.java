package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the service observed of one answer.
 *
 * @param maxRoundTripMicros the wall round trip: the longest possible time from the player's first prompt to the answer, or {@link Durations#UNKNOWN}
 * @param minRoundTripMicros the shortest possible one, which the lower bound used
 * @param arrivalMicros from the opening of the question to the answer's arrival, or {@link Durations#UNKNOWN}
 * @param predictedDelayMillis the delay estimate at the answer's arrival, before clamping
 * @param allowanceMillis the link delay for which the room would have waited
 * @param pauseMillis how long the connection's clock was stopped between prompt and answer
 * @param unexplainedDelayMillis the wall round trip less the reaction time and the usual round trip, plus a stalled prompt's delay
 * @param reconnected whether the player joined again after the question had opened
 * @param disturbed whether a {@link Disturbance} touched the player between opening and verdict, which lifts the delay limit
 * @param unexplainedDelay whether the answer's rank rests on unexplained time; the ruling sets it
 * @param probes null for an answer that was stored in format 1
 * @param promptDelayMillis the longest possible time from the room's first prompt to the start of the wall round trip,
 *     rounded up; {@link Durations#UNKNOWN} before protocol version 3, which also lacks the following fields
 * @param promptStalled whether a fault kept the question from the player's gateway
 * @param disqualified whether the answer was bound after the player's disqualification
 * @param collectsSuccessors whether the answer was bound under the buzzer rules of protocol version 4: its collection limit is
 *     the maximum, and its margin as a successor can be negative
 */
public record AnswerEvidence(
        long maxRoundTripMicros,
        long minRoundTripMicros,
        long arrivalMicros,
        long predictedDelayMillis,
        long allowanceMillis,
        long pauseMillis,
        long unexplainedDelayMillis,
        boolean reconnected,
        boolean disturbed,
        boolean unexplainedDelay,
        @Nullable ProbeEvidence probes,
        long promptDelayMillis,
        boolean promptStalled,
        boolean disqualified,
        boolean collectsSuccessors)
        implements Encodable {
    private static final String UNEXPLAINED_DELAY = "unexplained_delay";
    private static final String UNVERIFIED_ROUND_TRIP = "unverified_round_trip";

    /** Creates evidence without the field of protocol version 4. */
    public AnswerEvidence(
            long maxRoundTripMicros,
            long minRoundTripMicros,
            long arrivalMicros,
            long predictedDelayMillis,
            long allowanceMillis,
            long pauseMillis,
            long unexplainedDelayMillis,
            boolean reconnected,
            boolean disturbed,
            boolean unexplainedDelay,
            @Nullable ProbeEvidence probes,
            long promptDelayMillis,
            boolean promptStalled,
            boolean disqualified) {
        this(
                maxRoundTripMicros,
                minRoundTripMicros,
                arrivalMicros,
                predictedDelayMillis,
                allowanceMillis,
                pauseMillis,
                unexplainedDelayMillis,
                reconnected,
                disturbed,
                unexplainedDelay,
                probes,
                promptDelayMillis,
                promptStalled,
                disqualified,
                false);
    }

    public boolean hasPromptDelay() {
        return promptDelayMillis != Durations.UNKNOWN;
    }

    /** Returns the longest possible time from the room's first prompt to the answer, or {@link Durations#UNKNOWN}. */
    public long getRoomRoundTripMicros() {
        return maxRoundTripMicros != Durations.UNKNOWN && hasPromptDelay()
                ? maxRoundTripMicros + promptDelayMillis * 1000
                : maxRoundTripMicros;
    }

    /** Returns the part of the prompt delay that counts as unexplained time. */
    public long getPromptStallMicros() {
        return promptStalled ? promptDelayMillis * 1000 : 0;
    }

    /** Returns the public flags. The digest covers them, so this mapping is part of the stored format. */
    public static List<String> listFlags(boolean unexplainedDelay, boolean unverifiedRoundTrip) {
        if (unverifiedRoundTrip) {
            return unexplainedDelay
                    ? List.of(UNEXPLAINED_DELAY, UNVERIFIED_ROUND_TRIP)
                    : List.of(UNVERIFIED_ROUND_TRIP);
        }
        return unexplainedDelay ? List.of(UNEXPLAINED_DELAY) : List.of();
    }

    public List<String> getFlags() {
        return listFlags(unexplainedDelay, maxRoundTripMicros == Durations.UNKNOWN);
    }

    AnswerEvidence withUnexplainedDelay(boolean flagged) {
        return new AnswerEvidence(
                maxRoundTripMicros,
                minRoundTripMicros,
                arrivalMicros,
                predictedDelayMillis,
                allowanceMillis,
                pauseMillis,
                unexplainedDelayMillis,
                reconnected,
                disturbed,
                flagged,
                probes,
                promptDelayMillis,
                promptStalled,
                disqualified,
                collectsSuccessors);
    }

    /** Returns this evidence with other values of the fields that depend on the first prompt of a show. */
    public AnswerEvidence withPromptDelay(long newMaxRoundTripMicros, long newPromptDelayMillis, boolean stalled) {
        long addedStallMillis = (stalled ? newPromptDelayMillis : 0) - getPromptStallMicros() / 1000;
        return new AnswerEvidence(
                newMaxRoundTripMicros,
                minRoundTripMicros,
                arrivalMicros,
                predictedDelayMillis,
                allowanceMillis,
                pauseMillis,
                unexplainedDelayMillis + addedStallMillis,
                reconnected,
                disturbed,
                unexplainedDelay,
                probes,
                newPromptDelayMillis,
                stalled,
                disqualified,
                collectsSuccessors);
    }

    /** Returns whether only the flags are observations. */
    public boolean isErased() {
        return allowanceMillis == Durations.UNKNOWN;
    }

    /** Returns evidence without measurements. Its round trip proves every win if {@code verified} is true, and otherwise none. */
    public AnswerEvidence eraseMeasurements(boolean flagged, boolean verified) {
        long unknown = Durations.UNKNOWN;
        long roundTripMicros = verified ? 0 : Long.MAX_VALUE;
        return new AnswerEvidence(
                maxRoundTripMicros == unknown ? unknown : roundTripMicros,
                unknown,
                unknown,
                unknown,
                unknown,
                unknown,
                unknown,
                false,
                false,
                flagged,
                null,
                unknown,
                false,
                false);
    }

    public static AnswerEvidence read(BinaryReader reader) {
        int bits = reader.readByte();
        return new AnswerEvidence(
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                (bits & 1) != 0,
                (bits & 2) != 0,
                (bits & 4) != 0,
                (bits & 8) != 0 ? ProbeEvidence.read(reader) : null,
                (bits & 16) != 0 ? reader.readLong() : Durations.UNKNOWN,
                (bits & 32) != 0,
                (bits & 64) != 0,
                (bits & 128) != 0);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeByte((reconnected ? 1 : 0)
                        | (disturbed ? 2 : 0)
                        | (unexplainedDelay ? 4 : 0)
                        | (probes != null ? 8 : 0)
                        | (hasPromptDelay() ? 16 : 0)
                        | (promptStalled ? 32 : 0)
                        | (disqualified ? 64 : 0)
                        | (collectsSuccessors ? 128 : 0))
                .writeNumber(maxRoundTripMicros)
                .writeNumber(minRoundTripMicros)
                .writeNumber(arrivalMicros)
                .writeNumber(predictedDelayMillis)
                .writeNumber(allowanceMillis)
                .writeNumber(pauseMillis)
                .writeNumber(unexplainedDelayMillis);
        if (probes != null) {
            writer.writeValue(probes);
        }
        if (hasPromptDelay()) {
            writer.writeNumber(promptDelayMillis);
        }
    }
}
