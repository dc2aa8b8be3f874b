package io.fairbuzz.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupCommandTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --from DIR                                                | exactly one of
            --follow DIR --output DIR/file                            | exactly one of
            --follow DIR --from DIR                                   | --from needs --output
            --output DIR/file --until 2027-01-10T20:15:00Z            | --until needs --from
            --follow DIR --history-s 0                                | at least 1
            --from DIR --output DIR/file --until 2027-01-10T20:15:00  | a time with its zone
            --from DIR/absent --output DIR/file                       | holds no archive
            --from gs://bucket/quiz --output DIR/file                 | a directory or s3://
            --from s3://bucket --output DIR/file --s3-endpoint /store | needs --s3-endpoint
            """)
    void invalidOptionsAreNamedAndWriteNothing(String arguments, String expectedMessage) {
        StringWriter errors = new StringWriter();
        int exitCode = Main.createCommandLine()
                .setErr(new PrintWriter(errors))
                .execute(Arrays.stream(("backup " + arguments).split(" "))
                        .map(word -> word.replace("DIR", directory.toString()))
                        .toArray(String[]::new));

        assertThat(errors.toString()).contains(expectedMessage);
        assertThat(exitCode).isEqualTo(2);
        assertThat(directory).isEmptyDirectory();
    }
}
