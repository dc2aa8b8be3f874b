package io.fairbuzz.server.replication;

import io.fairbuzz.server.storage.ChecksummedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The nodes that a replica has seen as members. It tells an outdated list of initial
 * members from one that is newer than the log. Losing it can only delay a recovery. Thread-safe.
 */
final class MemberHistory {
    private final Path file;
    private final Set<String> nodeIds = new LinkedHashSet<>();

    MemberHistory(Path file) throws IOException {
        this.file = file;
        if (Files.exists(file)) {
            nodeIds.addAll(List.of(ChecksummedFile.readJson(file, String[].class)));
        }
    }

    synchronized List<String> getNodeIds() {
        return List.copyOf(nodeIds);
    }

    synchronized void addMembers(List<String> members) throws IOException {
        if (nodeIds.addAll(members)) {
            ChecksummedFile.writeJson(file, nodeIds);
        }
    }
}
