package io.fairbuzz.server.cluster.status;

import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.heartbeat.HeartbeatTable;
import io.fairbuzz.server.cluster.map.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** Finds a machine or zone after whose loss the other nodes could not hold all players, or else a shortage of connections for standbys, which yield to players. */
final class HeadroomRisks {
    private static final String REMEDY = "Add nodes, or raise their open-file limit, heap or client.max_connections.";

    private final List<Heartbeat> availableReports = new ArrayList<>();
    private long playerCount;

    private HeadroomRisks() {}

    static Optional<String> describeRisk(List<Member> members, HeartbeatTable heartbeats) {
        HeadroomRisks risks = new HeadroomRisks();
        for (Member member : members) {
            Heartbeat heartbeat = heartbeats.findHeartbeat(member.nodeId());
            if (heartbeat == null ? member.live() : heartbeat.load().capacity().maxPlayerCount() == 0) {
                return Optional.empty(); // An unknown limit could be any.
            }
            if (heartbeat != null) {
                risks.playerCount += heartbeat.playerCount();
                if (member.isAvailable()) {
                    risks.availableReports.add(heartbeat);
                }
            }
        }
        return risks.describeShortage("machine", Member::machine)
                .or(() -> risks.describeShortage("zone", Member::zone))
                .or(risks::describeStandbyShortage);
    }

    private Optional<String> describeStandbyShortage() {
        long totalLimit = availableReports.stream()
                .mapToLong(report -> report.load().capacity().maxPlayerCount())
                .sum();
        boolean offersStandbys = availableReports.size() > 1
                && availableReports.stream()
                        .anyMatch(report -> report.load().capacity().offersStandby());
        return offersStandbys && totalLimit < 2 * playerCount
                ? Optional.of(String.format(
                        Locale.ROOT,
                        "The nodes have room for %,d connections, but %,d players with their standbys need %,d. A player who vanishes without a standby delays a ruling by up to 12 s. %s",
                        totalLimit,
                        playerCount,
                        2 * playerCount,
                        REMEDY))
                : Optional.empty();
    }

    private Optional<String> describeShortage(String domainKind, Function<Member, String> getDomain) {
        Map<String, Long> limitsByDomain = new TreeMap<>();
        for (Heartbeat report : availableReports) {
            limitsByDomain.merge(
                    getDomain.apply(report.member()),
                    (long) report.load().capacity().maxPlayerCount(),
                    Long::sum);
        }
        long totalLimit =
                limitsByDomain.values().stream().mapToLong(Long::longValue).sum();
        return limitsByDomain.entrySet().stream()
                .max(Comparator.comparingLong(Map.Entry::getValue))
                .filter(largest -> limitsByDomain.size() > 1 && totalLimit - largest.getValue() < playerCount)
                .map(largest -> String.format(
                        Locale.ROOT,
                        "Without %s %s, the other nodes could hold only %,d of the %,d connected players, so questions could end without a winner. %s",
                        domainKind,
                        largest.getKey(),
                        totalLimit - largest.getValue(),
                        playerCount,
                        REMEDY));
    }
}
