package io.fairbuzz.server.replication.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The nodes that a replica has seen as members. It tells an outdated list of initial
 * members from one that is newer than the log. Losing it can only delay a recovery. Thread-safe.
 */
public final class MemberHistory {
    private final StoredValue<String[]> file;
    private final Set<String> nodeIds = new LinkedHashSet<>();

    public MemberHistory(Path file) throws IOException {
        this(new StoredValue.JsonFile<>(file, String[].class));
    }

    public MemberHistory(StoredValue<String[]> file) throws IOException {
        this.file = file;
        String[] storedNodeIds = file.read();
        if (storedNodeIds != null) {
            nodeIds.addAll(List.of(storedNodeIds));
        }
    }

    public synchronized List<String> getNodeIds() {
        return List.copyOf(nodeIds);
    }

    public synchronized void addMembers(List<String> members) throws IOException {
        if (nodeIds.addAll(members)) {
            file.write(nodeIds.toArray(String[]::new));
        }
    }
}
