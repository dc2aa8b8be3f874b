package io.fairbuzz.loadtest.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SequenceWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.fairbuzz.protocol.host.HostJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** A gzipped JSON Lines file: a header, then one {@link RoomHistory} on each line. */
public final class HistoryFile {
    private static final int FORMAT_VERSION = 1;
    private static final int BUFFER_BYTES = 1 << 16;
    private static final ObjectMapper MAPPER = HostJson.MAPPER
            .copy()
            .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE)
            .addMixIn(RoundRecord.class, OmitDefaults.class);

    @JsonInclude(JsonInclude.Include.NON_DEFAULT)
    private interface OmitDefaults {}

    record Header(int formatVersion, long startAt) {}

    private HistoryFile() {}

    /** {@code startAt} is the start of round 1. */
    public static void writeRooms(Path file, long startAt, List<RoomHistory> rooms) throws IOException {
        try (SequenceWriter writer = MAPPER.writer()
                .withRootValueSeparator("\n")
                .writeValues(new GZIPOutputStream(Files.newOutputStream(file), BUFFER_BYTES))) {
            writer.write(new Header(FORMAT_VERSION, startAt)).writeAll(rooms);
        }
    }

    public static List<RoomHistory> readRooms(Path file) throws IOException {
        try (JsonParser parser = MAPPER.createParser(new GZIPInputStream(Files.newInputStream(file), BUFFER_BYTES))) {
            int version = parser.readValueAs(Header.class).formatVersion();
            if (version != FORMAT_VERSION) {
                throw new IOException(file + ": format_version is " + version + ", expected " + FORMAT_VERSION);
            }
            List<RoomHistory> rooms = new ArrayList<>();
            while (parser.nextToken() != null) {
                rooms.add(parser.readValueAs(RoomHistory.class));
            }
            return rooms;
        }
    }
}
