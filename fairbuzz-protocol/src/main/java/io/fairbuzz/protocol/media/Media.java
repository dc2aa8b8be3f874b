package io.fairbuzz.protocol.media;

import java.util.regex.Pattern;

/** An image or a sound. The constructor throws {@link IllegalArgumentException} for one that cannot be sealed. */
@SuppressWarnings("ArrayRecordComponent") // A copy of content would delay the display.
public record Media(String contentType, byte[] content) {
    public static final int MAX_CONTENT_BYTES = 4_000_000;

    /** Excludes {@code image/svg+xml}, which can hold scripts. */
    private static final Pattern CONTENT_TYPE = Pattern.compile("(image|audio)/[a-z0-9.-]{1,64}");

    public Media {
        if (!CONTENT_TYPE.matcher(contentType).matches()) {
            throw new IllegalArgumentException(
                    "the content type must be a lowercase image or audio type other than SVG, such as image/jpeg, but is "
                            + contentType);
        }
        checkSize(content.length);
    }

    /** Lets a caller refuse a file before reading it. */
    public static void checkSize(long byteCount) {
        if (byteCount < 1 || byteCount > MAX_CONTENT_BYTES) {
            throw new IllegalArgumentException(
                    "the content must have 1 to " + MAX_CONTENT_BYTES + " bytes, but has " + byteCount);
        }
    }
}
