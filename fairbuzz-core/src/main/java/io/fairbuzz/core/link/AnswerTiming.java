package io.fairbuzz.core.link;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.ProbeEvidence;

/**
 * A gateway's measurements of one answer.
 *
 * @param maxRoundTripMicros {@link Durations#UNKNOWN} unless this connection got the player's first prompt
 * @param unexplainedMicros the delay beyond what the connection's other round trips explain
 */
public record AnswerTiming(
        long maxRoundTripMicros,
        long minRoundTripMicros,
        long predictedDelayMicros,
        long allowanceMicros,
        long pauseMicros,
        long unexplainedMicros,
        boolean reconnected)
        implements Encodable {
    /** Adds the primary's observations. The question's age at arrival bounds a round trip that no gateway measured. */
    public AnswerEvidence toEvidence(long maxAgeMicros, long minAgeMicros, boolean failover, boolean unexplainedDelay) {
        return new AnswerEvidence(
                maxRoundTripMicros == Durations.UNKNOWN ? maxAgeMicros : maxRoundTripMicros,
                minRoundTripMicros,
                minAgeMicros,
                Durations.toMillis(predictedDelayMicros),
                Durations.toMillis(allowanceMicros),
                Durations.toMillis(pauseMicros),
                Durations.toMillis(unexplainedMicros),
                reconnected,
                failover,
                unexplainedDelay,
                ProbeEvidence.NONE);
    }

    /** Subtracts time that was lost before a rejoin. */
    public AnswerTiming withCredit(long creditMicros) {
        return (!reconnected || creditMicros == 0)
                ? this
                : new AnswerTiming(
                        maxRoundTripMicros,
                        Math.max(0, minRoundTripMicros - creditMicros),
                        predictedDelayMicros,
                        allowanceMicros,
                        pauseMicros + creditMicros,
                        Math.max(0, unexplainedMicros - creditMicros),
                        true);
    }

    public static AnswerTiming read(BinaryReader reader) {
        return new AnswerTiming(
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readBoolean());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(maxRoundTripMicros)
                .writeNumber(minRoundTripMicros)
                .writeNumber(predictedDelayMicros)
                .writeNumber(allowanceMicros)
                .writeNumber(pauseMicros)
                .writeNumber(unexplainedMicros)
                .writeBoolean(reconnected);
    }
}
