package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** The host's latest message to a room's clients, as a JSON value. {@code revision} counts the changes of {@code json}. */
public record HostMessage(int revision, String json) implements Encodable {
    public static final HostMessage NONE = new HostMessage(0, "null");

    public static HostMessage read(BinaryReader reader) {
        return new HostMessage(reader.readInt(), reader.readString());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(revision).writeString(json);
    }
}
