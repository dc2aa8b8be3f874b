package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/**
 * What one feed position refers to. It holds nothing that a deletion must erase.
 *
 * @param question 0 for a room event
 * @param sequence that of the judgement or late winner, or 0
 */
public record FeedItem(Type type, String roomId, int question, int sequence) implements Encodable {
    /** The lowercase name is public; the ordinal is stored. */
    public enum Type {
        RULING,
        JUDGEMENT,
        ROOM_CLOSED,
        ROOM_DELETED,
        LATE_WINNER
    }

    /** A stored value of format 1 is a ruling, and ends after {@code question}. */
    public static FeedItem read(BinaryReader reader) {
        String roomId = reader.readString();
        int question = reader.readInt();
        return reader.hasRemaining()
                ? new FeedItem(reader.readEnum(Type.values()), roomId, question, reader.readInt())
                : new FeedItem(Type.RULING, roomId, question, 0);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(roomId).writeNumber(question).writeEnum(type).writeNumber(sequence);
    }
}
