package io.fairbuzz.server.replication.raft;

import com.google.protobuf.Message;
import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.core.recovery.Stage;
import io.fairbuzz.server.replication.ReplicatedStateMachine;
import io.fairbuzz.server.replication.ReplicationException;
import io.fairbuzz.server.replication.recovery.RecoveryFile;
import io.fairbuzz.server.replication.recovery.RecoveryMessages;
import io.fairbuzz.server.replication.recovery.RecoveryOverride;
import io.fairbuzz.server.replication.recovery.ReplicaAdmission;
import io.fairbuzz.server.replication.recovery.ReplicaWatermark;
import io.fairbuzz.server.replication.recovery.ShutdownToken;
import io.fairbuzz.server.replication.storage.MemberHistory;
import io.fairbuzz.server.replication.storage.ReplicaDirectory;
import io.fairbuzz.server.replication.storage.StoredValue;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects rounds of reports for one {@link ReplicaAdmission} on the replica's thread, until the replica has caught up. Thread-safe. */
public final class ReplicaRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(ReplicaRecovery.class);
    private static final long MIN_ROUND_INTERVAL_MILLIS = 20;
    private static final long MAX_ROUND_INTERVAL_MILLIS = 250;
    private static final Duration MEMBERS_COMMIT_TIMEOUT = Duration.ofSeconds(20);
    private static final long WARNING_INTERVAL_MILLIS = 15_000;

    private final String groupId;
    private final ReplicationContext context;
    private final ReplicaWatermark watermark;
    private final ReplicaAdmission admission;
    private final ReadConfirmer readConfirmer;
    private final Executor replicaExecutor;
    private final long startNanos = System.nanoTime();

    /** The nodes whose resets {@link #admitMessage} is requesting. */
    private final Set<String> pendingResetSources = ConcurrentHashMap.newKeySet();

    private volatile List<String> witnesses = List.of();
    private long nextWarningMillis = WARNING_INTERVAL_MILLIS;

    public ReplicaRecovery(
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
        groupId = node.getGroupId();
        this.context = context;
        this.watermark = watermark;
        this.readConfirmer = readConfirmer;
        this.replicaExecutor = replicaExecutor;
        admission = new ReplicaAdmission(
                node,
                new ReplicaAdmission.Environment(
                        context.transport().getLocalNodeId(),
                        initialMembers,
                        context.options(),
                        Files.deleteIfExists(directory.getFormedFile()),
                        commitTracker::getCommitIndex,
                        stateMachine::hasLostHistory,
                        this::getElapsedMillis,
                        LOG,
                        context.onFatalError()),
                new MemberHistory(directory.getMembersFile()),
                new RecoveryFile(directory.getRecoveryFile()),
                new StoredValue.JsonFile<>(directory.getShutdownTokenFile(), ShutdownToken.class),
                watermark);
    }

    public ReplicaAdmission getAdmission() {
        return admission;
    }

    public String getGroupId() {
        return groupId;
    }

    public void start() throws IOException {
        admission.start();
        replicaExecutor.execute(this::runRound);
    }

    /** Returns false if this replica is excluded, or if {@code message} follows an unknown reset, which it then requests. Does not block. */
    boolean admitMessage(String fromNodeId, Message message) {
        if (admission.getExclusionReason() != null) {
            return false;
        }
        if (admission.knowsHistoryOf(RaftRpc.getTerm(message))) {
            return true;
        }
        if (pendingResetSources.add(fromNodeId)) {
            collectReports(List.of(fromNodeId))
                    .thenAcceptAsync(admission::adoptResets, replicaExecutor)
                    .whenComplete((_, _) -> pendingResetSources.remove(fromNodeId));
        }
        return false;
    }

    private void runRound() {
        if (admission.getStage() == Stage.RECOVERED) {
            admission.finishRounds();
            runPeriodicTasks();
            return;
        }
        long elapsedMillis = getElapsedMillis();
        collectReports(admission.getNodesToAsk())
                .thenAcceptAsync(
                        reports -> evaluateRound(
                                reports, elapsedMillis > context.options().getVoteLifetimeMillis()),
                        replicaExecutor)
                .whenComplete((_, error) -> {
                    if (error != null) {
                        LOG.warn("groupId={} cannot evaluate its members' reports", groupId, error);
                    }
                    if (admission.getStage() == Stage.CATCHING_UP) {
                        readConfirmer.confirmRead().thenRun(admission::markCaughtUp);
                    }
                    long delayMillis =
                            Math.clamp(elapsedMillis / 20, MIN_ROUND_INTERVAL_MILLIS, MAX_ROUND_INTERVAL_MILLIS);
                    createDelayedExecutor(delayMillis).execute(this::runRound);
                });
    }

    /** Repeats until the replica's thread ends. */
    private void runPeriodicTasks() {
        watermark.renewLease();
        collectReports(admission.getEvidence().listUninformedNodes()).thenAccept(admission.getEvidence()::markInformed);
        createDelayedExecutor(context.options().electionTimeoutMillis()).execute(this::runPeriodicTasks);
    }

    private Executor createDelayedExecutor(long delayMillis) {
        return task ->
                RaftTimers.SCHEDULER.schedule(() -> replicaExecutor.execute(task), delayMillis, TimeUnit.MILLISECONDS);
    }

    /** Completes with whether this replica's report has met {@code condition} within {@code timeout}. */
    public CompletableFuture<Boolean> waitForReport(Predicate<ReplicaReport> condition, Duration timeout) {
        CompletableFuture<Boolean> result =
                new CompletableFuture<Boolean>().completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS);
        pollReport(condition, result);
        return result;
    }

    private void pollReport(Predicate<ReplicaReport> condition, CompletableFuture<Boolean> result) {
        createDelayedExecutor(MIN_ROUND_INTERVAL_MILLIS).execute(() -> {
            if (condition.test(admission.createReport())) {
                result.complete(true);
            } else if (!result.isDone()) {
                pollReport(condition, result);
            }
        });
    }

    /** Selects the witnesses for {@link #storeShutdownToken}. A start that has spent its token may still need their reports for its own proof. */
    public CompletableFuture<Void> prepareShutdown() {
        return CompletableFuture.supplyAsync(admission::createReport, replicaExecutor)
                .thenCompose(local -> collectReports(local.members().stream()
                        .filter(nodeId -> !nodeId.equals(local.nodeId()))
                        .toList()))
                .thenAcceptAsync(
                        reports -> {
                            if (admission.getStage() == Stage.COLLECTING) {
                                admission.evaluateRound(reports, false);
                            }
                            witnesses = admission.getEvidence().selectWitnesses(reports);
                        },
                        replicaExecutor);
    }

    /** The Raft node and the replica's thread must have stopped. */
    public void storeShutdownToken() {
        admission.getEvidence().storeShutdownToken(witnesses);
    }

    private CompletableFuture<List<ReplicaReport>> collectReports(List<String> nodeIds) {
        return RecoveryMessages.requestReports(
                context.transport(), nodeIds, new RecoveryMessages.ReportRequest(groupId, watermark.getIncarnation()));
    }

    /** Returns the reports of this replica and of the others that it can reach, once an operator's statement may take effect. Changes nothing. */
    public CompletableFuture<List<ReplicaReport>> collectAllReports(List<String> lostNodes) {
        return CompletableFuture.supplyAsync(() -> admission.computeStatementDelayMillis(lostNodes), replicaExecutor)
                .thenCompose(delayMillis ->
                        CompletableFuture.supplyAsync(admission::createReport, createDelayedExecutor(delayMillis)))
                .thenCompose(local -> {
                    List<String> knownNodes = admission.getNodesToAsk();
                    return collectReports(
                            Stream.of(knownNodes, local.members(), local.oldMembers(), local.pastMembers())
                                    .flatMap(List::stream)
                                    .distinct()
                                    .filter(nodeId -> !nodeId.equals(local.nodeId()))
                                    .toList());
                })
                .thenApplyAsync(
                        reports -> Stream.concat(reports.stream(), Stream.of(admission.createReport()))
                                .toList(),
                        replicaExecutor);
    }

    /** New members are only in memory until a leader has logged them, so the result waits for that commit. */
    public CompletableFuture<Void> applyPlan(RecoveryOverride.GroupPlan group, List<String> lostNodes) {
        CompletableFuture<Void> applied = CompletableFuture.runAsync(
                () -> admission.applyPlan(group.plan(), group.reports(), lostNodes), replicaExecutor);
        if (!group.plan().newMembers().contains(context.transport().getLocalNodeId())) {
            return applied;
        }
        long maxTerm =
                group.reports().stream().mapToLong(ReplicaReport::term).max().orElseThrow();
        return applied.thenCompose(_ -> waitForReport(
                        report -> report.stage() == Stage.RECOVERED
                                && report.leader() != null
                                && report.lastLogPosition().term() > maxTerm,
                        MEMBERS_COMMIT_TIMEOUT))
                .thenAccept(committed -> {
                    if (!committed) {
                        throw new ReplicationException("groupId=" + groupId + " has not committed its new members yet");
                    }
                });
    }

    private void evaluateRound(List<ReplicaReport> reports, boolean earlierVotesExpired) {
        admission.evaluateRound(reports, earlierVotesExpired);
        if (admission.getStage() == Stage.COLLECTING
                && admission.getExclusionReason() == null
                && getElapsedMillis() > nextWarningMillis) {
            nextWarningMillis += WARNING_INTERVAL_MILLIS;
            LOG.warn(admission.selectWarningFormat(), groupId, admission.getMissingNodes());
        }
    }

    private long getElapsedMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
