package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/**
 * What a question that is open past its cutoff waits for. Only for display.
 *
 * @param playerCount the players who have responded or are still awaited
 * @param remainingMicros the longest running timeout, which a fault or a rejoin can lengthen
 */
public record WaitProgress(int question, int respondedCount, int playerCount, long remainingMicros)
        implements Encodable {
    public static WaitProgress read(BinaryReader reader) {
        return new WaitProgress(reader.readInt(), reader.readInt(), reader.readInt(), reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(question)
                .writeNumber(respondedCount)
                .writeNumber(playerCount)
                .writeNumber(remainingMicros);
    }
}
