package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A validated question body.
 *
 * @param bodyHash lowercase hex hash of the canonical request body; equal hashes identify a retry
 */
public record QuestionSettings(
        String promptJson,
        long answerWindowMicros,
        long minReactionMicros,
        @Nullable List<String> correctChoices,
        @Nullable CloseAfter closeAfter,
        List<String> excludedPlayers,
        String bodyHash)
        implements Encodable {

    /** Buzzer mode: the cutoff falls to the {@code answerCount}-th fastest qualifying reaction plus {@code trailingMicros}. */
    public record CloseAfter(int answerCount, long trailingMicros) implements Encodable {
        static CloseAfter read(BinaryReader reader) {
            return new CloseAfter(reader.readInt(), reader.readLong());
        }

        @Override
        public void write(BinaryWriter writer) {
            writer.writeNumber(answerCount).writeNumber(trailingMicros);
        }
    }

    /** Returns about the most heap that a replica needs for these settings, as if each list element had its maximum size. */
    public long estimateHeapBytes() {
        return 2L * promptJson.length()
                + 250L * (correctChoices == null ? 0 : correctChoices.size())
                + 120L * excludedPlayers.size();
    }

    public static QuestionSettings read(BinaryReader reader) {
        return new QuestionSettings(
                reader.readString(),
                reader.readLong(),
                reader.readLong(),
                reader.readOptional(source -> source.readList(BinaryReader::readString)),
                reader.readOptional(CloseAfter::read),
                reader.readList(BinaryReader::readString),
                reader.readHex());
    }

    @Override
    public void write(BinaryWriter writer) {
        List<String> choices = correctChoices;
        writer.writeString(promptJson)
                .writeNumber(answerWindowMicros)
                .writeNumber(minReactionMicros)
                .writeOptional(choices == null ? null : target -> target.writeStrings(choices))
                .writeOptional(closeAfter)
                .writeStrings(excludedPlayers)
                .writeHex(bodyHash);
    }
}
