package io.fairbuzz.server.replication.raft;

import io.fairbuzz.protocol.cluster.ClusterJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A hash chain over the entries that a replica has applied, and its value at the latest checkpoint entries. The chain
 * starts at a log's first checkpoint, because the snapshots of stored format 1 hold no digest.
 *
 * <p>The state machine's thread updates it; any thread may read the checkpoints.
 */
public final class RunningDigest {
    private static final String SNAPSHOT_FILE_NAME = "__digest";
    private static final int MAX_CHECKPOINT_COUNT = 64;

    /** Odd, so that no later step can remove a difference. */
    private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

    /** {@code digest} covers the entries up to {@code index}, and the state machine's own digest there. */
    public record Checkpoint(long index, long digest) {}

    /** The content of the snapshot file. */
    public record Saved(@Nullable Long chain, @Nullable Checkpoint lastCheckpoint) {
        public void writeFile(Path snapshotDirectory) throws IOException {
            Files.write(snapshotDirectory.resolve(SNAPSHOT_FILE_NAME), ClusterJson.encodeValue(this));
        }
    }

    private final NavigableMap<Long, Checkpoint> checkpoints = new ConcurrentSkipListMap<>();
    private final CRC32C checksum = new CRC32C();
    private boolean started;
    private long chain;

    public void addEntry(long index, byte[] data) {
        if (started) {
            checksum.reset();
            checksum.update(data);
            chain = mixValue(mixValue(chain, index), checksum.getValue());
        }
    }

    /** Completes once the checkpoint can be read. */
    public CompletableFuture<Void> addCheckpoint(long index, CompletableFuture<Long> stateDigest) {
        started = true;
        chain = mixValue(chain, index);
        long chainAtIndex = chain;
        return stateDigest.thenAccept(digest -> putCheckpoint(new Checkpoint(index, mixValue(chainAtIndex, digest))));
    }

    public @Nullable Checkpoint findCheckpoint(long index) {
        return checkpoints.get(index);
    }

    public @Nullable Checkpoint findLastCheckpoint() {
        Map.Entry<Long, Checkpoint> last = checkpoints.lastEntry();
        return last == null ? null : last.getValue();
    }

    public Saved captureState() {
        return new Saved(started ? chain : null, findLastCheckpoint());
    }

    public void loadSnapshot(Path snapshotDirectory) throws IOException {
        Path file = snapshotDirectory.resolve(SNAPSHOT_FILE_NAME);
        Saved saved = Files.exists(file)
                ? ClusterJson.decodeValue(Files.readAllBytes(file), Saved.class)
                : new Saved(null, null);
        started = saved.chain() != null;
        chain = Objects.requireNonNullElse(saved.chain(), 0L);
        checkpoints.clear();
        if (saved.lastCheckpoint() != null) {
            putCheckpoint(saved.lastCheckpoint());
        }
    }

    private void putCheckpoint(Checkpoint checkpoint) {
        checkpoints.put(checkpoint.index(), checkpoint);
        if (checkpoints.size() > MAX_CHECKPOINT_COUNT) {
            checkpoints.pollFirstEntry();
        }
    }

    public static long mixValue(long hash, long value) {
        return (Long.rotateLeft(hash, 27) ^ value) * MULTIPLIER;
    }
}
