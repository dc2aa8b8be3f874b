package io.fairbuzz.server.cluster.status;

import io.fairbuzz.server.auth.SecurityReport;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.heartbeat.HeartbeatTable;
import io.fairbuzz.server.cluster.map.Member;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Finds the risks in the nodes' {@link SecurityReport}s. */
final class SecurityRisks {
    private static final int MAX_NAMED_NODE_COUNT = 5;

    private SecurityRisks() {}

    static List<String> listRisks(List<Member> members, HeartbeatTable heartbeats) {
        Map<String, List<String>> nodesByProblem = new LinkedHashMap<>();
        Map<String, Map<String, List<String>>> nodesByFieldAndFingerprint = new TreeMap<>();
        for (Member member : members) {
            Heartbeat heartbeat = heartbeats.findHeartbeat(member.nodeId());
            SecurityReport report = heartbeat == null ? null : heartbeat.security();
            if (report != null) {
                report.problems().forEach(problem -> addNode(nodesByProblem, problem, member));
                report.keyFingerprints()
                        .forEach((field, fingerprint) -> addNode(
                                nodesByFieldAndFingerprint.computeIfAbsent(field, _ -> new LinkedHashMap<>()),
                                fingerprint,
                                member));
            }
        }
        List<String> risks = new ArrayList<>();
        nodesByProblem.forEach((problem, nodeIds) -> risks.add("On " + formatNodes(nodeIds) + ": " + problem));
        nodesByFieldAndFingerprint.forEach((field, groups) -> {
            if (groups.size() > 1) {
                risks.add(groups.values().stream()
                        .map(SecurityRisks::formatNodes)
                        .collect(Collectors.joining(
                                "; ",
                                "The field " + field + " of client.keys_file differs between these groups of nodes: ",
                                ". Give every node the same file.")));
            }
        });
        return risks;
    }

    private static void addNode(Map<String, List<String>> groups, String key, Member member) {
        groups.computeIfAbsent(key, _ -> new ArrayList<>()).add(member.nodeId());
    }

    private static String formatNodes(List<String> nodeIds) {
        int omittedCount = nodeIds.size() - MAX_NAMED_NODE_COUNT;
        return nodeIds.stream()
                .limit(MAX_NAMED_NODE_COUNT)
                .collect(Collectors.joining(", ", "", omittedCount > 0 ? " and " + omittedCount + " more" : ""));
    }
}
