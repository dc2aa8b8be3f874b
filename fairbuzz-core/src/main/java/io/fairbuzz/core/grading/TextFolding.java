package io.fairbuzz.core.grading;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Removes the differences of case, accents, spacing and Unicode form from a text. It reads only {@link FoldingTable}, because the JDK's
 * character data changes between releases, and replicas on different JDKs must agree. The rules that depend on a character's neighbors
 * are here. docs/quiz.md specifies all of them.
 */
public final class TextFolding {
    // The Unicode Standard, section 3.12.
    private static final int FIRST_SYLLABLE = 0xAC00;
    private static final int LAST_SYLLABLE = 0xD7A3;
    private static final int FIRST_LEADING_JAMO = 0x1100;
    private static final int FIRST_VOWEL_JAMO = 0x1161;
    private static final int TRAILING_JAMO_BASE = 0x11A7;
    private static final int VOWEL_COUNT = 21;
    private static final int TRAILING_COUNT = 28;

    private static final int GRAVE = 0x300;
    private static final int ACUTE = 0x301;
    private static final int DIAERESIS = 0x308;
    private static final int LAST_ACCENT = 0x36F;
    private static final int HAMZA_ABOVE = 0x654;
    private static final int ALEF = 0x627;

    /** The atom counts of a chemical formula, but not the base in "101₂" or "log₂8". */
    private static final Pattern FORMULA_SUBSCRIPTS = Pattern.compile("(?<=[a-z)\\]])[₀-₉]++(?![0-9])");

    /** Loaded by the first text that is not printable ASCII. */
    private static final class Tables {
        static final Map<Integer, int[]> MAPPINGS = parseTable(FoldingTable.MAPPINGS);
        static final Map<Integer, int[]> COMBINING_CLASSES = parseTable(FoldingTable.COMBINING_CLASSES);

        private static Map<Integer, int[]> parseTable(List<String> blocks) {
            Map<Integer, int[]> table = new HashMap<>();
            for (String entry : String.join("", blocks).trim().split("[ \n]", -1)) {
                int[] numbers = Stream.of(entry.replace(':', ',').split(",", 0))
                        .mapToInt(HexFormat::fromHexDigits)
                        .toArray();
                table.put(numbers[0], Arrays.copyOfRange(numbers, 1, numbers.length));
            }
            return table;
        }
    }

    private TextFolding() {}

    public static String foldText(String text) {
        StringBuilder folded = new StringBuilder(text.length());
        boolean hasSubscriptDigit = false;
        for (int index = 0; index < text.length(); ) {
            int codePoint = text.codePointAt(index);
            index += Character.charCount(codePoint);
            if (codePoint >= ' ' && codePoint <= '~') {
                appendCodePoint(folded, codePoint >= 'A' && codePoint <= 'Z' ? codePoint - 'A' + 'a' : codePoint);
            } else if (codePoint >= FIRST_SYLLABLE && codePoint <= LAST_SYLLABLE) {
                appendSyllable(folded, codePoint - FIRST_SYLLABLE);
            } else {
                hasSubscriptDigit |= codePoint >= '₀' && codePoint <= '₉';
                if (isFraction(codePoint) && endsWithDigit(folded)) {
                    folded.append(' ');
                }
                for (int replacement : Tables.MAPPINGS.getOrDefault(codePoint, new int[] {codePoint})) {
                    appendCodePoint(folded, replacement);
                }
            }
        }
        String trimmed = folded.substring(0, folded.length() - (endsWithSpace(folded) ? 1 : 0));
        return hasSubscriptDigit
                ? FORMULA_SUBSCRIPTS.matcher(trimmed).replaceAll(TextFolding::convertSubscripts)
                : trimmed;
    }

    private static String convertSubscripts(MatchResult subscripts) {
        StringBuilder digits = new StringBuilder();
        subscripts.group().chars().forEach(subscript -> digits.append(subscript - '₀'));
        return digits.toString();
    }

    private static boolean isFraction(int codePoint) {
        return (codePoint >= '¼' && codePoint <= '¾') || (codePoint >= '⅐' && codePoint <= '⅟') || codePoint == '↉';
    }

    /** Returns whether writers commonly omit {@code mark} after the folded {@code base}. Any other mark makes a distinct letter or symbol. */
    private static boolean isOptionalMark(int mark, int base) {
        if (mark > LAST_ACCENT) {
            return mark == HAMZA_ABOVE && base == ALEF;
        }
        if (base >= 0x400 && base <= 0x52F) {
            // Cyrillic has optional stress marks, and "ё" is commonly written as "е". But "ѓ" and "ќ" are letters.
            return mark == GRAVE || (mark == ACUTE && base != 'г' && base != 'к') || (mark == DIAERESIS && base == 'е');
        }
        // Latin and Greek.
        return (base >= 'a' && base <= 'z') || (base >= 0xE0 && base <= 0x3FF);
    }

    /** Returns the last code point with the combining class 0, or 0 if there is none. */
    private static int findLastBase(StringBuilder text) {
        for (int offset = text.length(); offset > 0; offset = text.offsetByCodePoints(offset, -1)) {
            if (getCombiningClass(text.codePointBefore(offset)) == 0) {
                return text.codePointBefore(offset);
            }
        }
        return 0;
    }

    /** Omits a leading or repeated space and an optional mark, and keeps combining marks in canonical order. */
    private static void appendCodePoint(StringBuilder folded, int codePoint) {
        if (codePoint == ' ' && (folded.isEmpty() || endsWithSpace(folded))) {
            return;
        }
        int combiningClass = getCombiningClass(codePoint);
        if (combiningClass == 0) {
            folded.appendCodePoint(codePoint);
            return;
        }
        if (isOptionalMark(codePoint, findLastBase(folded))) {
            return;
        }
        int offset = folded.length();
        while (offset > 0 && getCombiningClass(folded.codePointBefore(offset)) > combiningClass) {
            offset = folded.offsetByCodePoints(offset, -1);
        }
        folded.insert(offset, Character.toChars(codePoint));
    }

    private static void appendSyllable(StringBuilder folded, int syllableIndex) {
        folded.appendCodePoint(FIRST_LEADING_JAMO + syllableIndex / (VOWEL_COUNT * TRAILING_COUNT))
                .appendCodePoint(FIRST_VOWEL_JAMO + syllableIndex / TRAILING_COUNT % VOWEL_COUNT);
        if (syllableIndex % TRAILING_COUNT > 0) {
            folded.appendCodePoint(TRAILING_JAMO_BASE + syllableIndex % TRAILING_COUNT);
        }
    }

    private static int getCombiningClass(int codePoint) {
        int[] entry = codePoint <= '~' ? null : Tables.COMBINING_CLASSES.get(codePoint);
        return entry == null ? 0 : entry[0];
    }

    private static boolean endsWithDigit(StringBuilder text) {
        return !text.isEmpty() && text.charAt(text.length() - 1) >= '0' && text.charAt(text.length() - 1) <= '9';
    }

    private static boolean endsWithSpace(StringBuilder text) {
        return !text.isEmpty() && text.charAt(text.length() - 1) == ' ';
    }
}
