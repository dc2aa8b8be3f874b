package io.fairbuzz.cli.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A single node has no replica to repair it, so it must refuse every file that it cannot do without. */
@Tag("slow")
@Timeout(120)
class CorruptFileIT {
    private static final StoredFixture FIXTURE = new StoredFixture("release-0.1.0");

    @TempDir
    static Path directory;

    private static Path data;
    private static Path original;
    private static LocalClusterOptions options;

    @BeforeAll
    @Timeout(120)
    static void createOriginalDirectory() throws Exception {
        data = FIXTURE.extractCluster(directory);
        options = LocalClusterOptions.of(directory, 1);
        try (var cluster = LocalCluster.start(options)) {
            // At another address, each start would wait 10 s for the node ID to become free.
            options = options.withBasePort(
                    URI.create(cluster.getManifest().nodes().getFirst().httpUrl())
                            .getPort());
        }
        original = Files.move(data, directory.resolve("original"));
    }

    static List<Path> listOriginalFiles() throws IOException {
        List<Path> files = listFilesReadAtStart(original);
        assertThat(files)
                .map(file -> file.getFileName().toString())
                .contains("node-id", "owner", "vote-v2", "members-v2", "commit-v1", "__raft_snapshot_meta", "CURRENT");
        return files;
    }

    @ParameterizedTest
    @MethodSource("listOriginalFiles")
    void bitFlipInAnyFileStopsTheNodeOrChangesNoResponse(Path file) throws Exception {
        FileUtils.deleteDirectory(data.toFile());
        FileUtils.copyDirectory(original.toFile(), data.toFile());
        flipBit(data.resolve(file));
        Path log = Files.writeString(data.resolveSibling("node.log"), "");
        if (file.endsWith("cluster-map.json.gz") || file.endsWith("commit-v1")) {
            try (var cluster = LocalCluster.start(options);
                    var client = StoredFixture.connectClient(cluster)) {
                FIXTURE.assertSameResponses(client);
            }
        } else {
            assertThatThrownBy(() -> LocalCluster.start(options).close(), "%s", file)
                    .hasMessageContaining("exited with code");
        }
        assertThat(log).content().contains(data.resolve(file).toString());
    }

    /** Omits the working copy, which each start discards, and the shards without rooms. */
    private static List<Path> listFilesReadAtStart(Path data) throws IOException {
        try (Stream<Path> files =
                Files.find(data, 10, (_, attributes) -> attributes.isRegularFile() && attributes.size() > 0)) {
            return files.map(data::relativize)
                    .filter(file -> !file.toString().matches("shards/(shard-0/store|shard-[^0]).*"))
                    .toList();
        }
    }

    /** Avoids a log's preallocated zeros, and its last batch, in which corruption cannot be told from a torn write. */
    private static void flipBit(Path file) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        int usedByteCount = bytes.length;
        while (bytes[usedByteCount - 1] == 0) {
            usedByteCount--;
        }
        bytes[usedByteCount / 3] ^= 1;
        Files.write(file, bytes);
    }
}
