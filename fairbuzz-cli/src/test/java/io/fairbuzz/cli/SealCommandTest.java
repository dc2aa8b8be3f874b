package io.fairbuzz.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.media.Media;
import io.fairbuzz.protocol.media.SealedMedia;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SealCommandTest {
    private final StringWriter output = new StringWriter();

    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"lima.JPG, image/jpeg", "lima.webp, image/webp", "lima.mp3, audio/mpeg", "lima #1.png, image/png"})
    void writesAFileWithAnOpaqueNameAndPrintsItsKey(String name, String expectedType) throws IOException {
        assertThat(runSeal(Files.writeString(directory.resolve(name), "content")))
                .isZero();
        var sealed = HostJson.MAPPER.readValue(output.toString(), SealCommand.SealedFile.class);
        Media media = SealedMedia.unsealMedia(
                Files.readAllBytes(directory.resolve("public", sealed.fileName())), sealed.key());
        assertThat(sealed.fileName()).doesNotContain("lima");
        assertThat(media.contentType()).isEqualTo(expectedType);
        assertThat(media.content()).asString().isEqualTo("content");
    }

    @ParameterizedTest
    @CsvSource({"a.png, 4000001, 1 to 4000000 bytes", "a.unknown, 1, --content-type", "a.svg, 1, other than SVG"})
    void writesNothingIfAFileIsInvalid(String name, int byteCount, String expectedMessage) throws IOException {
        assertThat(runSeal(
                        Files.writeString(directory.resolve("valid.png"), "content"),
                        Files.write(directory.resolve(name), new byte[byteCount])))
                .isEqualTo(2);
        assertThat(output.toString()).contains(name, expectedMessage);
        assertThat(directory.resolve("public")).doesNotExist();
    }

    private int runSeal(Path... files) {
        return Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(Stream.concat(
                                Stream.of("seal", "--output=" + directory.resolve("public")),
                                Stream.of(files).map(Path::toString))
                        .toArray(String[]::new));
    }
}
