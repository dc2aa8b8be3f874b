package io.fairbuzz.simulation;

import io.fairbuzz.core.recovery.LogPosition;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * A model of one Raft member with the server's timeouts: pre-vote, elections, log matching, snapshots and ReadIndex.
 * Like the Raft library it trusts its disk, so only {@link RecoveryDriver} protects it from an old or empty one.
 */
final class RaftReplica {
    static final long ELECTION_TIMEOUT_MICROS = 750_000;
    static final long RPC_TIMEOUT_MICROS = 4 * ELECTION_TIMEOUT_MICROS;

    private static final long TICK_MICROS = 25_000;
    private static final long MIN_DETECTED_PAUSE_MICROS = 300_000;

    /** {@code snapshot} is null unless the follower needs entries that the leader has truncated. */
    record AppendRequest(
            long term,
            String leaderId,
            RaftDisk.Snapshot snapshot,
            LogPosition previous,
            List<RaftDisk.Entry> entries,
            long commitIndex) {
        long getLastIndex() {
            return previous.index() + entries.size();
        }
    }

    record Response(long term, boolean success, long lastIndex, long syncedIndex) {}

    private record PendingRead(long index, Runnable onApplied) {}

    final ShardDriver driver;
    final Simulator simulator;
    final String nodeId;
    final RaftDisk disk;
    final SimulatedThread thread;
    final RecoveryDriver recovery;
    final List<String> peerIds;
    final int quorumSize;

    private final FifoChannel syncQueue;
    private final List<PendingRead> pendingReads = new ArrayList<>();
    private RaftLeader leadership;
    private String leaderId;
    private long commitIndex;
    private long leaderExpiresAt;
    private long nextElectionAt;
    private long tickedAt;
    private int failedElectionCount;

    /** The voters of the running pre-vote or election, or null. */
    private Set<String> ballot;

    RaftReplica(ShardDriver driver, RaftDisk disk) {
        this.driver = driver;
        this.disk = disk;
        Node node = driver.process.node;
        simulator = node.cluster.simulator;
        nodeId = node.id;
        List<String> memberIds = node.cluster.getMemberIds(driver.shard);
        peerIds = memberIds.stream().filter(id -> !id.equals(nodeId)).toList();
        quorumSize = memberIds.size() / 2 + 1;
        commitIndex = disk.getSnapshotIndex();
        tickedAt = simulator.getTime();
        thread = driver.process.startThread("raft" + driver.shard, this::runTimers);
        recovery = new RecoveryDriver(this, memberIds);
        syncQueue = new FifoChannel(
                simulator,
                () -> simulator.drawMicros(0, node.diskSlowUntil > simulator.getTime() ? 1500 : 4),
                () -> 0,
                0);
    }

    String getLeaderId() {
        return leaderId;
    }

    boolean hasResponsiveQuorum() {
        return leadership != null && leadership.hasResponsiveQuorum();
    }

    boolean isLeader() {
        return leadership != null;
    }

    long getCommitIndex() {
        return commitIndex;
    }

    /** Runs {@code handler} on the peer's current process. A response after the RPC timeout is dropped. */
    <R> void callPeer(String peerId, BiConsumer<RaftReplica, Consumer<R>> handler, Consumer<R> onResponse) {
        RaftReplica peer =
                driver.process.cluster.getNode(peerId).process.replicas.get(driver.shard).raft;
        long timeoutAt = simulator.getTime() + RPC_TIMEOUT_MICROS;
        Consumer<R> respond = response -> peer.sendTask(this, () -> {
            if (simulator.getTime() <= timeoutAt) {
                onResponse.accept(response);
            }
        });
        sendTask(peer, () -> handler.accept(peer, respond));
    }

    void proposeEntry(long term, byte[] data) {
        if (leadership != null && disk.term == term) {
            leadership.appendEntry(data);
        }
    }

    /** ReadIndex: runs {@code onApplied} once this replica has applied a commit index that a quorum has confirmed. */
    void confirmRead(Runnable onApplied) {
        if (leaderId != null) {
            callPeer(leaderId, RaftReplica::handleReadIndex, (Long index) -> {
                pendingReads.add(new PendingRead(index, onApplied));
                commitEntries(commitIndex);
            });
        }
    }

    void syncLog(Runnable onSynced) {
        LogPosition position = disk.getLastPosition();
        syncQueue.enqueueDelivery(() -> thread.execute(() -> {
            disk.markSynced(position);
            onSynced.run();
        }));
    }

    void commitEntries(long index) {
        if (index > commitIndex) {
            for (RaftDisk.Entry entry : disk.listEntries(commitIndex, index)) {
                driver.process.cluster.logMonitor.recordCommit(driver.shard, entry);
                driver.applyEntry(entry);
            }
            commitIndex = index;
        }
        for (PendingRead read : List.copyOf(pendingReads)) {
            if (read.index() <= commitIndex) {
                pendingReads.remove(read);
                read.onApplied().run();
            }
        }
    }

    void becomeFollower(long term) {
        if (leadership != null) {
            simulator.traceEvent(() -> driver + " stops leading");
            leadership.stop();
            leadership = null;
            driver.stopLeading();
        }
        if (term > disk.term) {
            disk.term = term;
            disk.votedFor = null;
        }
        ballot = null;
        leaderId = null;
        leaderExpiresAt = simulator.getTime() + ELECTION_TIMEOUT_MICROS;
    }

    void onPeerCrash(String peerId) {
        thread.execute(() -> {
            if (peerId.equals(leaderId)) {
                leaderExpiresAt = simulator.getTime();
            }
        });
    }

    /** Steps down and tells a random follower to start an election without a pre-vote. */
    void transferLeadership() {
        thread.execute(() -> {
            if (leadership != null) {
                long term = disk.term;
                becomeFollower(term);
                callPeer(simulator.drawElement(peerIds), (peer, _) -> peer.handleTimeoutNow(term), _ -> {});
            }
        });
    }

    void handleAppend(AppendRequest request, Consumer<Response> respond) {
        if (recovery.isCollecting()) {
            return;
        }
        if (request.term() < disk.term) {
            respond.accept(createResponse(false));
            return;
        }
        becomeFollower(request.term());
        leaderId = request.leaderId();
        failedElectionCount = 0;
        if (request.snapshot() != null && request.previous().index() > commitIndex) {
            simulator.incrementCounter("raft.snapshot_installed");
            disk.saveSnapshot(request.snapshot());
            commitIndex = disk.getSnapshotIndex();
            driver.loadSnapshot(request.snapshot());
        }
        if (!disk.containsPosition(request.previous())) {
            respond.accept(createResponse(false));
            return;
        }
        for (RaftDisk.Entry entry : request.entries()) {
            if (entry.position.index() <= commitIndex && !disk.containsPosition(entry.position)) {
                return; // The library never truncates an applied entry. LogMonitor reports the divergence.
            }
            disk.writeEntry(entry);
        }
        commitEntries(Math.min(request.commitIndex(), request.getLastIndex()));
        if (request.entries().isEmpty()) {
            respond.accept(createResponse(true));
        } else {
            syncLog(() -> respond.accept(createResponse(disk.term == request.term())));
        }
    }

    private void sendTask(RaftReplica target, Runnable task) {
        driver.process.sendMessage(
                thread, target.driver.process.node, PeerChannel.Traffic.RAFT, () -> target.thread.execute(task));
    }

    private Response createResponse(boolean success) {
        return new Response(disk.term, success, disk.getLastIndex(), disk.getSyncedIndex());
    }

    private void handleReadIndex(Consumer<Long> respond) {
        if (leadership != null) {
            leadership.confirmCommitIndex(respond);
        }
    }

    private void handleTimeoutNow(long term) {
        if (term == disk.term && recovery.canSupportCandidate(disk.getLastPosition())) {
            startElection();
        }
    }

    private long runTimers() {
        long now = simulator.getTime();
        if (now - tickedAt > MIN_DETECTED_PAUSE_MICROS) {
            nextElectionAt = now + simulator.drawMicros(250, 350);
        }
        tickedAt = now;
        recovery.runTimers();
        if (leadership != null) {
            leadership.sendDueHeartbeats();
            if (now >= nextElectionAt && !leadership.hasResponsiveQuorum()) {
                becomeFollower(disk.term);
            }
        } else if (now >= nextElectionAt) {
            nextElectionAt = now + simulator.drawMicros(50, 200);
            if (now >= leaderExpiresAt) {
                leaderId = null;
                requestVotes(true, disk.term + 1, this::startElection);
            }
        }
        return TICK_MICROS;
    }

    private void startElection() {
        becomeFollower(disk.term + 1);
        disk.votedFor = nodeId;
        nextElectionAt = simulator.getTime() + (simulator.drawMicros(150, 300) << Math.min(failedElectionCount++, 4));
        leaderExpiresAt = nextElectionAt;
        requestVotes(false, disk.term, () -> {
            simulator.traceEvent(() -> driver + " leads term " + disk.term);
            simulator.incrementCounter("raft.election_won");
            leaderId = nodeId;
            leadership = new RaftLeader(this);
            leadership.appendEntry(new byte[0]);
        });
    }

    private void requestVotes(boolean preVote, long term, Runnable onQuorum) {
        LogPosition position = disk.getLastPosition();
        if (!recovery.canSupportCandidate(position)) {
            return;
        }
        Set<String> voters = new HashSet<>(List.of(nodeId));
        ballot = voters;
        for (String peerId : peerIds) {
            Consumer<Response> countVote = response -> {
                if (response.term() > disk.term) {
                    becomeFollower(response.term());
                } else if (ballot == voters
                        && response.success()
                        && voters.add(peerId)
                        && voters.size() == quorumSize) {
                    onQuorum.run();
                }
            };
            callPeer(
                    peerId,
                    (peer, respond) -> respond.accept(peer.handleVote(preVote, term, nodeId, position)),
                    countVote);
        }
    }

    private Response handleVote(boolean preVote, long term, String candidateId, LogPosition position) {
        if (!recovery.canSupportCandidate(position)) {
            return new Response(0, false, 0, 0);
        }
        boolean upToDate = term >= disk.term && position.compareTo(disk.getLastPosition()) >= 0;
        if (preVote) {
            return createResponse(
                    upToDate && !isLeader() && (leaderId == null || simulator.getTime() >= leaderExpiresAt));
        }
        if (term > disk.term) {
            becomeFollower(term);
        }
        if (upToDate && disk.votedFor == null) {
            becomeFollower(term);
            disk.votedFor = candidateId;
        }
        return createResponse(term == disk.term && candidateId.equals(disk.votedFor));
    }
}
