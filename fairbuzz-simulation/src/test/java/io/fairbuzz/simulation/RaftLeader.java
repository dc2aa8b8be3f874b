package io.fairbuzz.simulation;

import io.fairbuzz.core.recovery.LogPosition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** One term of a leader: pipelined replication, in parallel with its own fsync. */
final class RaftLeader {
    private static final long HEARTBEAT_MICROS = RaftReplica.ELECTION_TIMEOUT_MICROS / 5;
    private static final long STEP_DOWN_TIMEOUT_MICROS = 2 * RaftReplica.ELECTION_TIMEOUT_MICROS;

    private static final class Follower {
        final String nodeId;
        long sentIndex;
        long sentAt;
        long respondedAt;

        /** Never falls: the library keeps counting an acknowledgement after the follower has lost its disk. */
        long acknowledgedIndex;

        /** Counts rejections, so that those of requests that were already in flight are ignored. */
        int generation;

        Follower(String nodeId, long sentIndex, long now) {
            this.nodeId = nodeId;
            this.sentIndex = sentIndex;
            this.respondedAt = now;
        }
    }

    private final RaftReplica raft;
    private final RaftDisk disk;
    private final Simulator simulator;
    private final List<Follower> followers;
    private final long firstIndex;
    private final int maxBatchSize;
    private boolean stopped;

    RaftLeader(RaftReplica raft) {
        this.raft = raft;
        disk = raft.disk;
        simulator = raft.simulator;
        firstIndex = disk.getLastIndex() + 1;
        maxBatchSize = simulator.drawElement(List.of(1, 4, 64));
        followers = raft.peerIds.stream()
                .map(id -> new Follower(id, disk.getLastIndex(), simulator.getTime()))
                .toList();
    }

    void stop() {
        stopped = true;
    }

    void appendEntry(byte[] data) {
        disk.writeEntry(new RaftDisk.Entry(new LogPosition(disk.term, disk.getLastIndex() + 1), data));
        raft.syncLog(this::advanceCommitIndex);
        followers.forEach(follower -> sendEntries(follower, () -> {}));
    }

    void sendDueHeartbeats() {
        for (Follower follower : followers) {
            if (simulator.getTime() - follower.sentAt >= HEARTBEAT_MICROS) {
                sendEntries(follower, () -> {});
            }
        }
    }

    boolean hasResponsiveQuorum() {
        int responsiveCount = 1;
        for (Follower follower : followers) {
            responsiveCount += simulator.getTime() - follower.respondedAt <= STEP_DOWN_TIMEOUT_MICROS ? 1 : 0;
        }
        return responsiveCount >= raft.quorumSize;
    }

    void confirmCommitIndex(Consumer<Long> onConfirmed) {
        long index = raft.getCommitIndex();
        if (index < firstIndex) {
            return;
        }
        Set<String> confirmations = new HashSet<>(List.of(raft.nodeId));
        for (Follower follower : followers) {
            sendEntries(follower, () -> {
                if (confirmations.add(follower.nodeId) && confirmations.size() == raft.quorumSize) {
                    onConfirmed.accept(index);
                }
            });
        }
    }

    private void sendEntries(Follower follower, Runnable onTermConfirmed) {
        long previousIndex = Math.max(follower.sentIndex, disk.getSnapshotIndex());
        RaftReplica.AppendRequest request = new RaftReplica.AppendRequest(
                disk.term,
                raft.nodeId,
                follower.sentIndex < previousIndex ? disk.getSnapshot() : null,
                disk.getPosition(previousIndex),
                List.copyOf(
                        disk.listEntries(previousIndex, Math.min(disk.getLastIndex(), previousIndex + maxBatchSize))),
                raft.getCommitIndex());
        follower.sentIndex = request.getLastIndex();
        follower.sentAt = simulator.getTime();
        int generation = follower.generation;
        raft.callPeer(
                follower.nodeId,
                (peer, respond) -> peer.handleAppend(request, respond),
                (RaftReplica.Response response) -> {
                    if (response.term() > disk.term) {
                        raft.becomeFollower(response.term());
                    } else if (!stopped) {
                        onTermConfirmed.run();
                        handleResponse(follower, generation, request, response);
                    }
                });
    }

    private void handleResponse(
            Follower follower, int generation, RaftReplica.AppendRequest request, RaftReplica.Response response) {
        follower.respondedAt = simulator.getTime();
        if (response.success()) {
            follower.acknowledgedIndex =
                    Math.max(follower.acknowledgedIndex, Math.min(request.getLastIndex(), response.syncedIndex()));
            advanceCommitIndex();
        }
        if (generation != follower.generation) {
            return;
        }
        if (!response.success()) {
            follower.generation++;
            follower.sentIndex = Math.min(request.previous().index() - 1, response.lastIndex());
        }
        if (follower.sentIndex < disk.getLastIndex()) {
            sendEntries(follower, () -> {});
        }
    }

    private void advanceCommitIndex() {
        long[] indexes = LongStream.concat(
                        LongStream.of(disk.getSyncedIndex()),
                        followers.stream().mapToLong(follower -> follower.acknowledgedIndex))
                .sorted()
                .toArray();
        long quorumIndex = indexes[indexes.length - raft.quorumSize];
        if (!stopped && quorumIndex >= firstIndex) {
            boolean firstCommit = raft.getCommitIndex() < firstIndex;
            raft.commitEntries(quorumIndex);
            if (firstCommit) {
                raft.recovery.markCaughtUp();
                raft.driver.startLeading(disk.term);
            }
        }
    }
}
