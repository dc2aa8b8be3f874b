package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.CloseEvidence;
import org.jspecify.annotations.Nullable;

/**
 * How one room takes part in one question of a show. It stays, so a room never has that question twice.
 *
 * @param roomQuestion the room's number of the question, or 0 if the room was skipped
 * @param skipReason null unless the room was skipped
 */
public record ShowSlot(int roomQuestion, CloseEvidence.@Nullable Reason skipReason) implements Encodable {
    static ShowSlot read(BinaryReader reader) {
        return new ShowSlot(reader.readInt(), reader.readOptionalEnum(CloseEvidence.Reason.values()));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(roomQuestion).writeEnum(skipReason);
    }
}
