package io.fairbuzz.core.show;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.ShowPart;

/** {@code question} is the show's number, which may differ from that in each room. */
public record ShowQuestionId(String showId, int question) implements Encodable {
    static ShowQuestionId of(ShowPart part) {
        return new ShowQuestionId(part.showId(), part.question());
    }

    static ShowQuestionId read(BinaryReader reader) {
        return new ShowQuestionId(reader.readString(), reader.readInt());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(showId).writeNumber(question);
    }
}
