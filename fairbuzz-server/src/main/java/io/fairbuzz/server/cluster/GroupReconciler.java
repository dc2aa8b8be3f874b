package io.fairbuzz.server.cluster;

import io.fairbuzz.core.timing.Timeouts;
import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.replication.ReplicatedLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings the Raft membership and the leadership of each group that this node leads in line with the map, one operation
 * at a time for each group. One thread calls {@link #reconcileGroups}.
 */
final class GroupReconciler {
    private static final Logger LOGGER = LoggerFactory.getLogger(GroupReconciler.class);
    private static final long RETRY_DELAY_MILLIS = 2000;
    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    private final String localNodeId;
    private final NodeServices services;
    private final SuccessorSelector selector;
    private final Map<Integer, CompletableFuture<Void>> operations = new HashMap<>();
    private final Map<Integer, HandoverDelay> handoverDelays = new HashMap<>();
    private final Map<Integer, Long> completedMoveVersions = new ConcurrentHashMap<>();

    GroupReconciler(String localNodeId, NodeServices services, ControlClient client) {
        this.localNodeId = localNodeId;
        this.services = services;
        this.selector = new SuccessorSelector(client::probeNode, services::measureLoad);
    }

    /** Thread-safe. */
    long getCompletedMoveVersion(int shard) {
        return completedMoveVersions.getOrDefault(shard, 0L);
    }

    /**
     * Starts the next operation of each group that has none in progress.
     *
     * @param mapIsCurrent whether the control leader has just confirmed {@code map}. Membership follows only such a
     *     map, because an older one would undo a move.
     * @param leaving whether this node is draining or shutting down
     */
    void reconcileGroups(ClusterMap map, Map<Integer, ReplicatedLog> logs, boolean mapIsCurrent, boolean leaving) {
        operations.values().removeIf(CompletableFuture::isDone);
        handoverDelays.keySet().retainAll(logs.keySet());
        completedMoveVersions.keySet().retainAll(logs.keySet());
        selector.retainShards(logs.keySet());
        logs.forEach((shard, log) -> {
            Assignment assignment = map.findAssignment(shard);
            if (assignment == null || !localNodeId.equals(log.getLeader())) {
                handoverDelays.remove(shard);
            } else if (!operations.containsKey(shard)) {
                CompletableFuture<Void> operation = startOperation(map, assignment, log, mapIsCurrent, leaving);
                operations.put(shard, operation.exceptionallyCompose(failure -> delayRetry(shard, failure)));
            }
        });
    }

    private CompletableFuture<Void> startOperation(
            ClusterMap map, Assignment assignment, ReplicatedLog log, boolean mapIsCurrent, boolean leaving) {
        List<String> members = log.getStatus().members();
        List<String> target = assignment.getTarget();
        boolean removed = !target.contains(localNodeId);
        List<String> successors = (leaving || removed ? target : target.subList(0, 1))
                .stream()
                        .filter(nodeId -> !nodeId.equals(localNodeId) && members.contains(nodeId))
                        .filter(nodeId -> removed ? map.isLive(nodeId) : map.isAvailable(nodeId))
                        .toList();
        Assignment.Move move = assignment.move();
        // After `recover`, the target may list lost nodes that are no longer members and cannot be added again.
        List<String> reachableTarget = target.stream()
                .filter(nodeId -> members.contains(nodeId) || map.isLive(nodeId))
                .toList();
        if (reachableTarget.size() < target.size()
                && reachableTarget.size() > members.size()
                && reachableTarget.containsAll(members)
                && mapIsCurrent) {
            return log.changeMembers(reachableTarget);
        }
        boolean changeIsDue = !Set.copyOf(members).equals(Set.copyOf(target))
                || (move != null && move.version() != getCompletedMoveVersion(assignment.shard()));
        // A leader that removed itself would leave the group without one until an election, so it hands over first.
        if (changeIsDue && mapIsCurrent && (!removed || successors.isEmpty())) {
            return changeMembers(assignment, log);
        }
        if (successors.isEmpty()) {
            handoverDelays.remove(assignment.shard());
            return DONE;
        }
        int shard = assignment.shard();
        HandoverDelay delay = handoverDelays.computeIfAbsent(shard, _ -> new HandoverDelay());
        BooleanSupplier allowed = () -> delay.checkHandover(
                shard == Assignment.CONTROL_GROUP ? Timeouts.NEVER : services.getOldestRoundStartMicros(shard),
                leaving,
                TimeUnit.NANOSECONDS.toMicros(System.nanoTime()));
        return transferLeadership(shard, log, successors, leaving || removed, allowed);
    }

    private CompletableFuture<Void> changeMembers(Assignment assignment, ReplicatedLog log) {
        int shard = assignment.shard();
        Assignment.Move move = assignment.move();
        return log.changeMembers(assignment.getTarget()).thenRun(() -> {
            LOGGER.info("Changed the members of {} to {}", Assignment.describeGroup(shard), assignment.getTarget());
            completedMoveVersions.put(shard, move == null ? 0 : move.version());
        });
    }

    private CompletableFuture<Void> transferLeadership(
            int shard, ReplicatedLog log, List<String> successors, boolean required, BooleanSupplier allowed) {
        if (!allowed.getAsBoolean()) {
            return DONE;
        }
        return selector.selectSuccessor(shard, successors, required, System.nanoTime())
                .thenCompose(successor -> {
                    if (successor.isEmpty() || !allowed.getAsBoolean()) {
                        return DONE;
                    }
                    LOGGER.info("Handing the leadership of {} to {}", Assignment.describeGroup(shard), successor.get());
                    return log.transferLeadership(successor.get())
                            .whenComplete(
                                    (_, failure) -> selector.recordHandover(shard, failure == null, System.nanoTime()));
                });
    }

    private static CompletableFuture<Void> delayRetry(int shard, Throwable failure) {
        LOGGER.warn(
                "An operation on {} failed and will be retried: {}",
                Assignment.describeGroup(shard),
                failure.getMessage());
        return new CompletableFuture<Void>().completeOnTimeout(null, RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
}
