package io.fairbuzz.server.config;

import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * The key-value settings of one node: a properties file plus command-line overrides. Each component parses its own
 * keys during start-up, on one thread. Every error is a {@link ConfigException} that names the key and the value. An
 * empty value counts as absent.
 */
public final class Settings {
    private final Map<String, String> values = new TreeMap<>();
    private final Set<String> knownKeys = new TreeSet<>();
    private final Path baseDirectory;

    /** Relative paths in {@code values} resolve against {@code baseDirectory}. */
    public Settings(Map<String, String> values, Path baseDirectory) {
        values.forEach((key, value) -> this.values.put(key, value.strip()));
        this.baseDirectory = baseDirectory.toAbsolutePath();
    }

    /** Reads the UTF-8 properties {@code file}; {@code overrides} take precedence. */
    public static Settings loadFile(Path file, Map<String, String> overrides) {
        Map<String, String> values = readValues(file);
        values.putAll(overrides);
        return new Settings(values, file.toAbsolutePath().resolveSibling(""));
    }

    /** Returns the unparsed content of the properties {@code file} as a mutable map. */
    public static Map<String, String> readValues(Path file) {
        Properties properties = new Properties();
        try (Reader reader = Files.newBufferedReader(file)) {
            properties.load(reader);
        } catch (CharacterCodingException exception) {
            throw new ConfigException("configuration file " + file + " is not valid UTF-8");
        } catch (IOException | IllegalArgumentException exception) {
            throw new ConfigException("cannot read configuration file " + file + ": " + exception);
        }
        Map<String, String> values = new HashMap<>();
        properties.forEach((key, value) -> values.put(key.toString(), value.toString()));
        if (values.keySet().stream().anyMatch(key -> key.startsWith("\uFEFF"))) {
            throw new ConfigException(
                    "configuration file " + file + " starts with a byte order mark; save it as UTF-8 without one");
        }
        return values;
    }

    /** Returns the parsed value of {@code key}. {@code parser} rejects a value with IllegalArgumentException. */
    public <T> Optional<T> findValue(String key, Function<String, T> parser) {
        knownKeys.add(key);
        String value = values.getOrDefault(key, "");
        if (value.isEmpty()) {
            return Optional.empty();
        }
        try {
            return Optional.of(parser.apply(value));
        } catch (IllegalArgumentException exception) {
            throw new ConfigException(key, value, String.valueOf(exception.getMessage()));
        }
    }

    public <T> T requireValue(String key, Function<String, T> parser) {
        return findValue(key, parser).orElseThrow(() -> new ConfigException("required setting " + key + " is missing"));
    }

    public String getString(String key, String defaultValue) {
        return findValue(key, Function.identity()).orElse(defaultValue);
    }

    /** Both {@code minimum} and {@code maximum} are inclusive. */
    public int getInt(String key, int defaultValue, int minimum, int maximum) {
        return findValue(key, text -> parseInt(text, minimum, maximum)).orElse(defaultValue);
    }

    public boolean getBoolean(String key, boolean defaultValue) {
        return findValue(key, Settings::parseBoolean).orElse(defaultValue);
    }

    /** Parses a comma-separated list, which is empty if {@code key} is absent. */
    public <T> List<T> getList(String key, Function<String, T> elementParser) {
        return findValue(
                        key,
                        text -> Arrays.stream(text.split(",", -1))
                                .map(String::strip)
                                .map(elementParser)
                                .toList())
                .orElse(List.of());
    }

    /** A parser for a path that need not exist. */
    public Path resolvePath(String text) {
        if (text.matches("[\"'].*|.*\\s#.*")) {
            throw new IllegalArgumentException("expected a path without quotes or a trailing comment");
        }
        return baseDirectory.resolve(text).normalize();
    }

    /** A parser for the path of an existing, readable file. */
    public Path resolveReadableFile(String text) {
        Path file = resolvePath(text);
        if (!Files.isRegularFile(file) || !Files.isReadable(file)) {
            throw new IllegalArgumentException(file + " is not a readable file");
        }
        return file;
    }

    /** Fails on the first key that no component has asked for. Call it after all components have parsed theirs. */
    public void rejectUnknownKeys() {
        values.forEach((key, value) -> {
            if (!knownKeys.contains(key)) {
                throw new ConfigException(key, value, "unknown key; the keys are " + String.join(", ", knownKeys));
            }
        });
    }

    static int parseInt(String text, int minimum, int maximum) {
        if (text.matches("-?[0-9]{1,10}")) {
            long value = Long.parseLong(text);
            if (value >= minimum && value <= maximum) {
                return (int) value;
            }
        }
        throw new IllegalArgumentException("expected an integer from " + minimum + " to " + maximum);
    }

    private static boolean parseBoolean(String text) {
        return switch (text.toLowerCase(Locale.ROOT)) {
            case "true" -> true;
            case "false" -> false;
            default -> throw new IllegalArgumentException("expected true or false");
        };
    }
}
