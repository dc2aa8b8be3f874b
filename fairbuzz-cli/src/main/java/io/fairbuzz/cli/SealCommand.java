package io.fairbuzz.cli;

import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.media.Media;
import io.fairbuzz.protocol.media.SealedMedia;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
        name = "seal",
        description =
                "Encrypts images and sounds for a CDN. Prints a line of JSON for each, with the only copy of its secret key.")
final class SealCommand implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "FILE",
            description = "An image or sound of at most " + Media.MAX_CONTENT_BYTES + " bytes.")
    private List<Path> files;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "DIR",
            description = "Receives the sealed files, under random names. It may be public.")
    private Path outputDirectory;

    @Option(
            names = "--content-type",
            paramLabel = "TYPE",
            description = "Such as image/jpeg. Default: by each file's extension.")
    private @Nullable String contentType;

    @Spec
    private CommandSpec spec;

    record SealedFile(String source, String fileName, String key) {}

    @Override
    public Integer call() throws IOException {
        // An invalid file must be reported before any output.
        for (Path file : files) {
            readMedia(file);
        }
        Files.createDirectories(outputDirectory);
        for (Path file : files) {
            SealedMedia sealed = SealedMedia.sealMedia(readMedia(file));
            Files.write(outputDirectory.resolve(sealed.fileName()), sealed.bytes());
            spec.commandLine()
                    .getOut()
                    .println(HostJson.MAPPER.writeValueAsString(
                            new SealedFile(file.toString(), sealed.fileName(), sealed.key())));
        }
        // System.out hides a failed write from the writer that wraps it.
        if (spec.commandLine().getOut().checkError() || System.out.checkError()) {
            throw new IOException("the keys could not be written to standard output");
        }
        return 0;
    }

    private Media readMedia(Path file) throws IOException {
        try {
            Media.checkSize(Files.size(file));
            String type = contentType != null ? contentType : Files.probeContentType(file);
            if (type == null) {
                throw new IllegalArgumentException("the extension has no known content type; pass --content-type");
            }
            return new Media(type, Files.readAllBytes(file));
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
        }
    }
}
