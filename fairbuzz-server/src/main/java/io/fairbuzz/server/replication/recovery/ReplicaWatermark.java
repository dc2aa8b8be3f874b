package io.fairbuzz.server.replication.recovery;

import io.fairbuzz.core.model.ResetEpochs;
import io.fairbuzz.core.recovery.DiskProof;
import io.fairbuzz.core.recovery.Incarnations;
import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.server.replication.storage.IoAction;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The highest term and log position that a replica has promised, kept in memory that outlasts its process. A disk that
 * reaches them at the next start was not rolled back. Its {@link DiskProof} then rules out that
 * the replica ran elsewhere meanwhile. Each method must return before the message that it covers is sent. Thread-safe.
 */
public final class ReplicaWatermark implements AutoCloseable {
    private static final int MAX_INCARNATION_COUNT = 16;
    private static final int MAX_PEER_COUNT = 16;

    private record Peer(long previousIncarnation, long latestIncarnation) {}

    /** A start that was neither confirmed nor admitted has promised nothing, so the next one continues its incarnation. */
    private final long incarnation;

    private final @Nullable String clusterId;

    /** Another cluster may have used this path, and its watermark proves no rollback. */
    private final boolean sameCluster;

    private final WatermarkStore file;
    private final BiConsumer<String, Throwable> onFatalError;

    /** The successive starts whose promises, and all earlier ones, the watermark covers. */
    private final List<Long> coveredIncarnations;

    /** The witnesses of a planned stop, until the next start has a proof of its own. */
    private List<String> witnesses;

    /** Never stored, because this replica misses the starts of others while it does not run. */
    private final SequencedMap<String, Peer> peers = new LinkedHashMap<>();

    private boolean diskVerified;
    private int memberCount;
    private long term;
    private LogPosition position;

    /** The previous watermark if the disk is behind it. The file keeps its term and position until admission, to check the next disk. */
    private WatermarkStore.Content unreachedWatermark = WatermarkStore.Content.EMPTY;

    public ReplicaWatermark(
            WatermarkStore file,
            @Nullable String clusterId,
            RandomGenerator random,
            BiConsumer<String, Throwable> onFatalError) {
        this.file = file;
        this.onFatalError = onFatalError;
        WatermarkStore.Content previous = file.getPreviousContent();
        this.clusterId = clusterId;
        // The ID is empty while a cluster is being founded.
        sameCluster = !"".equals(clusterId) && Objects.equals(clusterId, previous.clusterId());
        memberCount = sameCluster ? previous.memberCount() : 0;
        term = previous.term();
        position = previous.position();
        coveredIncarnations =
                new ArrayList<>(sameCluster || "".equals(previous.clusterId()) ? previous.incarnations() : List.of());
        witnesses = previous.witnesses();
        incarnation = previous.lastIncarnation() == Incarnations.UNKNOWN
                        || previous.incarnations().contains(previous.lastIncarnation())
                ? random.nextLong(1, Long.MAX_VALUE)
                : previous.lastIncarnation();
    }

    /** Only the term proves a rollback, because a leader can shorten an intact log. Must precede {@link #verifyDisk}. */
    synchronized boolean isDiskRolledBack(long storedTerm) {
        return sameCluster && storedTerm < term;
    }

    /** Discards the proof unless the previous process ran within the last {@code leaseMillis}. Must precede {@link #verifyDisk}. */
    synchronized void requireLease(long leaseMillis) {
        if (file.getPreviousContentAgeMillis() >= leaseMillis) {
            coveredIncarnations.clear();
        }
    }

    /** Shows the next start that this process was still running. */
    public synchronized void renewLease() {
        writeContent();
    }

    /** Takes the state that the start has loaded, and returns the earlier incarnations whose promises it fulfills. */
    synchronized DiskProof verifyDisk(long storedTerm, LogPosition storedPosition) {
        if (storedTerm < term || storedPosition.compareTo(position) < 0) {
            if (sameCluster) {
                unreachedWatermark = file.getPreviousContent();
            }
            term = 0;
            position = LogPosition.EMPTY;
            coveredIncarnations.clear();
        } else if (ResetEpochs.getEpoch(storedTerm) != ResetEpochs.getEpoch(term)) {
            // Epochs are random, so a disk from an earlier recovery of the same log can exceed the watermark.
            coveredIncarnations.clear();
        }
        diskVerified = true;
        writeContent();
        return new DiskProof(List.copyOf(coveredIncarnations), witnesses);
    }

    /** Returns whether {@link #verifyDisk} has found the disk behind the watermark of its cluster. False once the replica is admitted. */
    synchronized boolean isDiskBehind() {
        return !unreachedWatermark.equals(WatermarkStore.Content.EMPTY);
    }

    /** The stored state is current according to {@code proof}, which need not be that of {@link #verifyDisk}. */
    synchronized void recordConfirmation(DiskProof proof, long storedTerm, LogPosition storedPosition) {
        if (!coveredIncarnations.contains(incarnation)) {
            recordTerm(storedTerm);
            coverIncarnations(proof.incarnations(), storedPosition);
        }
    }

    /** Without a confirmation, {@code requiredPosition} from the members' reports stands for the earlier promises. */
    synchronized void recordAdmission(long adoptedTerm, LogPosition requiredPosition) {
        recordTerm(adoptedTerm);
        if (!coveredIncarnations.contains(incarnation)) {
            coverIncarnations(List.of(), requiredPosition);
        }
    }

    private void coverIncarnations(List<Long> earlierIncarnations, LogPosition minPosition) {
        recordPosition(minPosition);
        unreachedWatermark = WatermarkStore.Content.EMPTY;
        witnesses = List.of();
        coveredIncarnations.clear();
        coveredIncarnations.addAll(earlierIncarnations);
        coveredIncarnations.add(incarnation);
        if (coveredIncarnations.size() > MAX_INCARNATION_COUNT) {
            coveredIncarnations.removeFirst();
        }
        writeContent();
    }

    /**
     * Binds the proof in shared memory to {@code witnesses}, and returns it as a token. They confirm only the first start with either, so
     * the proof can stay in case the token is never stored. Returns null if this start has no proof. The replica must have sent its last message.
     */
    synchronized @Nullable ShutdownToken issueToken(List<String> witnesses) {
        if (!coveredIncarnations.contains(incarnation)) {
            return null;
        }
        ShutdownToken token =
                new ShutdownToken(term, position, new DiskProof(List.copyOf(coveredIncarnations), witnesses));
        writeOrHalt(() -> file.writeContent(new WatermarkStore.Content(
                term, position, coveredIncarnations, witnesses, Incarnations.UNKNOWN, memberCount, clusterId)));
        close();
        return token;
    }

    /** A start also calls this as it loads its snapshot. A write would then renew the lease of a proof that it has yet to check. */
    synchronized void recordMemberCount(int committedMemberCount) {
        memberCount = committedMemberCount;
        if (diskVerified) {
            writeContent();
        }
    }

    /** Leaves no proof, and no other members that would make {@link SoleMemberCheck} refuse the disk again. */
    synchronized void recordRefusedDisk() {
        memberCount = 1;
        coveredIncarnations.clear();
        writeContent();
    }

    /** Returns the position if the group last had other members, and otherwise {@link LogPosition#EMPTY}. */
    synchronized LogPosition getReplicatedPosition() {
        return memberCount > 1 ? position : LogPosition.EMPTY;
    }

    public synchronized void recordTerm(long storedTerm) {
        term = Math.max(term, storedTerm);
        writeOrHalt(() -> file.writeWatermark(getFileTerm(), getFilePosition()));
    }

    public synchronized void recordPosition(LogPosition storedPosition) {
        if (storedPosition.compareTo(position) > 0) {
            position = storedPosition;
            writeOrHalt(() -> file.writeWatermark(getFileTerm(), getFilePosition()));
        }
    }

    /** A starting replica on {@code nodeId} has asked for a report. */
    public synchronized void recordPeerRequest(String nodeId, long peerIncarnation) {
        Peer known = peers.get(nodeId);
        if (known == null || known.latestIncarnation() != peerIncarnation) {
            peers.putLast(
                    nodeId,
                    new Peer(known == null ? Incarnations.UNKNOWN : known.latestIncarnation(), peerIncarnation));
            if (peers.size() > MAX_PEER_COUNT) {
                peers.pollFirstEntry();
            }
        }
    }

    /** A report may be older than a request that has already arrived, so only the first contact counts. */
    synchronized void recordPeerReport(String nodeId, long peerIncarnation) {
        if (!peers.containsKey(nodeId)) {
            recordPeerRequest(nodeId, peerIncarnation);
        }
    }

    synchronized boolean knowsPeer(String nodeId) {
        return peers.containsKey(nodeId);
    }

    /** An operator's plan admits {@code peerIncarnation} without a report from this replica, which must then confirm no earlier one. */
    synchronized void recordPeerOverride(String nodeId, long peerIncarnation) {
        peers.computeIfPresent(
                nodeId,
                (_, known) -> known.latestIncarnation() == peerIncarnation
                        ? known
                        : new Peer(Incarnations.UNKNOWN, Incarnations.UNKNOWN));
    }

    public long getIncarnation() {
        return incarnation;
    }

    synchronized Incarnations getIncarnations() {
        Map<String, Long> previousByNode = new HashMap<>();
        peers.forEach((nodeId, peer) -> previousByNode.put(nodeId, peer.previousIncarnation()));
        return new Incarnations(incarnation, previousByNode);
    }

    @Override
    public synchronized void close() {
        writeOrHalt(file::close);
    }

    private long getFileTerm() {
        return Math.max(term, unreachedWatermark.term());
    }

    private LogPosition getFilePosition() {
        return position.compareTo(unreachedWatermark.position()) < 0 ? unreachedWatermark.position() : position;
    }

    private void writeContent() {
        writeOrHalt(() -> file.writeContent(new WatermarkStore.Content(
                getFileTerm(),
                getFilePosition(),
                coveredIncarnations,
                witnesses,
                incarnation,
                memberCount,
                clusterId)));
    }

    private void writeOrHalt(IoAction write) {
        try {
            write.run();
        } catch (IOException e) {
            onFatalError.accept("cannot update or delete a replica's watermark: " + e.getMessage(), e);
        }
    }
}
