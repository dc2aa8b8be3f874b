package io.fairbuzz.cli.cluster;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option of the commands that use the peer authority. */
public final class KeysDirectoryOption {
    @Option(
            names = "--keys-dir",
            required = true,
            paramLabel = "DIR",
            description = "The keys directory from cluster init.")
    private Path path;

    public Path getPath() {
        return path;
    }
}
