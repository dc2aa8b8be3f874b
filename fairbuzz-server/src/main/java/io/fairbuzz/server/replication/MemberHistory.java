package io.fairbuzz.server.replication;

import io.fairbuzz.protocol.files.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The nodes that a replica has seen as members, one ID on each line of a file. It tells an outdated list of initial
 * members from one that is newer than the log. Losing it can only delay a recovery. Thread-safe.
 */
final class MemberHistory {
    private final Path file;
    private final Set<String> nodeIds = new LinkedHashSet<>();

    MemberHistory(Path file) throws IOException {
        this.file = file;
        if (Files.exists(file)) {
            nodeIds.addAll(Files.readAllLines(file));
        }
    }

    synchronized List<String> getNodeIds() {
        return List.copyOf(nodeIds);
    }

    synchronized void addMembers(List<String> members) throws IOException {
        if (nodeIds.addAll(members)) {
            DurableFiles.replaceFile(file, (String.join("\n", nodeIds) + "\n").getBytes(StandardCharsets.UTF_8));
        }
    }
}
