package io.fairbuzz.server.pages;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.core.codec.Sha256;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * A file of the jar's {@code web} directory, ready to be served.
 *
 * @param entityTag weak, because both encodings share it; equal on all nodes of one release
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared as a record.
public record StaticFile(
        String contentType, String contentSecurityPolicy, String entityTag, byte[] content, byte[] gzipContent) {
    /** Served as one module, so that a load balancer cannot mix the modules of two releases. */
    public static final String SDK_PATH = "sdk/index.js";

    private static final String RESOURCE_DIRECTORY = "/web/";
    private static final int ENTITY_TAG_BYTES = 12;
    private static final Map<String, String> CONTENT_TYPES = Map.of(
            "html", "text/html; charset=utf-8", "js", "text/javascript; charset=utf-8", "yaml", "application/yaml");

    /** Holds only files that exist, so the jar bounds its size. */
    private static final Map<String, StaticFile> CACHE = new ConcurrentHashMap<>();

    /** Returns null if the jar lacks {@code path}. The first call for a path reads the jar and compresses the file. */
    public static @Nullable StaticFile findFile(String path) {
        return CACHE.computeIfAbsent(path, StaticFile::loadFile);
    }

    private static @Nullable StaticFile loadFile(String path) {
        if (StaticFile.class.getResource(RESOURCE_DIRECTORY + path) == null) {
            return null;
        }
        String extension = path.substring(path.lastIndexOf('.') + 1);
        if (!extension.equals("html")) {
            String text =
                    path.equals(SDK_PATH) ? ModuleBundler.bundleLibrary(path, StaticFile::readText) : readText(path);
            return createFile(extension, text, "default-src 'none'");
        }
        PageDocument page = PageDocument.assemblePage(path, StaticFile::readText);
        return createFile(extension, page.html(), page.contentSecurityPolicy());
    }

    private static StaticFile createFile(String extension, String text, String contentSecurityPolicy) {
        byte[] content = text.getBytes(UTF_8);
        ByteArrayOutputStream gzipContent = new ByteArrayOutputStream();
        try (GZIPOutputStream output = new GZIPOutputStream(gzipContent)) {
            output.write(content);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return new StaticFile(
                Objects.requireNonNull(CONTENT_TYPES.get(extension), extension),
                contentSecurityPolicy,
                "W/\"" + HexFormat.of().formatHex(Sha256.hashText(text), 0, ENTITY_TAG_BYTES) + "\"",
                content,
                gzipContent.toByteArray());
    }

    private static String readText(String path) {
        try (InputStream input = StaticFile.class.getResourceAsStream(RESOURCE_DIRECTORY + path)) {
            return new String(Objects.requireNonNull(input, path).readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
