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
 * @param unexplainedDelayMillis the wall round trip less the reaction time and the usual round trip
 * @param reconnected whether the player joined again after the question had opened
 * @param failover whether a disturbance touched the player between opening and verdict
 * @param unexplainedDelay whether the answer's rank rests on unexplained time; the ruling sets it
 * @param probes null for an answer that was stored in format 1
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
        boolean failover,
        boolean unexplainedDelay,
        @Nullable ProbeEvidence probes)
        implements Encodable {
    private static final String UNEXPLAINED_DELAY = "unexplained_delay";
    private static final String UNVERIFIED_ROUND_TRIP = "unverified_round_trip";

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
                failover,
                flagged,
                probes);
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
                (bits & 8) != 0 ? ProbeEvidence.read(reader) : null);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeByte((reconnected ? 1 : 0)
                        | (failover ? 2 : 0)
                        | (unexplainedDelay ? 4 : 0)
                        | (probes != null ? 8 : 0))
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
    }
}
