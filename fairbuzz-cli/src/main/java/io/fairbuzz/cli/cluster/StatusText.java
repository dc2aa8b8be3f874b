package io.fairbuzz.cli.cluster;

import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.protocol.cluster.ClusterStatus.ReplicaStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;

/** Formats a {@link ClusterStatus} as tables for a terminal. Risks come last, where a long output ends. */
final class StatusText {
    private StatusText() {}

    static String formatStatus(ClusterStatus status) {
        List<List<Object>> nodeRows = new ArrayList<>();
        nodeRows.add(List.of(
                "NODE",
                "STATE",
                "MACHINE",
                "ZONE",
                "REPLICAS",
                "LEADS",
                "PLAYERS",
                "REMOTE",
                "SHARE",
                "LAG",
                "DISK FREE",
                "URL"));
        status.nodes()
                .forEach(node -> nodeRows.add(List.of(
                        node.nodeId(),
                        node.state(),
                        node.machine(),
                        node.zone(),
                        node.replicaCount(),
                        node.leaderCount(),
                        node.playerCount(),
                        Objects.requireNonNullElse(node.remotePlayerCount(), "-"),
                        node.sharePercent() == null ? "-" : node.sharePercent() + "%",
                        node.lagMs() == null ? "-" : node.lagMs() + " ms",
                        node.diskFreeBytes() == null
                                ? "-"
                                : String.format(Locale.ROOT, "%.1f GiB", node.diskFreeBytes() / (double) (1 << 30)),
                        node.httpUrl())));
        List<List<Object>> shardRows = new ArrayList<>();
        shardRows.add(List.of("SHARD", "STATE", "LEADER", "PLAYERS", "REPLICAS"));
        status.shards()
                .forEach(shard -> shardRows.add(List.of(
                        shard.shard(),
                        shard.state() + (shard.readOnly() ? ", read-only" : ""),
                        Objects.requireNonNullElse(shard.leader(), "-"),
                        shard.playerCount(),
                        shard.replicas().stream().map(StatusText::formatReplica).collect(Collectors.joining(", ")))));
        String summary =
                "Cluster %s, protocol version %d. Control group %s, leader %s. Map version %d, replication factor %d."
                        .formatted(
                                status.clusterId(),
                                status.protocolVersion(),
                                String.join(" ", status.controlMembers()),
                                Objects.requireNonNullElse(status.controlLeader(), "none"),
                                status.mapVersion(),
                                status.replicationFactor());
        String risks =
                status.risks().isEmpty() ? "Nothing is at risk." : "At risk:\n- " + String.join("\n- ", status.risks());
        return String.join(
                "\n", formatTable(nodeRows), formatTable(shardRows), summary + formatCacheNotice(status), risks);
    }

    private static String formatCacheNotice(ClusterStatus status) {
        String age = status.cacheAgeMs() == null
                ? "before the answering node started"
                : status.cacheAgeMs() / 1000 + " s ago";
        return status.cached()
                ? "\nThe lists of nodes and replicas are cached: a control leader last confirmed them " + age + "."
                : "";
    }

    private static String formatReplica(ReplicaStatus replica) {
        List<String> notes = new ArrayList<>();
        if (!replica.role().equals("leader") && !replica.role().equals("follower")) {
            notes.add(replica.role());
        }
        if (replica.lagEntries() != null && replica.lagEntries() > 0) {
            notes.add("lag " + replica.lagEntries());
        }
        return replica.nodeId() + (notes.isEmpty() ? "" : " (" + String.join(", ", notes) + ")");
    }

    static String formatTable(List<List<Object>> rows) {
        int[] widths = new int[rows.getFirst().size()];
        for (List<Object> row : rows) {
            for (int column = 0; column < widths.length; column++) {
                widths[column] =
                        Math.max(widths[column], row.get(column).toString().length());
            }
        }
        StringBuilder text = new StringBuilder();
        for (List<Object> row : rows) {
            for (int column = 0; column < widths.length - 1; column++) {
                String cell = row.get(column).toString();
                text.append(cell).repeat(' ', widths[column] + 2 - cell.length());
            }
            text.append(row.getLast()).append('\n');
        }
        return text.toString();
    }
}
