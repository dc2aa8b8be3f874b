package io.fairbuzz.server.replication.replica;

import com.alipay.sofa.jraft.Status;
import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.core.recovery.Stage;
import io.fairbuzz.server.replication.raft.RaftNode;
import io.fairbuzz.server.replication.raft.RaftNodeOptions;
import io.fairbuzz.server.replication.raft.RaftTimers;
import io.fairbuzz.server.replication.raft.ReplicationContext;
import io.fairbuzz.server.replication.raft.StatusFuture;
import io.fairbuzz.server.replication.recovery.RaftControl;
import io.fairbuzz.server.replication.recovery.RecoveryMessages;
import io.fairbuzz.server.replication.recovery.ReplicaAdmission;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Changes a group's members and transfers its leadership, one operation at a time, on the replica's thread. */
final class GroupAdministrator {
    private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(10);
    private static final long READINESS_POLL_MILLIS = 50;
    private static final long TRANSFER_POLL_MILLIS = 10;
    private static final byte[] EMPTY_ENTRY = {};

    private final RaftNode node;
    private final ReplicationContext context;
    private final StateMachineDriver driver;
    private final ReplicaAdmission admission;
    private final Executor replicaExecutor;
    private @Nullable StatusFuture currentOperation;

    GroupAdministrator(
            RaftNode node,
            ReplicationContext context,
            StateMachineDriver driver,
            ReplicaAdmission admission,
            Executor replicaExecutor) {
        this.node = node;
        this.context = context;
        this.driver = driver;
        this.admission = admission;
        this.replicaExecutor = replicaExecutor;
    }

    CompletableFuture<Void> changeMembers(List<String> members) {
        return startOperation("change its members to " + members, (operation, leadership) -> {
            List<String> currentMembers = node.readState().members();
            CompletableFuture<?>[] addedMembersReady = members.stream()
                    .filter(nodeId -> !currentMembers.contains(nodeId))
                    .map(nodeId -> waitForReport(
                            nodeId, report -> report.stage() != Stage.COLLECTING && admission.hasSameResets(report)))
                    .toArray(CompletableFuture[]::new);
            CompletableFuture<Void> ready = CompletableFuture.allOf(addedMembersReady);
            if (2 * addedMembersReady.length > members.size()) {
                ready = ready.thenComposeAsync(_ -> appendCatchUpMargin(leadership), replicaExecutor);
            }
            continueAfter(ready, operation, () -> {
                node.changePeers(RaftNode.createConfiguration(members), operation);
                // SOFAJRaft 1.4.1 can miss that a member has caught up unless more entries follow (its issue 1282).
                repeatUntilDone(
                        operation,
                        context.options().getHeartbeatIntervalMillis(),
                        () -> leadership.appendEntry(EMPTY_ENTRY));
            });
        });
    }

    /**
     * Keeps added replicas from becoming members before they hold the log of their admission. Until then they count as wiped, and a wiped
     * quorum needs {@code recover} after a crash of all nodes.
     */
    private CompletableFuture<Void> appendCatchUpMargin(Leadership leadership) {
        long minIndex = node.getLastLogPosition().index() + RaftNodeOptions.CATCH_UP_MARGIN;
        for (int count = 0; count < RaftNodeOptions.CATCH_UP_MARGIN; count++) {
            leadership.appendEntry(EMPTY_ENTRY);
        }
        return waitForReport(
                context.transport().getLocalNodeId(),
                report -> report.lastLogPosition().index() >= minIndex);
    }

    CompletableFuture<Void> transferLeadership(String nodeId) {
        return startOperation("transfer its leadership to " + nodeId, (operation, leadership) -> {
            RaftControl.RaftState state = node.readState();
            if (nodeId.equals(state.leader())) {
                operation.complete(null);
            } else if (!state.members().contains(nodeId)) {
                operation.fail("it is not among members=" + state.members());
            } else {
                // A transfer to a node that is down or behind would stop the group for an election timeout.
                CompletableFuture<Void> targetReady = waitForReport(
                        nodeId,
                        report -> report.stage() == Stage.RECOVERED
                                && report.lastLogPosition().compareTo(state.lastLogPosition()) >= 0);
                continueAfter(targetReady, operation, () -> handOver(leadership, nodeId, operation));
            }
        });
    }

    private void handOver(Leadership leadership, String nodeId, StatusFuture operation) {
        leadership.refuseFurtherEntries();
        operation.failAfter(Duration.ofMillis(context.options().getStepDownTimeoutMillis()));
        operation.whenComplete((_, error) -> {
            if (error != null) {
                leadership.stepDown(error.toString());
            }
        });
        Status status = node.transferLeadershipTo(RaftNode.createPeerId(nodeId));
        if (!status.isOk()) {
            operation.run(status);
        }
        repeatUntilDone(operation, TRANSFER_POLL_MILLIS, () -> {
            if (nodeId.equals(driver.getLeader())) {
                operation.complete(null);
            }
        });
    }

    synchronized void close() {
        if (currentOperation != null) {
            currentOperation.fail("the replica is closed");
        }
    }

    private synchronized StatusFuture startOperation(
            String description, BiConsumer<StatusFuture, Leadership> firstStep) {
        StatusFuture operation = new StatusFuture(node.getGroupId(), description);
        Leadership leadership = driver.getLeadership();
        if (leadership == null) {
            operation.fail("this node is not its leader");
        } else if (currentOperation != null && !currentOperation.isDone()) {
            operation.fail("another membership change or transfer is under way");
        } else {
            currentOperation = operation;
            continueAfter(CompletableFuture.allOf(), operation, () -> firstStep.accept(operation, leadership));
        }
        return operation;
    }

    private void continueAfter(CompletableFuture<Void> condition, StatusFuture operation, Runnable nextStep) {
        condition.thenRunAsync(nextStep, replicaExecutor).whenComplete((_, error) -> {
            if (error != null) {
                operation.fail(String.valueOf(error.getMessage()));
            }
        });
    }

    private CompletableFuture<Void> waitForReport(String nodeId, Predicate<ReplicaReport> isReady) {
        StatusFuture ready = new StatusFuture(node.getGroupId(), "find a ready replica on nodeId=" + nodeId);
        ready.failAfter(READINESS_TIMEOUT);
        Runnable poll = () -> RecoveryMessages.requestReport(context.transport(), nodeId, node.getGroupId())
                .thenAccept(report -> {
                    if (isReady.test(report)) {
                        ready.complete(null);
                    }
                });
        poll.run();
        repeatUntilDone(ready, READINESS_POLL_MILLIS, poll);
        return ready;
    }

    private void repeatUntilDone(StatusFuture future, long intervalMillis, Runnable action) {
        Runnable iteration = () -> {
            if (!future.isDone()) {
                action.run();
                repeatUntilDone(future, intervalMillis, action);
            }
        };
        RaftTimers.SCHEDULER.schedule(() -> replicaExecutor.execute(iteration), intervalMillis, TimeUnit.MILLISECONDS);
    }
}
