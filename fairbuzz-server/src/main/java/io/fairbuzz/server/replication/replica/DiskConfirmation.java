package io.fairbuzz.server.replication.replica;

import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.core.recovery.Stage;
import io.fairbuzz.server.replication.raft.ReplicaRecovery;
import io.fairbuzz.server.replication.recovery.RecoveryMessages;
import io.fairbuzz.server.replication.recovery.ReplicaAdmission;
import io.fairbuzz.server.transport.MessageType;
import io.fairbuzz.server.transport.NodeTransport;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator's statement that a node's disk holds everything that the node has ever stored. Its waiting replicas then need only a
 * quorum, as in plain Raft. The statement changes no log and no membership, and lasts until the node stops.
 */
public final class DiskConfirmation {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration START_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration START_POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    /** How release 0.4.0 rejects an operator's request of a type that it does not know. */
    private static final String UNKNOWN_COMMAND_MESSAGE = "the two nodes have not joined the same cluster yet";

    /** One line of the command's output. */
    public record Outcome(boolean succeeded, String description) {}

    record Request(List<String> stoppedNodes) {}

    private DiskConfirmation() {}

    /**
     * Sends the statement to all {@code peers} at once, because their replicas may need each other for a quorum. Blocks.
     *
     * @param stoppedNodes nodes whose processes have ended according to the operator
     */
    public static List<Outcome> confirmDisks(
            NodeTransport transport, List<InetSocketAddress> peers, List<String> stoppedNodes) {
        List<CompletableFuture<Stream<Outcome>>> replies = peers.stream()
                .map(peer -> transport
                        .requestAddress(
                                peer,
                                MessageType.RAFT_DISK_CONFIRMATION,
                                RecoveryMessages.encode(new Request(stoppedNodes)),
                                TIMEOUT)
                        .handle((payload, error) -> error == null
                                ? Stream.of(RecoveryMessages.decode(payload, Outcome[].class))
                                : Stream.of(new Outcome(
                                        false,
                                        peer.getHostString() + ":" + peer.getPort() + ": " + describeError(error)))))
                .toList();
        return replies.stream().flatMap(CompletableFuture::join).toList();
    }

    private static String describeError(Throwable error) {
        return UNKNOWN_COMMAND_MESSAGE.equals(error.getMessage())
                ? "unchanged, because it runs release 0.4.0, which lacks confirm-disk. Upgrade that node"
                : String.valueOf(error.getMessage());
    }

    /**
     * Runs on the node. One with a new address starts its shards only once the control group has registered it, which can need the statement
     * first. Blocks.
     *
     * @param unstartedGroups lists the groups whose replicas the map assigns to this node, and that do not run yet
     */
    static List<Outcome> confirmLocalDisk(
            String nodeId,
            Supplier<List<ReplicaRecovery>> replicas,
            Supplier<List<String>> unstartedGroups,
            Request request) {
        boolean complete = unstartedGroups.get().isEmpty();
        List<Outcome> outcomes = new ArrayList<>(confirmReplicas(nodeId, replicas.get(), request));
        if (!complete && outcomes.stream().allMatch(Outcome::succeeded)) {
            long deadlineNanos = System.nanoTime() + START_TIMEOUT.toNanos();
            List<String> groupIds = unstartedGroups.get();
            while (!groupIds.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
                LockSupport.parkNanos(START_POLL_INTERVAL.toNanos());
                groupIds = unstartedGroups.get();
            }
            outcomes.addAll(
                    groupIds.isEmpty()
                            ? confirmReplicas(nodeId, replicas.get(), request)
                            : List.of(
                                    new Outcome(
                                            false,
                                            nodeId + ": has not started its replicas of " + groupIds
                                                    + ". Repeat the command once the control group has registered its address")));
        }
        return outcomes.isEmpty()
                ? List.of(new Outcome(true, nodeId + ": unchanged, because none of its replicas is waiting"))
                : outcomes;
    }

    /** Evidence against one replica refuses all of them, because they share the disk. */
    private static List<Outcome> confirmReplicas(String nodeId, Collection<ReplicaRecovery> replicas, Request request) {
        List<ReplicaRecovery> waitingReplicas = replicas.stream()
                .filter(replica -> replica.getAdmission().getStage() != Stage.RECOVERED
                        && replica.getAdmission().isMember())
                .sorted(Comparator.comparing(ReplicaRecovery::getGroupId))
                .toList();
        String refusal = joinAll(waitingReplicas.stream()
                        .map(replica -> replica.collectAllReports(List.of())
                                .thenApply(reports -> findRefusal(replica.getAdmission(), reports, request))))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        if (refusal != null) {
            return List.of(new Outcome(false, nodeId + ": unchanged, because " + refusal));
        }
        return joinAll(waitingReplicas.stream()
                        .map(replica -> confirmReplica(replica.getGroupId() + " on " + nodeId, replica)))
                .toList();
    }

    private static @Nullable String findRefusal(
            ReplicaAdmission admission, List<ReplicaReport> reports, Request request) {
        if (admission.getStage() != Stage.COLLECTING || admission.getExclusionReason() != null) {
            return admission.getExclusionReason();
        }
        String evidence = admission.getEvidence().findOldDiskEvidence(admission.createReport(), reports);
        if (evidence != null) {
            return "its disk is old: " + evidence
                    + ". Start the missing nodes, or run `fairbuzz recover` with --disks-may-be-old if they are lost";
        }
        List<String> witnesses = admission.getEvidence().listAbsentWitnesses(reports, request.stoppedNodes());
        return witnesses.isEmpty()
                ? null
                : "the witnesses " + witnesses
                        + " of its last stop do not respond, and could later accept a copy of this disk."
                        + " Reconnect them, or end their processes and add --stopped " + String.join(",", witnesses);
    }

    private static CompletableFuture<Outcome> confirmReplica(String name, ReplicaRecovery replica) {
        if (!replica.getAdmission().declareDiskCurrent()) {
            return CompletableFuture.completedFuture(
                    new Outcome(false, name + ": unchanged, because its log is empty"));
        }
        return replica.waitForReport(report -> report.stage() == Stage.RECOVERED, CATCH_UP_TIMEOUT)
                .thenApply(
                        caughtUp -> new Outcome(
                                caughtUp,
                                name
                                        + (caughtUp
                                                ? ": confirmed, and has caught up"
                                                : ": confirmed, but has not caught up yet. It needs a majority of running replicas whose disks are proven or confirmed")));
    }

    /** Starts all of {@code futures} before it waits for the first. */
    private static <T> Stream<T> joinAll(Stream<CompletableFuture<T>> futures) {
        return futures.toList().stream().map(CompletableFuture::join);
    }
}
