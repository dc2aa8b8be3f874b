package io.fairbuzz.server.replication;

import com.alipay.sofa.jraft.Status;
import io.fairbuzz.core.recovery.HistoryReset;
import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.core.recovery.RecoveryPlan;
import io.fairbuzz.core.recovery.RecoveryRule;
import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.core.recovery.Stage;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
    private final MemberHistory history;
    private final RecoveryFile recoveryFile;
    private final ReplicaWatermark watermark;
    private final ReadConfirmer readConfirmer;
    private final Executor replicaExecutor;
    private final RecoveryRule rule;
    private final long startNanos = System.nanoTime();

    /** Trails the rule's stage until the adopted term is durable. */
    private volatile Stage stage = Stage.COLLECTING;

    /** Set once, while {@link Stage#COLLECTING}, which then never ends. */
    private volatile @Nullable String exclusionReason;

    private long nextWarningMillis = WARNING_INTERVAL_MILLIS;

    ReplicaRecovery(
            RaftNode node,
            ReplicationContext context,
            List<String> initialMembers,
            ReplicaDirectory directory,
            ReplicaWatermark watermark,
            ReadConfirmer readConfirmer,
            Executor replicaExecutor)
            throws IOException {
        this.node = node;
        this.context = context;
        this.initialMembers = initialMembers;
        history = new MemberHistory(directory.getMembersFile());
        recoveryFile = new RecoveryFile(directory.getRecoveryFile());
        this.watermark = watermark;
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
        synchronized (rule) {
            rule.setPreviousIncarnations(watermark.verifyDisk(state.term(), state.lastLogPosition()));
        }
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
        return stage != Stage.COLLECTING && readRule(current -> current.canSupportCandidate(position));
    }

    void addNodeToAsk(String nodeId) {
        synchronized (rule) {
            rule.addNodeToAsk(nodeId);
        }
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
                recoveryFile.isWiped(state.lastLogPosition()),
                recoveryFile.getResets(),
                watermark.getIncarnations());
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
        ReplicaReport local = createReport();
        if (exclusionReason != null || !adoptResets(local, reports)) {
            return;
        }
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
            LOG.warn(
                    readRule(RecoveryRule::isQuorumWiped)
                            ? "groupId={} may have lost rulings with the disks of nodes {}. Restore a disk, or see `fairbuzz recover --help`"
                            : "groupId={} cannot take part until nodes {} report. Start them, or see `fairbuzz recover --help`",
                    node.getGroupId(),
                    getMissingNodes());
        }
    }

    /** Returns false if joining the history of {@code reports} could overwrite committed entries. */
    private boolean adoptResets(ReplicaReport local, List<ReplicaReport> reports) {
        for (ReplicaReport report : reports) {
            if (local.hasEntriesDiscardedBy(report)) {
                String message = "groupId=" + node.getGroupId() + " was recovered on node " + report.nodeId()
                        + " without this replica, which may hold the only copy of some rulings. Keep this data directory,"
                        + " and start the node with an empty one";
                if (stage == Stage.COLLECTING) {
                    LOG.error("{}", message);
                    exclusionReason = message;
                    return false;
                }
                // The replica already accepts entries.
                context.onFatalError()
                        .accept(
                                message,
                                new ReplicationException("lastLogPosition=" + local.lastLogPosition()
                                        + " is outside resets=" + report.resets()));
                return false;
            }
        }
        reports.forEach(report -> writeOrHalt(() -> recoveryFile.addResets(report.resets())));
        return true;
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
        if (reset != null) {
            if (node.getLastLogPosition().compareTo(reset.basePosition()) > 0
                    && node.getLastLogPosition().term() < reset.term()) {
                throw new ReplicationException(
                        "the log of groupId=" + node.getGroupId() + " has grown since its report");
            }
            reports.forEach(report -> writeOrHalt(() -> recoveryFile.addResets(report.resets())));
            writeOrHalt(() -> recoveryFile.addResets(List.of(reset)));
        }
        if (!plan.survivors().contains(localNodeId)) {
            return;
        }
        LOG.warn("groupId={} is recovered by an operator: {}", node.getGroupId(), plan.description());
        if (reset != null) {
            node.advanceTerm(reset.term());
        }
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
