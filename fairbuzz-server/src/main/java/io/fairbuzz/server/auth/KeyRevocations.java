package io.fairbuzz.server.auth;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the API keys that an invalid edit of the key file deletes or comments out, so that a typo cannot undo a revocation. */
final class KeyRevocations {
    private static final Pattern ESCAPE = Pattern.compile("\\\\(?:u(\\p{XDigit}{4})|([\"\\\\/]))");
    private static final Pattern READ_ONLY_LIST =
            Pattern.compile("\"read_only_api_keys\"\\s*:\\s*\\[(?:\\s*\"(?:[^\"\\\\]|\\\\.)*+\"\\s*,?)*+");

    /** Matches a string in group 1, or else a comment. A comment marker inside a word is part of an unquoted key. */
    private static final Pattern STRING_OR_COMMENT = Pattern.compile(
            "(\"(?:[^\"\\\\\\n]|\\\\.)*+\")|(?<![^\\s\",:\\[\\]{])(?:(?://|#|--).*|/\\*(?s:.*?)\\*/)|(?m:^)\\h*;.*");

    /** A field's name is shorter than any key. */
    private static final Pattern FIELD_START = Pattern.compile("(?=\"[^\"\\s]{0,31}+\"\\s*:)");

    /** A key next to such a character, as in {@code "#key"}, is part of another value. */
    private static final String VALUE_CHARACTER = "[!-~&&[^\"',:\\[\\]}]]";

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
        String activeText = STRING_OR_COMMENT.matcher(invalidText).replaceAll("$1");
        if (!isTruncated(text, "api_keys")) {
            String writableText = READ_ONLY_LIST.matcher(activeText).replaceAll("");
            addMissingKeys(deletedKeys, "api_keys", keys.apiKeys(), writableText);
        }
        if (!isTruncated(text, "read_only_api_keys")) {
            addMissingKeys(deletedKeys, "read_only_api_keys", keys.readOnlyApiKeys(), activeText);
        }
        return Optional.of(deletedKeys);
    }

    /** Returns whether {@code text} ends before the list {@code field} does. */
    private static boolean isTruncated(String text, String field) {
        int listStart = text.indexOf('"' + field + '"');
        return !text.contains("}") && (listStart < 0 || text.indexOf(']', listStart) < 0);
    }

    /** Returns the lists of API keys in {@code text}, or all of it if {@code field} is absent and so may be misspelled. */
    private static String selectKeyLists(String text, String field) {
        return text.contains('"' + field + '"')
                ? FIELD_START
                        .splitAsStream(text)
                        .filter(part -> part.contains('"' + field + '"') || part.contains("\"api_keys\""))
                        .collect(Collectors.joining())
                : text;
    }

    private static void addMissingKeys(Map<String, String> result, String field, List<String> keys, String text) {
        String lists = decodeEscapes(selectKeyLists(text, field));
        for (int index = 0; index < keys.size(); index++) {
            String wholeKey = "(?<!%1$s|[#/] )%2$s(?!%1$s)".formatted(VALUE_CHARACTER, Pattern.quote(keys.get(index)));
            if (!Pattern.compile(wholeKey).matcher(lists).find()) {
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
