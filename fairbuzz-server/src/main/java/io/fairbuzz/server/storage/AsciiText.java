package io.fairbuzz.server.storage;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Decodes files whose format uses only ASCII, such as PEM. */
public final class AsciiText {
    private AsciiText() {}

    /** Drops NUL bytes and byte order marks, so that the UTF-8 and UTF-16 forms of a file, and their concatenations, give one text. */
    public static String decodeText(ByteBuffer bytes) {
        return StandardCharsets.ISO_8859_1
                .decode(bytes.duplicate())
                .toString()
                .replaceAll("\\x00|\\xEF\\xBB\\xBF|\\xFF\\xFE|\\xFE\\xFF", "");
    }
}
