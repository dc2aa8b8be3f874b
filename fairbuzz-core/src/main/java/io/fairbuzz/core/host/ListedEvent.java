package io.fairbuzz.core.host;

import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * One feed position with the data that it refers to.
 *
 * @param ruling null, like {@code outcome}, for a room event and for any item of a deleted room
 * @param outcome the question's outcome after this event; null for a late winner, which changes none
 */
public record ListedEvent(
        long position,
        FeedItem item,
        @Nullable RulingHeader ruling,
        @Nullable QuestionOutcome outcome,
        @Nullable StoredJudgement judgement,
        @Nullable String previousWinnerId,
        @Nullable LateWinner lateWinner)
        implements Encodable {
    public static ListedEvent read(BinaryReader reader) {
        long position = reader.readLong();
        FeedItem item = FeedItem.read(reader);
        return new ListedEvent(
                position,
                item,
                reader.readOptional(RulingHeader::read),
                reader.readOptional(QuestionOutcome::read),
                reader.readOptional(StoredJudgement::read),
                reader.readOptionalString(),
                item.type() == FeedItem.Type.LATE_WINNER ? reader.readOptional(LateWinner::read) : null);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(position)
                .writeValue(item)
                .writeOptional(ruling)
                .writeOptional(outcome)
                .writeOptional(judgement)
                .writeString(previousWinnerId);
        if (item.type() == FeedItem.Type.LATE_WINNER) {
            writer.writeOptional(lateWinner);
        }
    }
}
