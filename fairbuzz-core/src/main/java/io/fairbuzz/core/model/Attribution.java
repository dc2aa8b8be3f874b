package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import org.jspecify.annotations.Nullable;

/**
 * Who caused a judgement or a feed event, and when. No decision reads it.
 *
 * @param actor the ID of the API key; null if the service acted by itself
 * @param epochMillis the primary's wall-clock time in the log entry; 0 if that has none
 */
public record Attribution(@Nullable String actor, long epochMillis) {
    /** That of all that was logged before protocol version 6. It has no encoding. */
    public static final Attribution NONE = new Attribution(null, 0);

    /** Requires that the following field cannot start with the extension marker. */
    public static Attribution readPrefix(BinaryReader reader) {
        return reader.skipExtensionMarker() ? new Attribution(reader.readOptionalString(), reader.readLong()) : NONE;
    }

    public void writePrefix(BinaryWriter writer) {
        if (!equals(NONE)) {
            writer.writeExtensionMarker().writeString(actor).writeNumber(epochMillis);
        }
    }
}
