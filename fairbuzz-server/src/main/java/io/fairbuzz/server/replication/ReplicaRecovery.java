package io.fairbuzz.server.replication;

import com.alipay.sofa.jraft.Status;
import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.core.recovery.RecoveryRule;
import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.core.recovery.Stage;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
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
    private final ReadConfirmer readConfirmer;
    private final Executor replicaExecutor;
    private final RecoveryRule rule;
    private final long startNanos = System.nanoTime();

    /** Trails the rule's stage until the adopted term is durable. */
    private volatile Stage stage = Stage.COLLECTING;

    private long nextWarningMillis = WARNING_INTERVAL_MILLIS;

    ReplicaRecovery(
            RaftNode node,
            ReplicationContext context,
            List<String> initialMembers,
            MemberHistory history,
            ReadConfirmer readConfirmer,
            Executor replicaExecutor) {
        this.node = node;
        this.context = context;
        this.initialMembers = initialMembers;
        this.history = history;
        this.readConfirmer = readConfirmer;
        this.replicaExecutor = replicaExecutor;
        localNodeId = context.transport().getLocalNodeId();
        rule = new RecoveryRule(localNodeId, initialMembers);
    }

    /** The first evaluation adds the local log's members to those to ask, and admits the only member of a group. */
    void start() {
        evaluateRound(List.of(), false);

        replicaExecutor.execute(this::runRound);
    }

    Stage getStage() {
        return stage;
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
        synchronized (rule) {
            if (stage == Stage.CATCHING_UP) {
                rule.markCaughtUp();
                stage = Stage.RECOVERED;
                LOG.info("groupId={} caught up {} ms after its start", node.getGroupId(), getElapsedMillis());
            }
        }
    }

    void recordMembers(List<String> members) {
        try {
            history.addMembers(members);
        } catch (IOException e) {
            context.onFatalError().accept("groupId=" + node.getGroupId() + " cannot record its members", e);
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
                stage);
    }

    private void runRound() {
        if (stage == Stage.RECOVERED) {
            return;
        }
        long elapsedMillis = getElapsedMillis();
        collectReports()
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

    private CompletableFuture<List<ReplicaReport>> collectReports() {
        List<CompletableFuture<ReplicaReport>> requests = readRule(RecoveryRule::getNodesToAsk).stream()
                .map(nodeId -> RecoveryMessages.requestReport(context.transport(), nodeId, node.getGroupId()))
                .toList();
        return CompletableFuture.allOf(requests.toArray(CompletableFuture[]::new))
                .handle((_, _) -> requests.stream()
                        .filter(request -> !request.isCompletedExceptionally())
                        .map(CompletableFuture::join)
                        .toList());
    }

    private boolean evaluateRound(List<ReplicaReport> reports, boolean earlierVotesExpired) {
        ReplicaReport local = createReport();
        boolean complete;
        synchronized (rule) {
            complete = rule.evaluateRound(local, reports, earlierVotesExpired);
        }
        if (stage == Stage.COLLECTING && complete) {
            startCatchingUp();
        } else if (stage == Stage.COLLECTING && getElapsedMillis() > nextWarningMillis) {
            nextWarningMillis += WARNING_INTERVAL_MILLIS;
            LOG.warn(
                    "groupId={} cannot take part until nodes {} report. Start them, or see `fairbuzz recover --help`",
                    node.getGroupId(),
                    getMissingNodes());
        }
        return complete;
    }

    private void startCatchingUp() {
        recordMembers(readRule(RecoveryRule::getMembers));
        node.adoptTermWithSpentVote(readRule(RecoveryRule::getAdoptedTerm));
        stage = Stage.CATCHING_UP;
        // The preferred leader starts an election first. Pre-vote makes that harmless if there is a leader.
        if (initialMembers.indexOf(localNodeId) == 0) {
            node.expireLeader();
        }
    }

    /** Applies an operator's override, and describes its effect on this replica. */
    CompletableFuture<RecoveryOverride.Outcome> declareLost(List<String> lostNodes) {
        // The first round discovers the current members, so that the second one asks all of them.
        return collectReports()
                .thenAcceptAsync(reports -> evaluateRound(reports, false), replicaExecutor)
                .thenCompose(_ -> collectReports())
                .thenApplyAsync(reports -> applyOverride(lostNodes, reports), replicaExecutor);
    }

    private RecoveryOverride.Outcome applyOverride(List<String> lostNodes, List<ReplicaReport> reports) {
        for (ReplicaReport report : reports) {
            if (lostNodes.contains(report.nodeId())) {
                return createOutcome(false, "unchanged, because node " + report.nodeId() + " is running");
            }
        }
        if (stage != Stage.COLLECTING && node.getLeaderId() != null) {
            return createOutcome(true, "unchanged, because it has a leader");
        }
        synchronized (rule) {
            rule.declareLost(lostNodes);
        }
        if (!evaluateRound(reports, false)) {
            return createOutcome(false, "still waiting for members that are neither running nor declared lost");
        }
        RaftNode.RaftState state = node.readState();
        List<String> members = readRule(RecoveryRule::getMembers);
        List<String> survivors =
                members.stream().filter(nodeId -> !lostNodes.contains(nodeId)).toList();
        if (!survivors.contains(localNodeId)
                || (hasQuorumWithout(members, lostNodes) && hasQuorumWithout(state.oldMembers(), lostNodes))) {
            return createOutcome(true, "continues without waiting for " + lostNodes);
        }
        LOG.warn("groupId={} is reduced to members={} by an operator", node.getGroupId(), survivors);
        Status status = node.resetPeers(RaftNode.createConfiguration(survivors));
        return createOutcome(
                status.isOk(),
                status.isOk() ? "had lost its quorum; its members are now " + survivors : status.toString());
    }

    private RecoveryOverride.Outcome createOutcome(boolean succeeded, String description) {
        return new RecoveryOverride.Outcome(node.getGroupId(), succeeded, description);
    }

    private static boolean hasQuorumWithout(List<String> members, List<String> lostNodes) {
        return members.isEmpty()
                || 2 * members.stream().filter(lostNodes::contains).count() < members.size();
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
