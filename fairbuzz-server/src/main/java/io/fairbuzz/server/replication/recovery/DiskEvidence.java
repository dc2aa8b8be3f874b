package io.fairbuzz.server.replication.recovery;

import io.fairbuzz.core.recovery.DiskProof;
import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.server.replication.storage.StoredValue;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one replica knows for and against the claim that a disk is current: its own, or that of a peer. Thread-safe. */
public final class DiskEvidence {
    private final RaftControl node;
    private final ReplicaAdmission.Environment environment;
    private final String localNodeId;
    private final StoredValue<ShutdownToken> tokenFile;
    private final ReplicaWatermark watermark;

    /** See {@link ReplicaReport#promisesByNode}. */
    private final Map<String, LogPosition> promisesByNode = new ConcurrentHashMap<>();

    /** The witnesses of the token that this start has found. */
    private volatile List<String> tokenWitnesses = List.of();

    /** The nodes that have seen this start. Any other would confirm the proof of an earlier one, and perhaps not that of this one. */
    private final Set<String> informedNodes = ConcurrentHashMap.newKeySet();

    private volatile boolean admittedWithOldDisk;

    DiskEvidence(
            RaftControl node,
            ReplicaAdmission.Environment environment,
            StoredValue<ShutdownToken> tokenFile,
            ReplicaWatermark watermark) {
        this.node = node;
        this.environment = environment;
        this.tokenFile = tokenFile;
        this.watermark = watermark;
        localNodeId = environment.localNodeId();
    }

    /** Takes the state that the start has loaded, and returns the proofs of the watermark and of a token that it fulfills. */
    List<DiskProof> loadProofs(RaftControl.RaftState state) throws IOException {
        if (node.hasDeferredInitialElection()) {
            watermark.requireLease(environment.options().getSoleMemberLeaseMillis());
        }
        DiskProof watermarkProof = watermark.verifyDisk(state.term(), state.lastLogPosition());
        ShutdownToken token = tokenFile.read();
        if (token == null || watermark.isDiskBehind() || !token.isReachedBy(state.term(), state.lastLogPosition())) {
            return List.of(watermarkProof);
        }
        tokenWitnesses = token.proof().witnesses();
        return List.of(watermarkProof, token.proof());
    }

    /** An admitted replica has spent its token. */
    void deleteToken() throws IOException {
        tokenFile.delete();
    }

    /**
     * Returns the members that alone may confirm the next start: those that report, if they are just enough for a quorum. Returns none if
     * more report, because the proof in shared memory then outlasts the loss of any one of them.
     */
    public List<String> selectWitnesses(List<ReplicaReport> reports) {
        List<String> members = node.readState().members();
        List<String> witnesses = reports.stream()
                .filter(DiskProof::canBeConfirmedBy)
                .map(ReplicaReport::nodeId)
                .filter(nodeId -> members.contains(nodeId) && !nodeId.equals(localNodeId))
                .toList();
        return witnesses.size() == members.size() / 2 ? witnesses : List.of();
    }

    /** The Raft node must have stopped. Does nothing without {@code witnesses}. */
    public void storeShutdownToken(List<String> witnesses) {
        ShutdownToken token = witnesses.isEmpty() ? null : watermark.issueToken(witnesses);
        try {
            if (token != null) {
                tokenFile.write(token);
            }
        } catch (IOException e) {
            environment
                    .logger()
                    .warn(
                            "groupId={} cannot store its shutdown token, and will wait for its other members after a reboot",
                            node.getGroupId(),
                            e);
        }
    }

    /** A message has shown that {@code nodeId} has stored {@code term}, and in that term a log up to {@code index}. Does not block. */
    public void recordPeerPromise(String nodeId, long term, long index) {
        promisesByNode.merge(nodeId, new LogPosition(term, index), BinaryOperator.maxBy(Comparator.naturalOrder()));
    }

    Map<String, LogPosition> getPeerPromises() {
        return Map.copyOf(promisesByNode);
    }

    /** Keeps the evidence that the admission then removes, by raising the term and the watermark. */
    void recordAdmission(ReplicaReport local, List<ReplicaReport> reports) {
        admittedWithOldDisk = findOldDiskEvidence(local, reports) != null;
    }

    boolean wasAdmittedWithOldDisk() {
        return admittedWithOldDisk;
    }

    /** Returns why this waiting replica's disk cannot be current, or null. An empty log alone is no evidence against other replicas. */
    public @Nullable String findOldDiskEvidence(ReplicaReport local, List<ReplicaReport> reports) {
        String prefix = "groupId=" + node.getGroupId() + " has stored term=" + local.term() + " and index="
                + local.lastLogPosition().index() + ", which is less than ";
        if (watermark.isDiskBehind()
                || (local.wiped() && local.lastLogPosition().index() > 0)) {
            return prefix + "an earlier process of this node had";
        }
        LogPosition storedState =
                new LogPosition(local.term(), local.lastLogPosition().index());
        return reports.stream()
                .filter(report ->
                        storedState.compareTo(report.promisesByNode().getOrDefault(localNodeId, LogPosition.EMPTY)) < 0)
                .map(report -> prefix + "it has acknowledged to node " + report.nodeId())
                .findFirst()
                .orElse(null);
    }

    /**
     * Returns the witnesses of this disk's token unless one of them has seen this start or has stopped. If the replica started without them,
     * they would later confirm a copy of the disk.
     */
    public List<String> listAbsentWitnesses(List<ReplicaReport> reports, List<String> stoppedNodes) {
        boolean tokenSpent = stoppedNodes.stream().anyMatch(tokenWitnesses::contains)
                || reports.stream().anyMatch(report -> tokenWitnesses.contains(report.nodeId()));
        return tokenSpent ? List.of() : tokenWitnesses;
    }

    /** Returns the members that may not know this replica's incarnation, or whose own it does not know. A report request exchanges both. */
    public List<String> listUninformedNodes() {
        RaftControl.RaftState state = node.readState();
        return Stream.concat(state.members().stream(), state.oldMembers().stream())
                .distinct()
                .filter(nodeId ->
                        !nodeId.equals(localNodeId) && !(informedNodes.contains(nodeId) && watermark.knowsPeer(nodeId)))
                .toList();
    }

    /** Takes the replies to requests that stated this replica's incarnation. */
    public void markInformed(List<ReplicaReport> reports) {
        for (ReplicaReport report : reports) {
            watermark.recordPeerReport(report.nodeId(), report.incarnations().current());
            informedNodes.add(report.nodeId());
        }
    }

    /** An operator's plan can make the other replicas forget this start. */
    void markUninformed() {
        informedNodes.clear();
    }
}
