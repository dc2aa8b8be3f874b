package io.fairbuzz.protocol.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.regex.Pattern;

/** Limits and defaults of the host API. Every range is inclusive. */
public final class HostLimits {
    public static final int MAX_BODY_BYTES = 1 << 20;
    public static final int DEFAULT_MIN_ALLOWANCE_MS = 1_000;
    public static final int DEFAULT_MAX_LINK_DELAY_MS = 3_000;
    public static final int MAX_LINK_DELAY_MS = 30_000;
    public static final int MAX_TOKEN_COUNT = 1_000;
    public static final int DEFAULT_TOKEN_LIFETIME_S = 86_400;
    public static final int MAX_TOKEN_LIFETIME_S = 30 * 86_400;
    public static final int MAX_PLAYER_ID_BYTES = 64;
    public static final int MAX_CHOICE_BYTES = 128;
    public static final int MAX_PROMPT_BYTES = 16 * 1024;
    public static final int MAX_PROMPT_DEPTH = 32;
    public static final int MIN_ANSWER_WINDOW_MS = 100;
    public static final int DEFAULT_ANSWER_WINDOW_MS = 10_000;
    public static final int MAX_ANSWER_WINDOW_MS = 120_000;
    public static final int DEFAULT_MIN_REACTION_MS = 100;
    public static final int MAX_CORRECT_CHOICE_COUNT = 1_000;
    public static final int MAX_REGRADED_PLAYER_COUNT = 1_000;
    public static final int MAX_POINTS = 1_000_000;
    public static final int MAX_EXCLUDED_PLAYER_COUNT = 10_000;
    public static final int MAX_ALLOWED_PLAYER_COUNT = 10_000;
    public static final int MAX_WAIT_MS = 30_000;
    public static final int MAX_PAGE_SIZE = 10_000;
    public static final int DEFAULT_FEED_PAGE_SIZE = 1_000;
    public static final int DEFAULT_LIST_PAGE_SIZE = 100;
    public static final int MAX_LIST_PAGE_SIZE = 1_000;
    public static final int MAX_NAME_BYTES = 128;
    public static final int MAX_REASON_BYTES = 500;
    public static final int MAX_EXPECTED_PLAYER_COUNT = 1_000_000;
    public static final int MIN_RETENTION_S = 10;
    public static final int MAX_RETENTION_S = 3_650 * 86_400;
    public static final int MAX_BULK_ROOM_COUNT = 1_000;

    /** Limits the room count of a bulk opening times the size of its question body. */
    public static final int MAX_BULK_BYTES = 20 << 20;

    public static final int MAX_MESSAGE_BYTES = 4 * 1024;
    public static final int MAX_MESSAGE_ROOM_COUNT = 10_000;

    public static final int MAX_MEDIA_URL_COUNT = 16;
    public static final int MAX_MEDIA_URL_BYTES = 1_000;

    private static final Pattern MEDIA_URL =
            Pattern.compile("https?://([\\w.-]+|\\[[0-9a-fA-F:.]+])(:[0-9]{1,5})?/[!-~]*");

    private HostLimits() {}

    /** Returns whether {@code playerId} is 1 to 64 bytes of UTF-8 without control characters. */
    public static boolean isValidPlayerId(String playerId) {
        return !playerId.isEmpty()
                && isUtf8Within(playerId, MAX_PLAYER_ID_BYTES)
                && playerId.chars().noneMatch(Character::isISOControl);
    }

    /** Returns whether {@code choice} is at most 128 bytes of UTF-8. */
    public static boolean isValidChoice(String choice) {
        return isUtf8Within(choice, MAX_CHOICE_BYTES);
    }

    /** Returns whether a room name or idempotency key is 1 to 128 bytes of UTF-8 without control characters. */
    public static boolean isValidName(String name) {
        return !name.isEmpty()
                && isUtf8Within(name, MAX_NAME_BYTES)
                && name.chars().noneMatch(Character::isISOControl);
    }

    /** Returns whether {@code reason} is at most 500 bytes of UTF-8 and not blank. */
    public static boolean isValidReason(String reason) {
        return !reason.trim().isEmpty() && isUtf8Within(reason, MAX_REASON_BYTES);
    }

    /** Returns whether {@code url} is an absolute HTTP URL of at most 1,000 ASCII characters, without user information. */
    public static boolean isValidMediaUrl(String url) {
        return url.length() <= MAX_MEDIA_URL_BYTES && MEDIA_URL.matcher(url).matches();
    }

    /** A JSON escape can produce an unpaired surrogate, which has no UTF-8 encoding. */
    private static boolean isUtf8Within(String text, int maxByteCount) {
        return text.length() <= maxByteCount
                && text.getBytes(UTF_8).length <= maxByteCount
                && UTF_8.newEncoder().canEncode(text);
    }
}
