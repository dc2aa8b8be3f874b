package io.fairbuzz.server.replication.recovery;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.recovery.RecoveryPlan;
import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.server.replication.NodeInventory;
import io.fairbuzz.server.transport.MessageType;
import io.fairbuzz.server.transport.NodeTransport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An operator's statement that nodes will never return with their data. Replicas stop waiting for them, which loses
 * any entry that only those nodes or wiped disks held.
 *
 * @param groupId the only group to recover, or null for every group on the peers
 * @param disksMayBeOld see {@link RecoveryPlan#createPlan}
 */
public record RecoveryOverride(
        List<String> lostNodes, @Nullable String groupId, boolean disksMayBeOld) {
    /**
     * The command of release 0.4.0 states no version, and its plans can apply entries that were never committed. Those of version 5 discard
     * entries of disks that only lack a proof.
     */
    public static final int VERSION = 6;

    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(20);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final String INTERRUPTION_EFFECT =
            "The recovery was interrupted after it had begun. Repeat the command";

    /** The effect on one group. */
    public record Outcome(String groupId, boolean succeeded, String description) {}

    /**
     * Asks for a {@link NodeReport}, or with {@code plans} applies them.
     *
     * @param override null from the command of a release before 0.4.0
     * @param incarnation that of the node's report, because the plans are invalid after a restart
     */
    public record Request(
            @Nullable RecoveryOverride override,
            @Nullable Map<String, GroupPlan> plans,
            long incarnation,
            int version) {}

    public record NodeReport(
            String nodeId,
            long incarnation,
            Map<String, List<ReplicaReport>> reportsByGroup,
            NodeInventory inventory) {}

    public record GroupPlan(RecoveryPlan plan, List<ReplicaReport> reports) {}

    /**
     * Plans each group from the reports of all {@code peers}, and changes nothing unless every plan is feasible. Blocks.
     *
     * @throws IOException if a peer fails; the message says whether anything has changed
     */
    public List<Outcome> recoverGroups(NodeTransport transport, List<InetSocketAddress> peers) throws IOException {
        List<NodeReport> nodes =
                requestReports(transport, peers, "Nothing was changed. Every peer must run release 0.4.0 or later");
        Map<String, List<String>> mappedReplicas = nodes.stream()
                .map(NodeReport::inventory)
                .max(Comparator.comparingLong(NodeInventory::mapVersion))
                .orElseThrow()
                .replicasByGroup();
        Map<String, GroupPlan> plans = planGroups(nodes, mappedReplicas);
        if (plans.isEmpty()) {
            throw new IOException("no peer has a replica" + (groupId == null ? "" : " of groupId=" + groupId));
        }
        boolean feasible =
                plans.values().stream().allMatch(group -> group.plan().feasible());
        if (feasible) {
            sendRequests(
                    transport,
                    peers,
                    index -> new Request(this, plans, nodes.get(index).incarnation(), VERSION),
                    INTERRUPTION_EFFECT);
        }
        Set<String> leaderlessGroups = feasible ? awaitLeaders(transport, peers, plans) : Set.of();
        List<Outcome> outcomes = new ArrayList<>();
        plans.forEach((id, group) -> {
            String description = feasible || !group.plan().feasible()
                    ? group.plan().description()
                    : "unchanged, because another group cannot be recovered; see --group";
            outcomes.add(
                    leaderlessGroups.contains(id)
                            ? new Outcome(
                                    id,
                                    false,
                                    description
                                            + ". But it has elected no leader. Check that the survivors reach each other, and repeat the command")
                            : new Outcome(id, feasible, description));
        });
        new TreeMap<>(mappedReplicas).forEach((id, replicas) -> {
            List<String> survivors = replicas.stream()
                    .filter(nodeId -> !lostNodes.contains(nodeId))
                    .toList();
            if (groupId == null && !plans.containsKey(id) && 2 * survivors.size() <= replicas.size()) {
                outcomes.add(new Outcome(
                        id,
                        false,
                        survivors.isEmpty()
                                ? "NOT recovered, because all its replicas " + replicas
                                        + " are lost. Restore a backup, or"
                                        + " start those nodes with empty disks and repeat the command without them in --lost"
                                : nodes.stream().map(NodeReport::nodeId).anyMatch(survivors::contains)
                                        ? "NOT recovered, because its survivors " + survivors
                                                + " have not started it yet. Repeat the command"
                                        : "NOT recovered, because --peers lacks its survivors " + survivors));
            }
        });
        return outcomes;
    }

    private List<NodeReport> requestReports(
            NodeTransport transport, List<InetSocketAddress> peers, String failureEffect) throws IOException {
        return sendRequests(transport, peers, _ -> new Request(this, null, 0, VERSION), failureEffect).stream()
                .map(payload -> RecoveryMessages.decode(payload, NodeReport.class))
                .toList();
    }

    /** Returns the changed groups that have no leader after {@link #ELECTION_TIMEOUT}. The nodes await the leader of new members themselves. */
    private Set<String> awaitLeaders(
            NodeTransport transport, List<InetSocketAddress> peers, Map<String, GroupPlan> plans) throws IOException {
        Set<String> groupIds = new HashSet<>(plans.keySet());
        groupIds.removeIf(id -> {
            RecoveryPlan plan = requireNonNull(plans.get(id)).plan();
            return plan.survivors().isEmpty() || !plan.newMembers().isEmpty();
        });
        long deadlineNanos = System.nanoTime() + ELECTION_TIMEOUT.toNanos();
        while (!groupIds.isEmpty() && System.nanoTime() - deadlineNanos < 0) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
            for (NodeReport node : requestReports(transport, peers, INTERRUPTION_EFFECT)) {
                groupIds.removeIf(id -> node.reportsByGroup().getOrDefault(id, List.of()).stream()
                        .anyMatch(report -> report.nodeId().equals(report.leader())));
            }
        }
        return groupIds;
    }

    private Map<String, GroupPlan> planGroups(List<NodeReport> nodes, Map<String, List<String>> mappedReplicas) {
        Map<String, Map<String, ReplicaReport>> reportsByGroup = new TreeMap<>();
        for (NodeReport node : nodes) {
            node.reportsByGroup().forEach((id, reports) -> {
                Map<String, ReplicaReport> reportsByNode = reportsByGroup.computeIfAbsent(id, _ -> new TreeMap<>());
                for (ReplicaReport report : reports) {
                    // A node creates its own report last, after any timeout of the others.
                    reportsByNode.merge(
                            report.nodeId(),
                            report,
                            (known, _) -> report.nodeId().equals(node.nodeId()) ? report : known);
                }
            });
        }
        Set<String> peerNodes = nodes.stream().map(NodeReport::nodeId).collect(Collectors.toSet());
        Map<String, GroupPlan> plans = new TreeMap<>();
        reportsByGroup.forEach((id, reportsByNode) -> {
            List<ReplicaReport> reports = List.copyOf(reportsByNode.values());
            plans.put(
                    id,
                    new GroupPlan(
                            RecoveryPlan.createPlan(
                                    reports,
                                    lostNodes,
                                    peerNodes,
                                    mappedReplicas.getOrDefault(id, List.of()),
                                    disksMayBeOld,
                                    new SecureRandom()),
                            reports));
        });
        return plans;
    }

    private static List<byte[]> sendRequests(
            NodeTransport transport,
            List<InetSocketAddress> peers,
            IntFunction<Request> createRequest,
            String failureEffect)
            throws IOException {
        List<CompletableFuture<byte[]>> responses = IntStream.range(0, peers.size())
                .mapToObj(index -> transport.requestAddress(
                        peers.get(index),
                        MessageType.RAFT_OVERRIDE,
                        RecoveryMessages.encode(createRequest.apply(index)),
                        TIMEOUT))
                .toList();
        CompletableFuture.allOf(responses.toArray(CompletableFuture[]::new))
                .exceptionally(_ -> null)
                .join();
        for (int index = 0; index < peers.size(); index++) {
            if (responses.get(index).isCompletedExceptionally()) {
                Throwable cause = responses.get(index).exceptionNow();
                InetSocketAddress peer = peers.get(index);
                throw new IOException(
                        peer.getHostString() + ":" + peer.getPort() + ": " + cause.getMessage() + ". " + failureEffect,
                        cause);
            }
        }
        return responses.stream().map(CompletableFuture::join).toList();
    }
}
