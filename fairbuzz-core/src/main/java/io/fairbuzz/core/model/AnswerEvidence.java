package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;

/**
 * What the service observed of one answer.
 *
 * @param maxRoundTripMicros the longest possible time from prompt to answer, which the upper bound used, or {@link Durations#UNKNOWN}
 * @param minRoundTripMicros the shortest possible one without time lost to the service, which the lower bound used
 * @param arrivalMicros from the opening of the question to the answer's arrival, or {@link Durations#UNKNOWN}
 * @param predictedDelayMillis the delay estimate at the answer's arrival, before clamping
 * @param allowanceMillis the link delay for which the room would have waited
 * @param pauseMillis how long the gateway was paused or cut off between prompt and answer
 * @param unexplainedDelayMillis the delay beyond what the connection's last round trips explain
 * @param reconnected whether the connection got its prompt after the question had opened
 * @param failover whether a primary or gateway of the shard failed or stalled between opening and verdict
 * @param unexplainedDelay whether such delay has exhausted the player's token bucket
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
        boolean unexplainedDelay)
        implements Encodable {
    private static final String UNEXPLAINED_DELAY = "unexplained_delay";
    private static final String UNVERIFIED_ROUND_TRIP = "unverified_round_trip";

    /** Returns the public flags. The digest covers them, so this mapping is part of the stored format. */
    public List<String> getFlags() {
        if (maxRoundTripMicros == Durations.UNKNOWN) {
            return unexplainedDelay
                    ? List.of(UNEXPLAINED_DELAY, UNVERIFIED_ROUND_TRIP)
                    : List.of(UNVERIFIED_ROUND_TRIP);
        }
        return unexplainedDelay ? List.of(UNEXPLAINED_DELAY) : List.of();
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
                (bits & 4) != 0);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeByte((reconnected ? 1 : 0) | (failover ? 2 : 0) | (unexplainedDelay ? 4 : 0))
                .writeNumber(maxRoundTripMicros)
                .writeNumber(minRoundTripMicros)
                .writeNumber(arrivalMicros)
                .writeNumber(predictedDelayMillis)
                .writeNumber(allowanceMillis)
                .writeNumber(pauseMillis)
                .writeNumber(unexplainedDelayMillis);
    }
}
