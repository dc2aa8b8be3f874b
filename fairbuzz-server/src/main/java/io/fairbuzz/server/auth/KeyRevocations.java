package io.fairbuzz.server.auth;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the API keys that an invalid edit of the key file deletes, so that a typo cannot undo a revocation. */
final class KeyRevocations {
    private static final Pattern ESCAPE = Pattern.compile("\\\\(?:u(\\p{XDigit}{4})|([\"\\\\/]))");
    private static final Pattern READ_ONLY_LIST =
            Pattern.compile("\"read_only_api_keys\"\\s*:\\s*\\[(?:\\s*\"(?:[^\"\\\\]|\\\\.)*+\"\\s*,?)*+");

    /** What a template renders for an unset variable. Nobody chose to delete a key. */
    private static final Pattern BLANK_API_KEYS = Pattern.compile("\"api_keys\"\\s*:\\s*\\[(?:\\s*\"\"\\s*,?)++\\s*]");

    private KeyRevocations() {}

    /**
     * Returns the deleted keys by their position in {@code keys}, such as {@code api_keys[0]}. Returns no map if
     * {@code invalidText} is not an edit of {@code keys}, such as an empty file, and so says nothing about any key.
     */
    static Optional<Map<String, String>> findDeletedKeys(KeyFile keys, String invalidText) {
        String text = decodeEscapes(invalidText);
        boolean isEdit = Stream.concat(keys.tokenKeys().stream(), Stream.of(keys.stampKey()))
                .anyMatch(text::contains);
        if (!isEdit || BLANK_API_KEYS.matcher(invalidText).find()) {
            return Optional.empty();
        }
        Map<String, String> deletedKeys = new LinkedHashMap<>();
        String writableText = decodeEscapes(READ_ONLY_LIST.matcher(invalidText).replaceAll(""));
        addMissingKeys(deletedKeys, "api_keys", keys.apiKeys(), writableText);
        addMissingKeys(deletedKeys, "read_only_api_keys", keys.readOnlyApiKeys(), text);
        return Optional.of(deletedKeys);
    }

    private static void addMissingKeys(Map<String, String> result, String field, List<String> keys, String text) {
        int listStart = text.indexOf('"' + field + '"');
        if (!text.contains("}") && (listStart < 0 || text.indexOf(']', listStart) < 0)) {
            return; // The file was cut off before the end of this list.
        }
        for (int index = 0; index < keys.size(); index++) {
            if (!text.contains(keys.get(index))) {
                result.put(field + "[" + index + "]", keys.get(index));
            }
        }
    }

    /** A JSON parser would stop at the error. */
    private static String decodeEscapes(String text) {
        return ESCAPE.matcher(text)
                .replaceAll(match -> Matcher.quoteReplacement(
                        match.group(1) == null
                                ? match.group(2)
                                : Character.toString(Integer.parseInt(match.group(1), 16))));
    }
}
