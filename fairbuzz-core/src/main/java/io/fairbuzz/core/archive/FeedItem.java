package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/**
 * What one feed position refers to. It holds nothing that a deletion must erase.
 *
 * @param question 0 for a room event
 * @param sequence that of the judgement or late winner, or 0
 * @param followsLoss whether a recovery may have lost earlier judgements of the room
 */
public record FeedItem(Type type, String roomId, int question, int sequence, boolean followsLoss) implements Encodable {
    public FeedItem(Type type, String roomId, int question, int sequence) {
        this(type, roomId, question, sequence, false);
    }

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
        if (!reader.hasRemaining()) {
            return new FeedItem(Type.RULING, roomId, question, 0);
        }
        Type type = reader.readEnum(Type.values());
        int sequence = reader.readInt();
        return new FeedItem(type, roomId, question, sequence < 0 ? ~sequence : sequence, sequence < 0);
    }

    @Override
    public void write(BinaryWriter writer) {
        // The sign holds the flag, so that every other item keeps the encoding of release 0.3.0.
        writer.writeString(roomId)
                .writeNumber(question)
                .writeEnum(type)
                .writeNumber(followsLoss ? ~sequence : sequence);
    }
}
