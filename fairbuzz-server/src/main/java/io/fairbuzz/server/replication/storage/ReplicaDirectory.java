package io.fairbuzz.server.replication.storage;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.StablePBMeta;
import com.alipay.sofa.jraft.storage.io.ProtoBufFile;
import io.fairbuzz.protocol.files.DurableFiles;
import io.fairbuzz.server.storage.ChecksummedFile;
import io.fairbuzz.server.storage.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The layout of one replica's Raft directory. The log and the snapshots each name their owner, as either can be copied alone. */
public record ReplicaDirectory(Path path) {
    static final String OWNER_FILE_NAME = "owner";

    /** The only replica that may use the files. {@code clusterId} is empty until the control group has chosen it. */
    public record Owner(String clusterId, String nodeId, String groupId) {
        @Override
        public String toString() {
            return groupId + " of node " + nodeId + " in cluster " + clusterId;
        }
    }

    public Path getLogDirectory() {
        return path.resolve("log");
    }

    public Path getSnapshotDirectory() {
        return path.resolve("snapshots");
    }

    /** Returns the latest snapshot, and any earlier one that another node is still copying. */
    public List<Path> listSnapshots() throws IOException {
        return ChecksummedSnapshotStorage.listSnapshots(getSnapshotDirectory());
    }

    public Path getVoteFile() {
        return path.resolve("vote-v2");
    }

    public Path getMembersFile() {
        return path.resolve("members-v2");
    }

    public Path getRecoveryFile() {
        return path.resolve("recovery-v1");
    }

    public Path getCommitFile() {
        return path.resolve("commit-v1");
    }

    public Path getShutdownTokenFile() {
        return path.resolve("shutdown-v1");
    }

    /** See {@code SoleMemberCheck}. */
    public Path getOutdatedFile() {
        return path.resolve("outdated");
    }

    public Path getFormedFile() {
        return path.resolve("formed");
    }

    /** Tells the next start that the group has had a leader, so that wiped replicas do not form an empty one. */
    public void markGroupFormed() throws IOException {
        Files.write(getFormedFile(), new byte[0]);
    }

    /** Exists once the replica has been found to differ from the majority of its group. */
    public Path getDivergenceFile() {
        return path.resolve("diverged");
    }

    /** Returns the owner of the log, or null if none is recorded. */
    public @Nullable Owner findOwner() throws IOException {
        return findOwner(getLogDirectory());
    }

    static @Nullable Owner findOwner(Path directory) throws IOException {
        Path file = directory.resolve(OWNER_FILE_NAME);
        return Files.exists(file) ? ChecksummedFile.readJson(file, Owner.class) : null;
    }

    /** Fails if another owner than {@code expected} is recorded. */
    public void verifyOwner(Owner expected) throws IOException {
        for (Path directory : listOwnedDirectories()) {
            Owner owner = findOwner(directory);
            if (owner != null && !owner.equals(expected)) {
                throw new IOException(directory + " belongs to " + owner + ", not to " + expected);
            }
        }
    }

    /** Records {@code owner} in a new directory. Fails if there are files of another owner, or of none. */
    public void claimFiles(Owner owner) throws IOException {
        verifyOwner(owner);
        for (Path directory : listOwnedDirectories()) {
            DurableFiles.deleteTemporaryFiles(DurableFiles.createDirectories(directory));
            if (Directories.listVisibleFiles(directory).isEmpty()) {
                ChecksummedFile.writeJson(directory.resolve(OWNER_FILE_NAME), owner);
            } else if (findOwner(directory) == null) {
                throw new IOException(directory.resolve(OWNER_FILE_NAME)
                        + " is missing, so the files beside it may not belong to " + owner);
            }
        }
    }

    /** The owner of the log is written last, so {@link #findOwner()} tells whether this call has completed. */
    public void writeOwner(Owner owner) throws IOException {
        for (Path directory : listOwnedDirectories()) {
            ChecksummedFile.writeJson(Files.createDirectories(directory).resolve(OWNER_FILE_NAME), owner);
        }
    }

    /** Adds the checksums and the owner that stored format 1 lacks. May be repeated after a crash. */
    public void migrateFromFormat1(Owner owner) throws IOException {
        if (findOwner() != null) {
            return;
        }
        StablePBMeta vote = new ProtoBufFile(path.resolve("vote/raft_meta").toString()).load();
        if (vote != null) {
            ChecksummedFile.writeJson(getVoteFile(), new VoteStorage.Vote(vote.getTerm(), vote.getVotedfor()));
        }
        Directories.deleteRecursively(path.resolve("vote"));
        Path membersFile = path.resolve("members-v1");
        if (Files.exists(membersFile)) {
            new MemberHistory(getMembersFile()).addMembers(Files.readAllLines(membersFile));
            Files.delete(membersFile);
        }
        ChecksummedSnapshotStorage.migrateFromFormat1(getSnapshotDirectory());
        writeOwner(owner);
    }

    private List<Path> listOwnedDirectories() {
        return List.of(getSnapshotDirectory(), getLogDirectory());
    }
}
