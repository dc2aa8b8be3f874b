package io.fairbuzz.core.model;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a question with {@link Scoring#revealed} adds to its ruling frames.
 *
 * @param correctChoices empty if the question has none
 * @param otherCount the ranked answers that {@code choiceCounts} omits
 */
public record Reveal(List<String> correctChoices, List<ChoiceCount> choiceCounts, int otherCount) implements Encodable {
    /** Bounds each list, because every player gets it. A stored reveal depends on this value. */
    private static final int MAX_CHOICE_COUNT = 16;

    /** Returns null unless the question reveals. One without a ranking does not, because the host may ask it again. */
    public static @Nullable Reveal create(
            QuestionSettings settings, RulingSummary summary, Supplier<Stream<ChoiceCount>> counts) {
        if (!settings.scoring().revealed()
                || !requireNonNull(summary.closeReason()).hasRanking()) {
            return null;
        }
        List<ChoiceCount> listed = counts.get()
                .sorted(ChoiceCount.MOST_FREQUENT_FIRST)
                .limit(MAX_CHOICE_COUNT)
                .toList();
        return new Reveal(
                limitChoices(Objects.requireNonNullElse(settings.correctChoices(), List.of())),
                listed,
                summary.rankedCount()
                        - listed.stream().mapToInt(ChoiceCount::count).sum());
    }

    public static List<String> limitChoices(List<String> correctChoices) {
        return correctChoices.stream().limit(MAX_CHOICE_COUNT).toList();
    }

    public static Reveal read(BinaryReader reader) {
        return new Reveal(
                reader.readList(BinaryReader::readString), reader.readList(ChoiceCount::read), reader.readInt());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeStrings(correctChoices).writeList(choiceCounts).writeNumber(otherCount);
    }
}
