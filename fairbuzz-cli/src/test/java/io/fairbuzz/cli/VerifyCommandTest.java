package io.fairbuzz.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerifyCommandTest {
    /** Computed outside Java from the definition in docs/protocol.md. */
    private static final String DIGEST = "7160055fa0415ccb0592a10e54138af8ab67a31b02fd9fb448abab49db5b9eaa";

    private static final List<String> ENTRIES = """
            {"rank":1,"player_id":"é","reaction_us":100,"choice":"x","correct":false,"flags":["unexplained_delay"]}
            {"rank":2,"player_id":"c","reaction_us":200,"choice":"y","correct":true,"flags":[]}
            {"rank":3,"player_id":"b","reaction_us":200,"choice":null,"correct":false,"flags":[]}
            """.lines().toList();

    private final StringWriter output = new StringWriter();

    @TempDir
    private Path directory;

    @Test
    void acceptsAWholeOrPagedRuling() throws IOException {
        assertThat(runVerify(createPage(0, 3), "--digest", DIGEST)).isZero();
        assertThat(runVerify(createPage(0, 1) + "\r\n" + createPage(1, 3))).isZero();
        assertThat(output.toString().lines()).hasSize(2).allMatch(line -> line.startsWith("OK room_id=r question=1"));
    }

    @Test
    void rejectsMissingPagesAndAnUnexpectedDigest() throws IOException {
        assertThat(runVerify(createPage(0, 2))).isEqualTo(1);
        assertThat(runVerify(createPage(0, 3), "--digest", "00")).isEqualTo(1);
        assertThat(runVerify("")).isEqualTo(2);
        assertThat(output.toString()).contains("pass every page", "--digest=00", "empty");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "reaction_us":100   | "reaction_us":101          | 1 | the content hashes to
            "unexplained_delay" | ''                         | 1 | the content hashes to
            "reaction_us":100   | "reaction_us":201          | 1 | wrong order
            "player_id":"b"     | "player_id":"a"            | 1 | wrong order
            "player_id":"b"     | "player_id":"c"            | 1 | repeats player_id
            "winner":"c"        | "winner":"b"               | 1 | expected c
            "cutoff_us":500     | "cutoff_us":199            | 1 | outside 0 to cutoff_us
            "rank":3            | "rank":2                   | 1 | expected 3
            "winner":"c"        | "winner":"b","winner":"c"  | 2 | Duplicate
            "reaction_us":100   | "reaction_us":100.9        | 2 | reaction_us has the wrong type
            "ranking"           | "rows"                     | 2 | ranking is missing
            """)
    void detectsEachAlteration(String original, String replacement, int expectedExitCode, String expectedMessage)
            throws IOException {
        assertThat(runVerify(createPage(0, 3).replace(original, replacement))).isEqualTo(expectedExitCode);
        assertThat(output.toString()).contains(expectedMessage);
    }

    private static String createPage(int startIndex, int endIndex) {
        return """
                {"room_id":"r","question":1,"cutoff_us":500,"winner":"c","ranked_count":3,"digest":"%s","ranking":[%s]}
                """.formatted(DIGEST, String.join(",", ENTRIES.subList(startIndex, endIndex)));
    }

    private int runVerify(String content, String... options) throws IOException {
        Path file = Files.writeString(directory.resolve("ruling.json"), content);
        return Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(Stream.concat(Stream.of("verify", file.toString()), Stream.of(options))
                        .toArray(String[]::new));
    }
}
