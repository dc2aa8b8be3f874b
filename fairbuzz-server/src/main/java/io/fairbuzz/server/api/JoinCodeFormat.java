package io.fairbuzz.server.api;

import java.util.Locale;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/** A join code is its room's shard followed by 8 random digits, all in Crockford's base 32. So any node can route it without an index. */
final class JoinCodeFormat {
    private static final String ALPHABET = "0123456789ABCDEFGHJKMNPQRSTVWXYZ";
    private static final int RANDOM_LENGTH = 8;
    private static final Pattern FORMAT = Pattern.compile("[" + ALPHABET + "]{9,14}");
    private static final Pattern SEPARATORS = Pattern.compile("[\\s\\p{Z}\\p{Pd}\\p{Cf}]");

    private JoinCodeFormat() {}

    static String createCode(int shard, RandomGenerator random) {
        StringBuilder code = new StringBuilder();
        Integer.toUnsignedString(shard, ALPHABET.length())
                .chars()
                .forEach(digit -> code.append(ALPHABET.charAt(Character.digit(digit, ALPHABET.length()))));
        random.ints(RANDOM_LENGTH, 0, ALPHABET.length()).forEach(digit -> code.append(ALPHABET.charAt(digit)));
        return code.toString();
    }

    /** Ignores case and separators, and replaces the letters that people confuse with digits. */
    static String normalizeCode(String typed) {
        return SEPARATORS
                .matcher(typed)
                .replaceAll("")
                .toUpperCase(Locale.ROOT)
                .replace('O', '0')
                .replace('I', '1')
                .replace('L', '1');
    }

    /** Returns -1 if the normalized {@code code} is malformed. */
    static int parseShard(String code) {
        return FORMAT.matcher(code).matches()
                ? code.chars()
                        .limit(code.length() - RANDOM_LENGTH)
                        .reduce(0, (shard, digit) -> shard * ALPHABET.length() + ALPHABET.indexOf(digit))
                : -1;
    }
}
