package io.fairbuzz.server.replication;

import com.alipay.sofa.jraft.Status;
import com.google.protobuf.Message;
import io.fairbuzz.core.model.ResetEpochs;
import io.fairbuzz.core.recovery.HistoryReset;
import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.core.recovery.RecoveryPlan;
import io.fairbuzz.core.recovery.RecoveryRule;
import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.core.recovery.Stage;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link RecoveryRule} for one replica: collects rounds of reports on the replica's thread until the replica
 * has caught up. Thread-safe. The node's lock is never requested while the rule's is held.
 */
final class ReplicaRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaRecovery.class);
    private static final long MIN_ROUND_INTERVAL_MILLIS = 20;
    private static final long MAX_ROUND_INTERVAL_MILLIS = 250;
    private static final long WARNING_INTERVAL_MILLIS = 15_000;

    private final RaftNode node;
    private final ReplicationContext context;
    private final String localNodeId;
    private final List<String> initialMembers;
    private final ReplicatedStateMachine stateMachine;
    private final MemberHistory history;
    private final RecoveryFile recoveryFile;
    private final ReplicaWatermark watermark;
    private final CommitTracker commitTracker;
    private final ReadConfirmer readConfirmer;
    private final Executor replicaExecutor;
    private final RecoveryRule rule;
    private final long startNanos = System.nanoTime();

    /** The nodes whose resets {@link #admitMessage} is requesting. */
    private final Set<String> pendingResetSources = ConcurrentHashMap.newKeySet();

    /** Trails the rule's stage until the adopted term is durable. */
    private volatile Stage stage = Stage.COLLECTING;

    /** Set once. The stage is then {@link Stage#COLLECTING} until the replica closes. */
    private volatile @Nullable String exclusionReason;

    private volatile long ledTerm;
    private volatile int committedMemberCount;

    private long nextWarningMillis = WARNING_INTERVAL_MILLIS;

    ReplicaRecovery(
            RaftNode node,
            ReplicationContext context,
            List<String> initialMembers,
            ReplicatedStateMachine stateMachine,
            ReplicaDirectory directory,
            ReplicaWatermark watermark,
            CommitTracker commitTracker,
            ReadConfirmer readConfirmer,
            Executor replicaExecutor)
            throws IOException {
        this.node = node;
        this.context = context;
        this.initialMembers = initialMembers;
        this.stateMachine = stateMachine;
        history = new MemberHistory(directory.getMembersFile());
        recoveryFile = new RecoveryFile(directory.getRecoveryFile());
        if (!recoveryFile.getResets().isEmpty()) {
            context.beforeReset().run();
        }
        this.watermark = watermark;
        this.commitTracker = commitTracker;
        this.readConfirmer = readConfirmer;
        this.replicaExecutor = replicaExecutor;
        localNodeId = context.transport().getLocalNodeId();
        rule = new RecoveryRule(localNodeId, initialMembers);
        if (Files.deleteIfExists(directory.getFormedFile()) && initialMembers.size() > 1) {
            // The library elects the only member of a group before any round.
            rule.markGroupFormed();
        }
    }

    /** The first evaluation adds the local log's members to those to ask, and admits the only member of a group. */
    void start() {
        RaftNode.RaftState state = node.readState();
        // The only member of a group has otherwise elected itself already.
        if ((state.members().size() > 1 || node.hasDeferredInitialElection())
                && watermark.isDiskRolledBack(state.term())) {
            writeOrHalt(recoveryFile::markWiped);
        }
        synchronized (rule) {
            rule.setPreviousIncarnations(watermark.verifyDisk(state.term(), state.lastLogPosition()));
        }
        advanceToResetTerm();
        evaluateRound(List.of(), false);

        replicaExecutor.execute(this::runRound);
    }

    Stage getStage() {
        return stage;
    }

    @Nullable
    String getExclusionReason() {
        return exclusionReason;
    }

    List<String> getMissingNodes() {
        return readRule(RecoveryRule::getMissingNodes);
    }

    boolean canSupportCandidate(LogPosition position) {
        List<HistoryReset> resets = recoveryFile.getResets();
        // Nodes that were declared lost may still be a quorum of the members in their own logs.
        if (!resets.isEmpty()
                && position.term() < resets.getLast().term()
                && !resets.getLast().survivors().contains(localNodeId)) {
            return false;
        }
        return stage != Stage.COLLECTING && readRule(current -> current.canSupportCandidate(position));
    }

    /** See {@link HistoryReset#skipsEntry}. */
    boolean skipsEntry(long term, long index) {
        for (HistoryReset reset : recoveryFile.getResets()) {
            if (reset.skipsEntry(term, index)) {
                return true;
            }
        }
        return false;
    }

    boolean hasSameResets(ReplicaReport report) {
        return report.resets().equals(recoveryFile.getResets());
    }

    /** Returns false if this replica is excluded, or if {@code message} follows an unknown reset, which it then requests. Does not block. */
    boolean admitMessage(String fromNodeId, Message message) {
        if (exclusionReason != null) {
            return false;
        }
        if (ResetEpochs.getEpoch(RaftRpc.getTerm(message)) <= ResetEpochs.getEpoch(getResetTerm())) {
            return true;
        }
        if (pendingResetSources.add(fromNodeId)) {
            collectReports(List.of(fromNodeId))
                    .thenAcceptAsync(this::adoptResets, replicaExecutor)
                    .whenComplete((_, _) -> pendingResetSources.remove(fromNodeId));
        }
        return false;
    }

    private long getResetTerm() {
        List<HistoryReset> resets = recoveryFile.getResets();
        return resets.isEmpty() ? 0 : resets.getLast().term();
    }

    /** A replica that skips the later entries of the earlier history must accept none. */
    private void advanceToResetTerm() {
        node.advanceTerm(getResetTerm());
    }

    void addNodeToAsk(String nodeId) {
        synchronized (rule) {
            rule.addNodeToAsk(nodeId);
        }
    }

    /** This replica has committed its first entry as the leader of {@code term}. */
    void recordLeadership(long term) {
        ledTerm = term;
        watermark.recordMemberCount(committedMemberCount);
        markCaughtUp();
    }

    void markCaughtUp() {
        LogPosition position = node.getLastLogPosition();
        synchronized (rule) {
            if (stage != Stage.CATCHING_UP) {
                return;
            }
            rule.markCaughtUp(position);
            if (rule.getStage() == Stage.RECOVERED) {
                stage = Stage.RECOVERED;
                LOG.info("groupId={} caught up {} ms after its start", node.getGroupId(), getElapsedMillis());
            }
        }
    }

    void recordMembers(List<String> members) {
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
            context.onFatalError()
                    .accept("groupId=" + node.getGroupId() + " cannot record its members or its recovery", e);
        }
    }

    ReplicaReport createReport() {
        // Both are read first, so that the commit index covers them.
        long reportedLedTerm = ledTerm;
        boolean tracksCommits = commitTracker.isTracking();
        RaftNode.RaftState state = node.readState();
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
                        || (stateMachine.hasLostHistory() && hasAppliedEarlierEntries()),
                recoveryFile.getResets(),
                watermark.getIncarnations(),
                commitTracker.getCommitIndex(),
                reportedLedTerm,
                tracksCommits);
    }

    /** A replica that was admitted with only empty logs has no entry from before its start to apply. */
    private boolean hasAppliedEarlierEntries() {
        return switch (stage) {
            case COLLECTING -> false;
            case CATCHING_UP -> readRule(RecoveryRule::getRequiredPosition).equals(LogPosition.EMPTY);
            case RECOVERED -> true;
        };
    }

    private void runRound() {
        if (stage == Stage.RECOVERED) {
            writeOrHalt(() -> recoveryFile.setRequiredPosition(null));
            return;
        }
        long elapsedMillis = getElapsedMillis();
        collectReports(readRule(RecoveryRule::getNodesToAsk))
                .thenAcceptAsync(
                        reports -> evaluateRound(
                                reports, elapsedMillis > context.options().getVoteLifetimeMillis()),
                        replicaExecutor)
                .whenComplete((_, error) -> {
                    if (error != null) {
                        LOG.warn("groupId={} cannot evaluate its members' reports", node.getGroupId(), error);
                    }
                    if (stage == Stage.CATCHING_UP) {
                        readConfirmer.confirmRead().thenRun(this::markCaughtUp);
                    }
                    long delayMillis =
                            Math.clamp(elapsedMillis / 20, MIN_ROUND_INTERVAL_MILLIS, MAX_ROUND_INTERVAL_MILLIS);
                    RaftTimers.SCHEDULER.schedule(
                            () -> replicaExecutor.execute(this::runRound), delayMillis, TimeUnit.MILLISECONDS);
                });
    }

    private CompletableFuture<List<ReplicaReport>> collectReports(List<String> nodeIds) {
        return RecoveryMessages.requestReports(
                context.transport(),
                nodeIds,
                new RecoveryMessages.ReportRequest(node.getGroupId(), watermark.getIncarnation()));
    }

    private void evaluateRound(List<ReplicaReport> reports, boolean earlierVotesExpired) {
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
            complete = rule.evaluateRound(local, reports, earlierVotesExpired);
        }
        if (readRule(RecoveryRule::isDiskCurrent)) {
            watermark.continueIncarnations();
        }
        if (stage == Stage.COLLECTING && complete) {
            startCatchingUp(local.wiped());
        } else if (stage == Stage.COLLECTING && getElapsedMillis() > nextWarningMillis) {
            nextWarningMillis += WARNING_INTERVAL_MILLIS;
            LOG.warn(selectWarningFormat(), node.getGroupId(), getMissingNodes());
        }
    }

    private String selectWarningFormat() {
        if (readRule(RecoveryRule::isQuorumWiped)) {
            return "groupId={} may have lost rulings with the disks of nodes {}. Restore a disk, or see `fairbuzz recover --help`";
        }
        return readRule(RecoveryRule::isGrowthPossible)
                ? "groupId={} lacks members since a recovery, and this disk may predate their replacement. Start nodes {} or their replacements. If none has joined, repeat `fairbuzz recover`"
                : "groupId={} cannot take part until nodes {} report. Start them, or see `fairbuzz recover --help`";
    }

    /** Returns false, and excludes this replica, if joining the history of {@code reports} could overwrite committed entries or merge two histories. Also returns false while {@code reports} offer two histories. */
    private boolean adoptResets(List<ReplicaReport> reports) {
        if (exclusionReason != null) {
            return false;
        }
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
        context.beforeReset().run();
        writeOrHalt(() -> recoveryFile.addResets(resets));
        advanceToResetTerm();
        // A leader commits without that lock. The next start replays the log without the skipped entries.
        if (commitTracker.getCommitIndex() > local.commitIndex()) {
            context.onFatalError()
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
        LOG.error("{}", message);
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
        stage = Stage.CATCHING_UP;
        // The preferred leader starts an election first. Pre-vote makes that harmless if there is a leader.
        if (initialMembers.indexOf(localNodeId) == 0) {
            node.expireLeader();
        }
    }

    /** Returns the reports of this replica and of the others that it can reach. Changes nothing. */
    CompletableFuture<List<ReplicaReport>> collectAllReports() {
        return CompletableFuture.supplyAsync(this::createReport, replicaExecutor)
                .thenCompose(local -> {
                    List<String> knownNodes = readRule(RecoveryRule::getNodesToAsk);
                    return collectReports(
                            Stream.of(knownNodes, local.members(), local.oldMembers(), local.pastMembers())
                                    .flatMap(List::stream)
                                    .distinct()
                                    .filter(nodeId -> !nodeId.equals(localNodeId))
                                    .toList());
                })
                .thenApplyAsync(
                        reports -> Stream.concat(reports.stream(), Stream.of(createReport()))
                                .toList(),
                        replicaExecutor);
    }

    CompletableFuture<Void> applyPlan(RecoveryOverride.GroupPlan group, List<String> lostNodes) {
        return CompletableFuture.runAsync(() -> applyPlan(group.plan(), group.reports(), lostNodes), replicaExecutor);
    }

    private void applyPlan(RecoveryPlan plan, List<ReplicaReport> reports, List<String> lostNodes) {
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
        LOG.warn("groupId={} is recovered by an operator: {}", node.getGroupId(), plan.description());
        synchronized (rule) {
            rule.declareLost(lostNodes);
        }
        evaluateRound(reports, false);
        if (stage == Stage.COLLECTING) {
            throw new ReplicationException(
                    "groupId=" + node.getGroupId() + " is still waiting for " + getMissingNodes());
        }
        Status status = plan.newMembers().isEmpty()
                ? Status.OK()
                : node.resetPeers(RaftNode.createConfiguration(plan.newMembers()));
        if (!status.isOk()) {
            throw new ReplicationException("groupId=" + node.getGroupId() + " cannot change its members: " + status);
        }
    }

    private <T> T readRule(Function<RecoveryRule, T> query) {
        synchronized (rule) {
            return query.apply(rule);
        }
    }

    private long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
