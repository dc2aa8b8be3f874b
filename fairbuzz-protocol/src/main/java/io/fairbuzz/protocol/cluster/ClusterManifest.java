package io.fairbuzz.protocol.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fairbuzz.protocol.files.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.Paths;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code cluster.json}: how to reach, and how to restart, the nodes of a cluster.
 *
 * @param caFile the absolute path of PEM certificates to trust for HTTPS; null selects the JDK's trust store
 */
public record ClusterManifest(
        String apiKey,
        List<NodeEntry> nodes,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String caFile) {
    public static final String FILE_NAME = "cluster.json";

    /**
     * One node. An entry for a node on another machine needs only {@code nodeId} and {@code httpUrl}; the others are
     * then 0 or empty.
     *
     * @param pid the process ID of the JVM
     * @param command restarts the node from any directory
     */
    public record NodeEntry(String nodeId, long pid, String httpUrl, String dataDir, List<String> command) {
        public NodeEntry {
            Objects.requireNonNull(nodeId, "node_id is missing");
            Objects.requireNonNull(httpUrl, "http_url is missing");
            dataDir = Objects.requireNonNullElse(dataDir, "");
            command = List.copyOf(Objects.requireNonNullElse(command, List.of()));
        }
    }

    public ClusterManifest {
        Objects.requireNonNull(apiKey, "api_key is missing");
        nodes = List.copyOf(Objects.requireNonNull(nodes, "nodes is missing"));
    }

    public ClusterManifest(String apiKey, List<NodeEntry> nodes) {
        this(apiKey, nodes, null);
    }

    /** Returns {@code optionValue} if it is set, and otherwise {@code caFile}. */
    public @Nullable Path selectCaFile(@Nullable Path optionValue) {
        return optionValue != null || caFile == null ? optionValue : Paths.get(caFile);
    }

    public static ClusterManifest readFile(Path file) throws IOException {
        try {
            return ClusterJson.decodeValue(Files.readAllBytes(file), ClusterManifest.class);
        } catch (UncheckedIOException exception) {
            throw new IOException(file + ": " + exception.getMessage(), exception);
        }
    }

    /** Replaces {@code file} atomically, with mode 0600. */
    public void writeFile(Path file) throws IOException {
        DurableFiles.replaceFile(file, ClusterJson.encodeIndented(this));
    }

    /** Omits {@code apiKey}, which is a secret. */
    @Override
    public String toString() {
        return "ClusterManifest" + nodes;
    }
}
