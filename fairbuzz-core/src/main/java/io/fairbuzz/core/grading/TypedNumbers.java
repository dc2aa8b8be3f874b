package io.fairbuzz.core.grading;

import java.math.BigDecimal;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses decimal numbers as people type them. Replicas apply this grammar, so it never changes. */
public final class TypedNumbers {
    private static final Pattern WITH_POINT = Pattern.compile("[+-]?(?:[0-9]+(?:\\.[0-9]*)?|\\.[0-9]+)");

    /** Groups of three digits, and then perhaps a decimal separator that differs from the groups' one. */
    private static final Pattern WITH_GROUPS =
            Pattern.compile("([+-]?[1-9][0-9]{0,2}([,.' ])[0-9]{3}(?:\\2[0-9]{3})*)(?:(?!\\2)[.,]([0-9]+))?");

    private static final Pattern WITH_COMMA = Pattern.compile("[+-]?[0-9]*,[0-9]+");

    private TypedNumbers() {}

    /** Returns null unless {@code text} is a number. The first matching pattern decides, so "1.234" is below 2, and "1,234" above 1,000. */
    public static @Nullable BigDecimal parseNumber(String text) {
        String folded = TextFolding.foldText(text);
        if (WITH_POINT.matcher(folded).matches()) {
            return new BigDecimal(folded);
        }
        Matcher grouped = WITH_GROUPS.matcher(folded);
        if (grouped.matches()) {
            return new BigDecimal(grouped.group(1).replace(grouped.group(2), "") + "."
                    + Objects.requireNonNullElse(grouped.group(3), ""));
        }
        return WITH_COMMA.matcher(folded).matches() ? new BigDecimal(folded.replace(',', '.')) : null;
    }
}
