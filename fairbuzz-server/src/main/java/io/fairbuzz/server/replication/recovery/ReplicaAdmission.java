package io.fairbuzz.server.replication.recovery;

import io.fairbuzz.core.model.ResetEpochs;
import io.fairbuzz.core.recovery.DiskProof;
import io.fairbuzz.core.recovery.HistoryReset;
import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.core.recovery.RecoveryPlan;
import io.fairbuzz.core.recovery.RecoveryRule;
import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.core.recovery.Stage;
import io.fairbuzz.server.replication.ReplicationException;
import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.replication.storage.IoAction;
import io.fairbuzz.server.replication.storage.MemberHistory;
import io.fairbuzz.server.replication.storage.StoredValue;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Decides how far one replica takes part in its group: applies the {@link RecoveryRule} and an operator's plans to the Raft node and
 * to the stored state. It has no thread, timer or socket, so a simulation runs it unchanged. Thread-safe. The node's lock is never
 * requested while the rule's is held.
 */
public final class ReplicaAdmission {
    /**
     * What the admission reads from its replica and node.
     *
     * @param groupFormed whether the group is known to have had a leader
     * @param commitIndex see {@link ReplicaReport#commitIndex}
     * @param hasLostHistory see {@code ReplicatedStateMachine#hasLostHistory}
     * @param elapsedMillis the time since the replica's start
     */
    public record Environment(
            String localNodeId,
            List<String> initialMembers,
            ReplicationOptions options,
            boolean groupFormed,
            LongSupplier commitIndex,
            BooleanSupplier hasLostHistory,
            LongSupplier elapsedMillis,
            Logger logger,
            BiConsumer<String, Throwable> onFatalError) {}

    /** Two resets with one epoch have random terms, which are this close once in 4,000,000 times. */
    private static final long MAX_UNCOMPARED_TERM_COUNT = 64;

    private final RaftControl node;
    private final Environment environment;
    private final String localNodeId;
    private final List<String> initialMembers;
    private final MemberHistory history;
    private final RecoveryFile recoveryFile;
    private final ReplicaWatermark watermark;
    private final DiskEvidence evidence;
    private final RecoveryRule rule;

    /** Trails the rule's stage until the adopted term is durable. */
    private volatile Stage stage = Stage.COLLECTING;

    /** Set once. The stage is then {@link Stage#COLLECTING} until the replica closes. */
    private volatile @Nullable String exclusionReason;

    private volatile int committedMemberCount;

    /** The highest term that a replica with the same resets has reported. */
    private final AtomicLong comparedTerm = new AtomicLong();

    /** Whether the last plan that this process applied has no other survivor. It need not have had a reset. */
    private volatile boolean soleSurvivor;

    /** The best surviving log when an operator replaced the members. A quorum of the new ones need not include its holder. */
    private volatile LogPosition survivingPosition = LogPosition.EMPTY;

    public ReplicaAdmission(
            RaftControl node,
            Environment environment,
            MemberHistory history,
            RecoveryFile recoveryFile,
            StoredValue<ShutdownToken> tokenFile,
            ReplicaWatermark watermark) {
        this.node = node;
        this.environment = environment;
        this.history = history;
        this.recoveryFile = recoveryFile;
        evidence = new DiskEvidence(node, environment, tokenFile, watermark);
        this.watermark = watermark;
        localNodeId = environment.localNodeId();
        initialMembers = environment.initialMembers();
        rule = new RecoveryRule(localNodeId, initialMembers);
        // The library elects the only member of a group before any round.
        if (environment.groupFormed() && initialMembers.size() > 1) {
            rule.markGroupFormed();
        }
    }

    /** The first evaluation adds the local log's members to those to ask, and admits the only member of a group. */
    public void start() throws IOException {
        RaftControl.RaftState state = node.readState();
        // The only member of a group has otherwise elected itself already.
        if ((state.members().size() > 1 || node.hasDeferredInitialElection())
                && watermark.isDiskRolledBack(state.term())) {
            writeOrHalt(recoveryFile::markWiped);
        }
        List<DiskProof> proofs = evidence.loadProofs(state);
        synchronized (rule) {
            proofs.forEach(rule::addDiskProof);
        }
        advanceToResetTerm();
        evaluateRound(List.of(), false);
    }

    public DiskEvidence getEvidence() {
        return evidence;
    }

    public Stage getStage() {
        return stage;
    }

    public @Nullable String getExclusionReason() {
        return exclusionReason;
    }

    public List<String> getMissingNodes() {
        return readRule(RecoveryRule::getMissingNodes);
    }

    public boolean canSupportCandidate(LogPosition position) {
        List<HistoryReset> resets = recoveryFile.getResets();
        // Nodes that were declared lost may still be a quorum of the members in their own logs.
        if (!resets.isEmpty()
                && position.term() < resets.getLast().term()
                && !resets.getLast().survivors().contains(localNodeId)) {
            return false;
        }
        return stage != Stage.COLLECTING
                && position.compareTo(survivingPosition) >= 0
                && readRule(current -> current.canSupportCandidate(position));
    }

    /** A recovery's new members are only in memory at first, and the entries that this replica then copies can make it the only one again. */
    public boolean canLeadAlone(LogPosition position) {
        return canSupportCandidate(position)
                && (position.term() >= getResetTerm()
                        || soleSurvivor
                        || recoveryFile.getResets().getLast().survivors().equals(List.of(localNodeId)));
    }

    /** See {@link HistoryReset#skipsEntry}. */
    public boolean skipsEntry(long term, long index) {
        for (HistoryReset reset : recoveryFile.getResets()) {
            if (reset.skipsEntry(term, index)) {
                return true;
            }
        }
        return false;
    }

    public boolean hasSameResets(ReplicaReport report) {
        return report.resets().equals(recoveryFile.getResets());
    }

    /**
     * Returns whether this replica has the reset that began the history of {@code term}, or a later one. Another recovery can have
     * drawn the same epoch, so a term far above those of this history needs the sender's resets first.
     */
    public boolean knowsHistoryOf(long term) {
        long resetTerm = getResetTerm();
        return ResetEpochs.getEpoch(term) <= ResetEpochs.getEpoch(resetTerm)
                && (resetTerm == 0 || term <= Math.max(resetTerm, comparedTerm.get()) + MAX_UNCOMPARED_TERM_COUNT);
    }

    private long getResetTerm() {
        List<HistoryReset> resets = recoveryFile.getResets();
        return resets.isEmpty() ? 0 : resets.getLast().term();
    }

    /** A replica that skips the later entries of the earlier history must accept none. */
    private void advanceToResetTerm() {
        node.advanceTerm(getResetTerm());
    }

    public List<String> getNodesToAsk() {
        return readRule(RecoveryRule::getNodesToAsk);
    }

    public void addNodeToAsk(String nodeId) {
        synchronized (rule) {
            rule.addNodeToAsk(nodeId);
        }
    }

    /** This replica has committed its first entry as the leader of a term. */
    public void recordLeadership() {
        watermark.recordMemberCount(committedMemberCount);
        markCaughtUp();
    }

    public void markCaughtUp() {
        LogPosition position = node.getLastLogPosition();
        synchronized (rule) {
            if (stage != Stage.CATCHING_UP) {
                return;
            }
            rule.markCaughtUp(position);
            if (rule.getStage() == Stage.RECOVERED) {
                stage = Stage.RECOVERED;
                environment
                        .logger()
                        .info(
                                "groupId={} caught up {} ms after its start",
                                node.getGroupId(),
                                environment.elapsedMillis().getAsLong());
            }
        }
    }

    public void recordMembers(List<String> members) {
        writeOrHalt(() -> history.addMembers(members));
        committedMemberCount = members.size();
        // A replica that is catching up also commits former memberships.
        if (members.size() > 1 || stage == Stage.RECOVERED) {
            watermark.recordMemberCount(members.size());
        }
    }

    private void writeOrHalt(IoAction write) {
        try {
            write.run();
        } catch (IOException e) {
            environment
                    .onFatalError()
                    .accept("groupId=" + node.getGroupId() + " cannot record its members or its recovery", e);
        }
    }

    public ReplicaReport createReport() {
        RaftControl.RaftState state = node.readState();
        long commitIndex = environment.commitIndex().getAsLong();
        return new ReplicaReport(
                localNodeId,
                state.term(),
                state.lastLogPosition(),
                state.members(),
                state.oldMembers(),
                history.getNodeIds(),
                stage == Stage.RECOVERED ? List.of() : initialMembers,
                state.leader(),
                stage,
                recoveryFile.isWiped(state.lastLogPosition())
                        || (environment.hasLostHistory().getAsBoolean() && hasAppliedEarlierEntries()),
                recoveryFile.getResets(),
                watermark.getIncarnations(),
                commitIndex,
                state.leader() == null
                        ? listTermStarts(commitIndex, state.lastLogPosition().index())
                        : List.of(),
                readRule(RecoveryRule::getConfirmedProof) != null,
                evidence.getPeerPromises());
    }

    /** See {@link ReplicaReport#termStarts}. Finds each by a binary search. */
    private List<LogPosition> listTermStarts(long firstIndex, long lastIndex) {
        List<LogPosition> starts = new ArrayList<>();
        for (long index = firstIndex; index <= lastIndex; index++) {
            long term = node.getEntryTerm(index);
            starts.add(new LogPosition(term, index));
            for (long step = Long.highestOneBit(lastIndex - index); step > 0; step /= 2) {
                if (index + step <= lastIndex && node.getEntryTerm(index + step) == term) {
                    index += step;
                }
            }
        }
        return starts;
    }

    /** A replica that was admitted with only empty logs has no entry from before its start to apply. */
    private boolean hasAppliedEarlierEntries() {
        return switch (stage) {
            case COLLECTING -> false;
            case CATCHING_UP -> readRule(RecoveryRule::getRequiredPosition).equals(LogPosition.EMPTY);
            case RECOVERED -> true;
        };
    }

    /** See {@link RecoveryRule#evaluateRound}. */
    public void evaluateRound(List<ReplicaReport> reports, boolean earlierVotesExpired) {
        evaluateReports(reports, local -> rule.evaluateRound(local, reports, earlierVotesExpired));
    }

    /** {@code evaluation} takes the local report, and runs under the rule's lock. */
    private void evaluateReports(List<ReplicaReport> reports, Predicate<ReplicaReport> evaluation) {
        if (!adoptResets(reports)) {
            return;
        }
        ReplicaReport local = createReport();
        reports.stream()
                .filter(report -> !report.nodeId().equals(localNodeId))
                .forEach(report -> watermark.recordPeerReport(
                        report.nodeId(), report.incarnations().current()));
        boolean complete;
        synchronized (rule) {
            complete = evaluation.test(local);
        }
        DiskProof proof = readRule(RecoveryRule::getConfirmedProof);
        if (proof != null) {
            watermark.recordConfirmation(proof, local.term(), local.lastLogPosition());
        }
        if (stage == Stage.COLLECTING && complete) {
            evidence.recordAdmission(local, reports);
            startCatchingUp(local.wiped());
        }
    }

    /** Must follow the last round. */
    public void finishRounds() {
        writeOrHalt(() -> recoveryFile.setRequiredPosition(null));
    }

    /** Returns why the replica waits, as a log format whose parameters are the group and {@link #getMissingNodes}. */
    public String selectWarningFormat() {
        if (readRule(RecoveryRule::isQuorumWiped)) {
            return "groupId={} may have lost rulings with the disks of nodes {}. Restore a disk, or see `fairbuzz recover --help`";
        }
        return readRule(RecoveryRule::isGrowthPossible)
                ? "groupId={} lacks members since a recovery, and this disk may predate their replacement. Start nodes {} or their replacements. If none has joined, see `fairbuzz confirm-disk --help`, or repeat `fairbuzz recover` with --disks-may-be-old"
                : "groupId={} cannot take part until nodes {} report. Start them. If that is impossible, see `fairbuzz confirm-disk --help` for a current disk, and otherwise `fairbuzz recover --help`";
    }

    /** Returns false, and excludes this replica, if joining the history of {@code reports} could overwrite committed entries or merge two histories. Also returns false while {@code reports} offer two histories. */
    public boolean adoptResets(List<ReplicaReport> reports) {
        if (exclusionReason != null) {
            return false;
        }
        reports.stream()
                .filter(this::hasSameResets)
                .forEach(report -> comparedTerm.accumulateAndGet(report.term(), Math::max));
        List<HistoryReset> resets = listResets(reports);
        return recoveryFile.getResets().containsAll(resets)
                || node.callExclusively(() -> {
                    ReplicaReport local = createReport();
                    for (ReplicaReport report : reports) {
                        if (local.hasEntriesDiscardedBy(report)
                                || (local.wiped() && local.hasConflictingResets(report))) {
                            excludeReplica(report.nodeId(), local.term());
                            return false;
                        }
                    }
                    if (reports.stream().anyMatch(report -> reports.stream().anyMatch(report::hasConflictingResets))) {
                        return false;
                    }
                    storeResets(resets, local);
                    return true;
                });
    }

    private static List<HistoryReset> listResets(List<ReplicaReport> reports) {
        return reports.stream().flatMap(report -> report.resets().stream()).toList();
    }

    /** Requires that the node's lock has been held since {@code local} was created. */
    private void storeResets(List<HistoryReset> resets, ReplicaReport local) {
        writeOrHalt(() -> recoveryFile.addResets(resets));
        advanceToResetTerm();
        // A leader commits without that lock. The next start replays the log without the skipped entries.
        if (environment.commitIndex().getAsLong() > local.commitIndex()) {
            environment
                    .onFatalError()
                    .accept(
                            "groupId=" + node.getGroupId() + " may have applied an entry that a recovery skips",
                            new ReplicationException(
                                    "commitIndex=" + local.commitIndex() + " has advanced during resets=" + resets));
        }
    }

    private void excludeReplica(String recoveredNodeId, long term) {
        String message = "groupId=" + node.getGroupId() + " was recovered on node " + recoveredNodeId
                + " without this replica, which may hold the only copy of some rulings. Keep this data directory,"
                + " and start the node with an empty one";
        environment.logger().error("{}", message);
        synchronized (rule) {
            stage = Stage.COLLECTING;
            exclusionReason = message;
        }
        node.endLeadership(term, message);
    }

    private void startCatchingUp(boolean wiped) {
        if (wiped) {
            writeOrHalt(() -> recoveryFile.setRequiredPosition(readRule(RecoveryRule::getRequiredPosition)));
        }
        recordMembers(readRule(RecoveryRule::getMembers));
        node.adoptTermWithSpentVote(readRule(RecoveryRule::getAdoptedTerm));
        watermark.recordAdmission(readRule(RecoveryRule::getAdoptedTerm), readRule(RecoveryRule::getRequiredPosition));
        writeOrHalt(evidence::deleteToken);
        stage = Stage.CATCHING_UP;
        // The preferred leader starts an election first. Pre-vote makes that harmless if there is a leader.
        if (initialMembers.indexOf(localNodeId) == 0) {
            node.expireLeader();
        }
    }

    /** Returns false for a replica that is only being added or removed. */
    public boolean isMember() {
        return initialMembers.contains(localNodeId)
                || node.readState().members().contains(localNodeId);
    }

    /** Returns how long an operator's statement about this replica must wait. See {@link ReplicationOptions#getSoleMemberLeaseMillis}. */
    public long computeStatementDelayMillis(List<String> lostNodes) {
        List<String> loggedMembers = node.readState().members();
        boolean becomesSoleMember = (loggedMembers.isEmpty() ? initialMembers : loggedMembers)
                .stream().allMatch(nodeId -> nodeId.equals(localNodeId) || lostNodes.contains(nodeId));
        return stage == Stage.COLLECTING && becomesSoleMember
                ? Math.max(
                        0,
                        environment.options().getSoleMemberLeaseMillis()
                                - environment.elapsedMillis().getAsLong())
                : 0;
    }

    /**
     * Applies a {@code DiskConfirmation} from the next round on. Returns false, and changes nothing, if a waiting replica is wiped. One that is
     * catching up needs the statement if the holder of the best log has failed since its report.
     */
    public boolean declareDiskCurrent() {
        if (stage == Stage.RECOVERED || evidence.wasAdmittedWithOldDisk()) {
            return true;
        }
        if (createReport().wiped()) {
            return stage != Stage.COLLECTING;
        }
        environment.logger().warn("groupId={} has a current disk according to an operator", node.getGroupId());
        synchronized (rule) {
            rule.declareDiskCurrent();
        }
        return true;
    }

    public void applyPlan(RecoveryPlan plan, List<ReplicaReport> reports, List<String> lostNodes) {
        reports.forEach(report -> watermark.recordPeerOverride(
                report.nodeId(), report.incarnations().current()));
        HistoryReset reset = plan.reset();
        if (reset != null && !recoveryFile.getResets().contains(reset)) {
            boolean stored = node.callExclusively(() -> {
                ReplicaReport local = createReport();
                if (reset.discardsEntriesOf(local.lastLogPosition(), local.commitIndex())) {
                    return false;
                }
                storeResets(
                        Stream.concat(listResets(reports).stream(), Stream.of(reset))
                                .toList(),
                        local);
                return true;
            });
            if (!stored) {
                throw new ReplicationException(
                        "the log of groupId=" + node.getGroupId() + " has grown since its report");
            }
        }
        if (!plan.survivors().contains(localNodeId)) {
            return;
        }
        environment.logger().warn("groupId={} is recovered by an operator: {}", node.getGroupId(), plan.description());
        LogPosition bestPosition = reports.stream()
                .filter(report -> plan.survivors().contains(report.nodeId()))
                .map(ReplicaReport::lastLogPosition)
                .max(Comparator.naturalOrder())
                .orElseThrow();
        // A repeated recovery can find that the holder has lost the end of its log.
        if (!plan.newMembers().isEmpty() || bestPosition.compareTo(survivingPosition) < 0) {
            survivingPosition = bestPosition;
        }
        soleSurvivor = plan.survivors().size() == 1;
        evidence.markUninformed();
        evaluateReports(reports, local -> rule.evaluateOverride(local, reports, lostNodes));
        if (stage == Stage.COLLECTING) {
            throw new ReplicationException(
                    "groupId=" + node.getGroupId() + " is still waiting for " + getMissingNodes());
        }
        if (!plan.newMembers().isEmpty()) {
            node.resetMembers(plan.newMembers());
        }
    }

    private <T> T readRule(Function<RecoveryRule, T> query) {
        synchronized (rule) {
            return query.apply(rule);
        }
    }
}
