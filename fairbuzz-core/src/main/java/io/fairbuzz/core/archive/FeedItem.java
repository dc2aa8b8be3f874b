package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.Attribution;

/**
 * What one feed position refers to. It holds nothing that a deletion must erase.
 *
 * @param question 0 for a room event
 * @param sequence that of the judgement or late winner, or 0
 * @param followsLoss whether a recovery may have lost earlier judgements of the room
 * @param precedesRestore whether only recoveries have raised the position above {@link FeedGap#MIN_RESUME_POSITION}
 */
public record FeedItem(
        Type type,
        String roomId,
        int question,
        int sequence,
        boolean followsLoss,
        boolean precedesRestore,
        Attribution attribution)
        implements Encodable {
    public FeedItem(Type type, String roomId, int question, int sequence) {
        this(type, roomId, question, sequence, false, false, Attribution.NONE);
    }

    public FeedItem withAttribution(Attribution newAttribution) {
        return new FeedItem(type, roomId, question, sequence, followsLoss, precedesRestore, newAttribution);
    }

    /** Only a room that was open in the backup can be judged or closed after its restore. */
    public boolean mayLackJudgements(long position) {
        return followsLoss || (position > FeedGap.MIN_RESUME_POSITION && !precedesRestore);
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
        Attribution attribution = Attribution.readPrefix(reader);
        String roomId = reader.readString();
        int question = reader.readInt();
        if (!reader.hasRemaining()) {
            return new FeedItem(Type.RULING, roomId, question, 0);
        }
        Type type = reader.readEnum(Type.values());
        int sequence = reader.readInt();
        return new FeedItem(
                type,
                roomId,
                question < 0 ? ~question : question,
                sequence < 0 ? ~sequence : sequence,
                sequence < 0,
                question < 0,
                attribution);
    }

    @Override
    public void write(BinaryWriter writer) {
        attribution.writePrefix(writer);
        // The signs hold the flags, so that every other item keeps the encoding of release 0.3.0.
        writer.writeString(roomId)
                .writeNumber(precedesRestore ? ~question : question)
                .writeEnum(type)
                .writeNumber(followsLoss ? ~sequence : sequence);
    }
}
