package io.fairbuzz.core.link;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/**
 * A gateway's measurements of one answer.
 *
 * @param maxRoundTripMicros {@link io.fairbuzz.core.model.Durations#UNKNOWN} unless this connection got the player's first prompt
 * @param unexplainedMicros the delay beyond what the connection's other round trips explain
 */
public record AnswerTiming(
        long maxRoundTripMicros,
        long minRoundTripMicros,
        long allowanceMicros,
        long pauseMicros,
        long unexplainedMicros,
        boolean reconnected)
        implements Encodable {
    public static AnswerTiming read(BinaryReader reader) {
        return new AnswerTiming(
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
                .writeNumber(allowanceMicros)
                .writeNumber(pauseMicros)
                .writeNumber(unexplainedMicros)
                .writeBoolean(reconnected);
    }
}
