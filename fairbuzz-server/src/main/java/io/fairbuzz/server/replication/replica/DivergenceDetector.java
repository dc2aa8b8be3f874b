package io.fairbuzz.server.replication.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.protocol.files.DurableFiles;
import io.fairbuzz.server.replication.raft.RaftNode;
import io.fairbuzz.server.replication.raft.RaftTimers;
import io.fairbuzz.server.replication.raft.ReplicationContext;
import io.fairbuzz.server.replication.raft.RunningDigest;
import io.fairbuzz.server.replication.raft.RunningDigest.Checkpoint;
import io.fairbuzz.server.replication.recovery.RecoveryMessages;
import io.fairbuzz.server.transport.MessageType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a replica's last {@link Checkpoint} with those of the other members. The replica stops for good if a majority
 * agrees on another digest, whether or not it leads. An idle group exchanges nothing. Thread-safe.
 */
final class DivergenceDetector {
    private static final Logger LOG = LoggerFactory.getLogger(DivergenceDetector.class);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

    record Request(String groupId, long index) {}

    /** {@code checkpoint} is null if the replica has not reached the index, or no longer holds its digest. */
    record Reply(@Nullable Checkpoint checkpoint) {}

    private final RaftNode node;
    private final ReplicationContext context;
    private final RunningDigest digest;
    private final Path divergenceFile;
    private final Executor replicaExecutor;
    private final AtomicBoolean scheduled = new AtomicBoolean();
    private volatile List<String> disagreeingNodes = List.of();

    /** Fails if the replica has diverged before: a restart would let it serve reads until the next comparison. */
    DivergenceDetector(
            RaftNode node,
            ReplicationContext context,
            RunningDigest digest,
            Path divergenceFile,
            Executor replicaExecutor)
            throws IOException {
        this.node = node;
        this.context = context;
        this.digest = digest;
        this.divergenceFile = divergenceFile;
        this.replicaExecutor = replicaExecutor;
        if (Files.exists(divergenceFile)) {
            throw new IOException(Files.readString(divergenceFile));
        }
    }

    /** Returns the members whose digest differed in the last comparison. */
    List<String> getDisagreeingNodes() {
        return disagreeingNodes;
    }

    /** The delay lets a heartbeat tell the followers that the checkpoint is committed. */
    void scheduleComparison() {
        if (scheduled.compareAndSet(false, true)) {
            RaftTimers.SCHEDULER.schedule(
                    () -> replicaExecutor.execute(this::requestCheckpoints),
                    context.options().electionTimeoutMillis(),
                    TimeUnit.MILLISECONDS);
        }
    }

    private void requestCheckpoints() {
        scheduled.set(false);
        Checkpoint local = digest.findLastCheckpoint();
        if (local == null) {
            return;
        }
        byte[] request = RecoveryMessages.encode(new Request(node.getGroupId(), local.index()));
        List<String> members = node.readState().members();
        Map<String, Checkpoint> checkpoints = new ConcurrentSkipListMap<>();
        CompletableFuture.allOf(members.stream()
                        .map(nodeId -> context.transport()
                                .request(nodeId, MessageType.RAFT_DIGEST, request, REQUEST_TIMEOUT)
                                .thenAccept(reply -> checkpoints.compute(
                                        nodeId,
                                        (_, _) -> RecoveryMessages.decode(reply, Reply.class)
                                                .checkpoint())))
                        .toArray(CompletableFuture[]::new))
                .whenCompleteAsync(
                        (_, _) -> compareCheckpoints(local, checkpoints, members.size() / 2 + 1), replicaExecutor);
    }

    private void compareCheckpoints(Checkpoint local, Map<String, Checkpoint> checkpoints, int quorumSize) {
        List<String> nodeIds = checkpoints.keySet().stream()
                .filter(nodeId -> !local.equals(checkpoints.get(nodeId)))
                .toList();
        if (!nodeIds.isEmpty() && !nodeIds.equals(disagreeingNodes)) {
            LOG.error("The replicas of groupId={} have different digests: {}", node.getGroupId(), checkpoints);
        }
        disagreeingNodes = nodeIds;
        Optional<Checkpoint> majority = checkpoints.values().stream()
                .filter(checkpoint -> Collections.frequency(checkpoints.values(), checkpoint) >= quorumSize)
                .findAny();
        if (majority.isPresent() && !majority.get().equals(local)) {
            stopReplica(local.index(), nodeIds);
        } else if (majority.isEmpty() || !nodeIds.isEmpty()) {
            scheduleComparison();
        }
    }

    private void stopReplica(long index, List<String> nodeIds) {
        String message = "this replica differs from those of nodes " + nodeIds + " at logIndex=" + index
                + "; start the node with an empty data directory while they run";
        IllegalStateException failure = new IllegalStateException(message);
        try {
            DurableFiles.replaceFile(divergenceFile, message.getBytes(UTF_8));
        } catch (IOException e) {
            failure.addSuppressed(e);
        }
        context.onFatalError().accept("groupId=" + node.getGroupId() + " has diverged", failure);
    }
}
