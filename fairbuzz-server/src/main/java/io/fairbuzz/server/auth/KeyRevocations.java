package io.fairbuzz.server.auth;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the API keys that an invalid edit of the key file revokes. A previous key stays in force only if it is still a whole
 * value of its field, outside comments. So text that may be either a typo or a removal counts as a removal.
 */
final class KeyRevocations {
    private static final Pattern ESCAPE = Pattern.compile("\\\\(?:u(\\p{XDigit}{4})|([\"\\\\/]))");
    private static final String WORD = "[!-~&&[^\"',;:\\[\\]{}]]++";
    private static final String COMMENT = "(?://|#|;|--).*|/\\*(?s:.*?)(?:\\*/|\\z)";

    /** A list's end, a comment, or a string or word whose quotes may be missing, with the {@code assignment} that may make it a field's name. */
    private static final Pattern TOKEN = Pattern.compile(
            "]|%1$s|(?<value>\"[^\"\\n]*+\"(?!%2$s)|[\"']?%2$s[\"']?)(?<assignment>\\s*+(?::|[;=,]?\\s*+\\[))?"
                    .formatted(COMMENT, WORD));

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
        Map<String, Set<String>> keysByField = findKeysByField(keys, text);
        Set<String> writableKeys = new HashSet<>();
        keysByField.forEach((field, fieldKeys) -> {
            // The field is required, so its absence is a misspelling.
            if (keysByField.containsKey("api_keys") ? field.equals("api_keys") : !field.contains("read_only")) {
                writableKeys.addAll(fieldKeys);
            }
        });
        Set<String> readableKeys = new HashSet<>(writableKeys);
        readableKeys.addAll(keysByField.getOrDefault("read_only_api_keys", Set.of()));
        Map<String, String> deletedKeys = new LinkedHashMap<>();
        keys.getApiKeysByPosition().forEach((position, key) -> {
            String field = position.substring(0, position.indexOf('['));
            if (!(field.equals("api_keys") ? writableKeys : readableKeys).contains(key) && !isTruncated(text, field)) {
                deletedKeys.put(position, key);
            }
        });
        return Optional.of(deletedKeys);
    }

    /** Returns whether {@code text} ends before the list {@code field} does. */
    private static boolean isTruncated(String text, String field) {
        int listStart = text.indexOf('"' + field + '"');
        return !text.contains("}") && (listStart < 0 || text.indexOf(']', listStart) < 0);
    }

    /** Returns each field of {@code text} with the API keys of {@code keys} among its values. */
    private static Map<String, Set<String>> findKeysByField(KeyFile keys, String text) {
        // A key may contain any punctuation, so each is replaced with a word, longest first.
        List<String> apiKeys = new ArrayList<>(keys.getApiKeysByPosition().values());
        apiKeys.sort(Comparator.comparingInt(String::length).reversed());
        Map<String, String> keysByPlaceholder = new HashMap<>();
        String maskedText = text;
        for (String key : apiKeys) {
            String placeholder = "<key-" + keysByPlaceholder.size() + "-in-force>";
            keysByPlaceholder.put(placeholder, key);
            maskedText = maskedText.replace(key, placeholder);
        }
        Map<String, Set<String>> keysByField = new HashMap<>();
        Set<String> fieldKeys = new HashSet<>();
        for (Matcher token = TOKEN.matcher(maskedText); token.find(); ) {
            String value = Objects.toString(token.group("value"), "").replaceAll("[\"'\\s]", "");
            String key = keysByPlaceholder.get(value);
            if (key != null) {
                fieldKeys.add(key);
            } else if (token.group("assignment") != null) {
                fieldKeys = keysByField.computeIfAbsent(value, _ -> new HashSet<>());
            } else if (token.group().equals("]")) {
                fieldKeys = new HashSet<>();
            }
        }
        return keysByField;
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
