package io.fairbuzz.core.grading;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.codec.Sha256;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TextFoldingTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            ignoreLeadingAndTrailingWhitespace = false,
            value = {
                "São Paulo|  SAO\u00a0\tpaulo ",
                "São Paulo|Sa\u0303o Paulo",
                "Straße|STRASSE",
                "İstanbul|ıstanbul",
                "Łódź|lodz",
                "Ørsted|orsted",
                "ΟΔΥΣΣΕΥΣ|Οδυσσεύς",
                "ᾠδή|ΩΔΗ",
                "Ёлка|елка",
                "Толсто\u0301й|ТОЛСТОИ\u0306",
                "أحمد|احمد",
                "H₂O|h2o",
                "C₆H₁₂O₆|C6H12O6",
                "Ca(OH)₂|ca(oh)2",
                "1½|1 1/2",
                "-½|-1/2",
                "5 ㎡|5 m²",
                "1º|1o",
                "O´Neill|o'neill",
                "ＡＢＢＡ|abba",
                "ﬁnal|final",
                "O’Neill|o'neill",
                "Jay–Z|jay-z",
                "١٩٦٩|1969",
                "ｶﾞ|ガ",
                "서울|\u1109\u1165\u110b\u116e\u11af",
                "li\u200bma|lima",
                "\u0915\u094d\u093c|\u0915\u093c\u094d"
            })
    void variantsOfOneAnswerAreEqual(String first, String second) {
        assertThat(TextFolding.foldText(first)).isEqualTo(TextFolding.foldText(second));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "C|C++",
                "-5|5",
                "1 1/2|11/2",
                "≠|=",
                "か|が",
                "कि|क",
                "ab|a b",
                "10²|102",
                "x²|x2",
                "2ⁿ|2n",
                "10⁻³|10-3",
                "101₂|1012",
                "log₂8|log28",
                "1½|11/2",
                "¨|¯",
                "0.3\u0307|0.3",
                "мой|мои",
                "ї|і",
                "ў|у",
                "ќ|к",
                "ӧ|о",
                "ئ|ي",
                "は|ぱ",
                "กิ|ก",
                "ป่า|ป้า"
            })
    void differentAnswersStayDifferent(String first, String second) {
        assertThat(TextFolding.foldText(first)).isNotEqualTo(TextFolding.foldText(second));
    }

    /** Stored rulings depend on this function. If the test fails, restore the function, and add another grading. */
    @Test
    void foldingOfEveryCodePointIsFrozen() {
        String folded = IntStream.rangeClosed(0, Character.MAX_CODE_POINT)
                .filter(codePoint -> codePoint < Character.MIN_SURROGATE || codePoint > Character.MAX_SURROGATE)
                .mapToObj(codePoint -> TextFolding.foldText("a" + Character.toString(codePoint) + "\u093c"))
                .collect(Collectors.joining("\n"));

        assertThat(HexFormat.of().formatHex(Sha256.hashText(folded)))
                .isEqualTo("09e7c75632209ac6aa5746b43c2b6ec45b583f8b335e5d914aefb34d5c7311bb");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "1969|1969",
                "−12|-12",
                "+.5|0.5",
                "7.|7",
                "3,14|3.14",
                "0,125|0.125",
                "1,234|1234",
                "1.234|1.234",
                "1 234|1234",
                "1'234.5|1234.5",
                "1.234,5|1234.5",
                "1.234.567|1234567",
                "1234,567|1234.567",
                "１２|12",
                "1,23,4|",
                "1,234,5|",
                "1e3|",
                "10²|",
                "10₂|",
                "1½|",
                "0.3\u0305|",
                "12 km|",
                "NaN|",
                "-|",
                ".|"
            })
    void typedNumberHasOneValue(String text, BigDecimal expected) {
        assertThat(TypedNumbers.parseNumber(text))
                .usingComparator(Comparator.nullsFirst(BigDecimal::compareTo))
                .isEqualTo(expected);
    }
}
