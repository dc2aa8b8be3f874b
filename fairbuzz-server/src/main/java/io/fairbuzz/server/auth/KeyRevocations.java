package io.fairbuzz.server.auth;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import io.fairbuzz.protocol.host.HostJson;
import java.util.ArrayList;
import java.util.Arrays;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the API keys that an invalid edit of the key file revokes. A previous key stays in force exactly if it is a whole
 * value, outside comments, between the name of its list and that list's last {@code ]}. Other punctuation does not matter.
 */
final class KeyRevocations {
    private static final Pattern ESCAPE = Pattern.compile("\\\\(?:u(\\p{XDigit}{4})|([\"\\\\/]))");
    private static final String WORD = "[!-~&&[^\"',;:\\[\\]{}]]++";

    /** A string, or a word with missing or stray quotes. */
    private static final String VALUE =
            "\"[^\"\\n]*+\"(?!%1$s)|[\"']?%1$s(?:(?<=[a-z_])[\"']\\b%1$s)?[\"']?".formatted(WORD);

    private static final Pattern TOKEN = compileTokenPattern("(?m:^)\\h*+;");
    private static final Pattern TOKEN_WITH_INLINE_SEMICOLON_COMMENTS = compileTokenPattern(";");
    private static final Pattern PUNCTUATION = Pattern.compile("[\\s\"',.;:=()\\[\\]{}]");

    /** What follows the name of any field. */
    private static final Pattern ASSIGNMENT = Pattern.compile("(?<=[\"'])[\"']?\\s*+:|\\s*+:\\s*+\\[");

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
        Set<String> writableKeys = selectKeys(keysByField, "api_keys");
        Set<String> readableKeys = new HashSet<>(writableKeys);
        readableKeys.addAll(selectKeys(keysByField, "read_only_api_keys"));
        readableKeys.addAll(selectKeys(keysByField, "secret"));
        // Unlike a list's name, this one occurs once for each entry, so some entries may misspell it.
        if (countOccurrences(text, "\"secret\"") < countOccurrences(text, "\"id\"")) {
            keysByField.remove("secret");
            readableKeys.addAll(selectKeys(keysByField, "secret"));
        }
        String syntax = removeSecrets(keys, text);
        Map<String, String> deletedKeys = new LinkedHashMap<>();
        keys.getApiKeysByPosition().forEach((position, key) -> {
            String field = position.substring(0, position.indexOf('['));
            if (!(field.equals("api_keys") ? writableKeys : readableKeys).contains(key)
                    && !isTruncated(syntax, field)) {
                deletedKeys.put(position, key);
            }
        });
        return Optional.of(deletedKeys);
    }

    /** Returns whether {@code text} ends before the list {@code field} does. */
    private static boolean isTruncated(String text, String field) {
        // The entries of "keys" have braces too, but within a list.
        boolean hasEnd = text.contains("}")
                && (countOccurrences(text, "}") >= countOccurrences(text, "{") || containsOutsideLists(text, '}'));
        int listStart = text.indexOf('"' + field + '"');
        return !hasEnd && (listStart < 0 || !containsOutsideLists(text.substring(listStart), ']'));
    }

    /** The bracket that closes a list is outside it. */
    private static boolean containsOutsideLists(String text, char expected) {
        int depth = 0;
        for (int index = 0; index < text.length(); index++) {
            char character = text.charAt(index);
            depth += character == '[' ? 1 : character == ']' ? -1 : 0;
            if (character == expected && depth <= 0) {
                return true;
            }
        }
        return false;
    }

    /** An API key may contain brackets. Also removes the start of a key at which {@code text} ends. */
    private static String removeSecrets(KeyFile keys, String text) {
        String syntax = text;
        for (String key : keys.getApiKeysByPosition().values()) {
            syntax = syntax.replace(key, "");
        }
        int stringStart = syntax.lastIndexOf('"') + 1;
        String tail = syntax.substring(stringStart);
        boolean endsInKey = countOccurrences(syntax, "\"") % 2 == 1
                && keys.getApiKeysByPosition().values().stream().anyMatch(key -> key.startsWith(tail));
        return endsInKey ? syntax.substring(0, stringStart) : syntax;
    }

    private static int countOccurrences(String text, String part) {
        return (text.length() - text.replace(part, "").length()) / part.length();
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
        // The keys that follow a "]" of the field. They belong to it only if another "]" follows.
        Set<String> pendingKeys = null;
        boolean hasList = false;
        for (Matcher token = selectTokenPattern(maskedText).matcher(maskedText); token.find(); ) {
            String value = PUNCTUATION
                    .matcher(Objects.toString(token.group("value"), ""))
                    .replaceAll("");
            String key = keysByPlaceholder.get(value);
            if (key != null) {
                Objects.requireNonNullElse(pendingKeys, fieldKeys).add(key);
            } else if (isFieldName(value, maskedText, token.end())) {
                fieldKeys = keysByField.computeIfAbsent(value, _ -> new HashSet<>());
                pendingKeys = null;
                hasList = false;
            } else if (token.group().equals("[")) {
                // A second list has no name.
                fieldKeys = hasList && pendingKeys != null ? new HashSet<>() : fieldKeys;
                pendingKeys = null;
                hasList = true;
            } else if (token.group().equals("]")) {
                fieldKeys.addAll(Objects.requireNonNullElse(pendingKeys, Set.of()));
                pendingKeys = new HashSet<>();
            }
        }
        return keysByField;
    }

    /** {@code end} is the index in {@code text} after the token of {@code value}. */
    private static boolean isFieldName(String value, String text, int end) {
        boolean isAssigned = ASSIGNMENT
                .matcher(text)
                .region(end, text.length())
                .useTransparentBounds(true)
                .lookingAt();
        return value.equals("api_keys")
                || value.equals("read_only_api_keys")
                || (isAssigned && !value.isEmpty() && value.length() < KeyFile.MIN_KEY_LENGTH);
    }

    /** Returns the keys of {@code field}, or of its misspellings if it is absent. */
    private static Set<String> selectKeys(Map<String, Set<String>> keysByField, String field) {
        return keysByField.entrySet().stream()
                .filter(entry -> keysByField.containsKey(field)
                        ? entry.getKey().equals(field)
                        : isMisspelling(entry.getKey(), field))
                .flatMap(entry -> entry.getValue().stream())
                .collect(Collectors.toSet());
    }

    /** Allows two added or missing letters, in any order and case. A prefix such as {@code _} disables a field instead. */
    private static boolean isMisspelling(String name, String field) {
        int[] letterCounts = new int[Character.MAX_RADIX];
        name.replaceAll("[^A-Za-z]", "")
                .chars()
                .forEach(letter -> letterCounts[Character.digit(letter, Character.MAX_RADIX)]++);
        field.replace("_", "").chars().forEach(letter -> letterCounts[Character.digit(letter, Character.MAX_RADIX)]--);
        return Arrays.stream(letterCounts).map(Math::abs).sum() <= 2 && !name.matches(".*[^A-Za-z]" + field);
    }

    /** A semicolon within a line starts a comment only if {@code text} is then JSON, apart from comments and extra commas. */
    private static Pattern selectTokenPattern(String text) {
        String uncommentedText = TOKEN_WITH_INLINE_SEMICOLON_COMMENTS
                .matcher(text)
                .replaceAll(token -> token.group("comment") == null ? "$0" : "");
        try {
            HostJson.MAPPER
                    .reader()
                    .withFeatures(JsonReadFeature.ALLOW_TRAILING_COMMA, JsonReadFeature.ALLOW_MISSING_VALUES)
                    .readTree(uncommentedText);
            return TOKEN_WITH_INLINE_SEMICOLON_COMMENTS;
        } catch (JsonProcessingException e) {
            return TOKEN;
        }
    }

    /** A token is a bracket, a {@code comment} or a {@code value}. {@code commentStart} starts one more kind of line comment. */
    private static Pattern compileTokenPattern(String commentStart) {
        return Pattern.compile("[\\[\\]]|(?<comment>(?://|#|--|%s).*|/\\*(?s:.*?)(?:\\*/|\\z))|(?<value>%s)"
                .formatted(commentStart, VALUE));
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
