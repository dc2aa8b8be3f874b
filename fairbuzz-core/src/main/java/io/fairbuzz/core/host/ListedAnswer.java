package io.fairbuzz.core.host;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerResult;
import org.jspecify.annotations.Nullable;

/** One player's part in a ruled question. */
public record ListedAnswer(PlayerResult result, @Nullable JudgedAnswer lateAnswer) implements Encodable {

    public static ListedAnswer read(BinaryReader reader) {
        return new ListedAnswer(PlayerResult.read(reader), reader.readOptional(JudgedAnswer::read));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(result).writeOptional(lateAnswer);
    }
}
