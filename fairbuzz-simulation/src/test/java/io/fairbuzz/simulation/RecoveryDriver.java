package io.fairbuzz.simulation;

import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.core.recovery.RecoveryRule;
import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.core.recovery.Stage;
import java.util.ArrayList;
import java.util.List;

/** Runs the production {@link RecoveryRule} as the server does: rounds of reports until the replica has caught up. */
final class RecoveryDriver {
    private static final long REPORT_TIMEOUT_MICROS = 2_000_000;

    private final RaftReplica raft;
    private final Simulator simulator;
    private final List<String> memberIds;
    private final RecoveryRule rule;
    private final long startedAt;
    private long roundStartedAt;
    private long nextRoundAt;
    private int expectedReportCount;

    /** Null between rounds. */
    private List<ReplicaReport> reports;

    RecoveryDriver(RaftReplica raft, List<String> memberIds) {
        this.raft = raft;
        this.memberIds = memberIds;
        simulator = raft.simulator;
        rule = new RecoveryRule(raft.nodeId, memberIds);
        startedAt = simulator.getTime();
    }

    boolean isCollecting() {
        return rule.getStage() == Stage.COLLECTING;
    }

    boolean isRecovering() {
        return rule.getStage() != Stage.RECOVERED;
    }

    boolean canSupportCandidate(LogPosition position) {
        return rule.canSupportCandidate(position);
    }

    void markCaughtUp() {
        rule.markCaughtUp();
    }

    void runTimers() {
        long now = simulator.getTime();
        if (!isRecovering()) {
            if (raft.disk.rolledBack
                    && raft.getLeaderId() != null
                    && raft.disk.getLastPosition().term() == raft.disk.term) {
                raft.syncLog(() -> raft.disk.rolledBack = false);
            }
        } else if (reports == null && now >= nextRoundAt) {
            startRound();
        } else if (reports != null
                && (reports.size() >= expectedReportCount || now - roundStartedAt > REPORT_TIMEOUT_MICROS)) {
            finishRound();
        }
    }

    private void startRound() {
        roundStartedAt = simulator.getTime();
        reports = new ArrayList<>();
        expectedReportCount = 0;
        for (String nodeId : rule.getNodesToAsk()) {
            Node node = raft.driver.process.cluster.getNode(nodeId);
            // A machine without a process refuses the connection, so the round does not wait for it.
            if (node.isRunning() || node.poweredOffUntil > roundStartedAt) {
                expectedReportCount++;
                raft.<ReplicaReport>callPeer(
                        nodeId, (peer, respond) -> respond.accept(peer.recovery.createReport()), reports::add);
            }
        }
    }

    private void finishRound() {
        boolean wasCollecting = isCollecting();
        long elapsedMicros = roundStartedAt - startedAt;
        if (rule.evaluateRound(createReport(), reports, elapsedMicros > RaftReplica.RPC_TIMEOUT_MICROS)
                && wasCollecting) {
            simulator.traceEvent(() -> raft.driver + " adopts term " + rule.getAdoptedTerm() + " from " + reports);
            raft.becomeFollower(rule.getAdoptedTerm());
            raft.disk.votedFor = raft.nodeId;
        }
        if (!isCollecting()) {
            raft.confirmRead(this::markCaughtUp);
        }
        reports = null;
        nextRoundAt = simulator.getTime() + Math.clamp(elapsedMicros / 20, 20_000, 250_000);
    }

    private ReplicaReport createReport() {
        return new ReplicaReport(
                raft.nodeId,
                raft.disk.term,
                raft.disk.getLastPosition(),
                raft.disk.getLastIndex() == 0 ? List.of() : memberIds,
                List.of(),
                List.of(),
                isRecovering() ? memberIds : List.of(),
                raft.getLeaderId(),
                rule.getStage());
    }
}
