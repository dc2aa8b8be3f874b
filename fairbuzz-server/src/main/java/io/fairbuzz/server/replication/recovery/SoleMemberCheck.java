package io.fairbuzz.server.replication.recovery;

import com.alipay.sofa.jraft.entity.LogEntry;
import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.server.replication.storage.ReplicaDirectory;
import io.fairbuzz.server.storage.ChecksummedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Refuses an old disk whose log and map have one member if the group has grown since. That replica would elect itself without any report. */
public final class SoleMemberCheck {
    private final Path markerFile;
    private final ReplicaWatermark watermark;

    private final LogPosition replicatedPosition;

    private LogPosition storedPosition = LogPosition.EMPTY;

    /** Must precede the node's start. Throws if an earlier start has refused the disk. */
    public SoleMemberCheck(ReplicaDirectory directory, ReplicaWatermark watermark) throws IOException {
        this.watermark = watermark;
        markerFile = directory.getOutdatedFile();
        replicatedPosition = watermark.getReplicatedPosition();
        requireNoMarker();
    }

    /** Takes each entry of the stored log in order, before the node starts. */
    public void observeStoredEntry(LogEntry entry) {
        storedPosition = new LogPosition(entry.getId().getTerm(), entry.getId().getIndex());
    }

    /** The refusal is stored, because the election has already extended the log. */
    public void verifyMembers(List<String> members, String localNodeId) throws IOException {
        if (members.equals(List.of(localNodeId)) && storedPosition.compareTo(replicatedPosition) < 0) {
            ChecksummedFile.writeJson(markerFile, replicatedPosition);
            watermark.recordRefusedDisk();
            requireNoMarker();
        }
    }

    private void requireNoMarker() throws IOException {
        if (Files.exists(markerFile)) {
            throw new IOException(
                    "it is an old copy from before the group had other members. Start the node with an empty data"
                            + " directory or, if all other members are lost for good, delete " + markerFile);
        }
    }
}
