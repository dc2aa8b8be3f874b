package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/**
 * What WebSocket control pings, which a page's script cannot delay, show about one answer.
 *
 * @param usualRoundTripMicros the shortest recent round trip, or 0 without any
 * @param holdMicros for how long the client provably had the prompt without having answered, or {@link Durations#UNKNOWN}
 */
public record ProbeEvidence(long usualRoundTripMicros, long holdMicros) implements Encodable {
    public static final ProbeEvidence NONE = new ProbeEvidence(0, Durations.UNKNOWN);

    public static ProbeEvidence read(BinaryReader reader) {
        return new ProbeEvidence(reader.readLong(), reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(usualRoundTripMicros).writeNumber(holdMicros);
    }
}
