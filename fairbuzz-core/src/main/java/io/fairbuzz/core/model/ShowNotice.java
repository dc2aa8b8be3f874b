package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a ruling frame adds for a show's question.
 *
 * @param question the show's number
 * @param correctCount {@link #ABSENT} without correct choices
 * @param roomRankedCount {@link #ABSENT} in a hidden partition, which has no {@code roomWinner} either
 * @param hasPoints whether standings follow the ruling
 */
public record ShowNotice(
        String showId,
        int question,
        int correctCount,
        List<ChoiceCount> choiceCounts,
        int roomRankedCount,
        @Nullable String roomWinner,
        boolean hasPoints)
        implements Encodable {
    public static final int ABSENT = -1;
    public static final int MAX_CHOICE_COUNT = 8;

    static ShowNotice read(BinaryReader reader) {
        return new ShowNotice(
                reader.readString(),
                reader.readInt(),
                reader.readInt(),
                reader.readList(ChoiceCount::read),
                reader.readInt(),
                reader.readOptionalString(),
                reader.readBoolean());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(showId)
                .writeNumber(question)
                .writeNumber(correctCount)
                .writeList(choiceCounts)
                .writeNumber(roomRankedCount)
                .writeString(roomWinner)
                .writeBoolean(hasPoints);
    }
}
