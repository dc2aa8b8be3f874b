package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;

/** The sealed files that a room's clients preload. {@code revision} counts the changes of {@code urls}. */
public record MediaAnnouncement(int revision, List<String> urls) implements Encodable {
    public static final MediaAnnouncement NONE = new MediaAnnouncement(0, List.of());

    public static MediaAnnouncement read(BinaryReader reader) {
        return new MediaAnnouncement(reader.readInt(), reader.readList(BinaryReader::readString));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(revision).writeStrings(urls);
    }
}
