package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** A show's question that is scheduled or open, or whose latest verdict some room may lack. No backup holds it. */
public record PendingShowQuestion(String showId, int question, boolean closedByHost) implements Encodable {
    static PendingShowQuestion read(BinaryReader reader) {
        return new PendingShowQuestion(reader.readString(), reader.readInt(), reader.readBoolean());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(showId).writeNumber(question).writeBoolean(closedByHost);
    }
}
