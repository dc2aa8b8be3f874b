package io.fairbuzz.server.cluster.map;

import io.fairbuzz.protocol.cluster.ClusterJson;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Encodes a {@link MapChange} as JSON in gzip, which shrinks a large map and detects its corruption. */
public final class MapCodec {
    private MapCodec() {}

    public static byte[] encodeChange(MapChange change) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            output.write(ClusterJson.encodeValue(change));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        return bytes.toByteArray();
    }

    /** Throws UncheckedIOException if {@code bytes} are corrupt. */
    public static MapChange decodeChange(byte[] bytes) {
        try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(bytes))) {
            return ClusterJson.decodeValue(input.readAllBytes(), MapChange.class);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
