package io.fairbuzz.loadtest.report;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fairbuzz.loadtest.check.Findings;
import io.fairbuzz.loadtest.check.Violation;
import io.fairbuzz.loadtest.faults.FaultEvent;
import io.fairbuzz.loadtest.workload.Workload;
import io.fairbuzz.protocol.host.HostJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The content of report.json. */
public record Report(ObjectNode json) {
    private static final int FORMAT_VERSION = 1;
    private static final long PEAK_WINDOW_MILLIS = 300;
    private static final double MAX_VALID_GENERATOR_LAG_MILLIS = 10;

    /** {@code usage} is null if the nodes ran on other machines. */
    static Report buildReport(
            Workload workload,
            Summary summary,
            long startAt,
            @Nullable ServerUsage usage,
            CpuCosts costs,
            List<FaultEvent> faults) {
        ObjectNode json = HostJson.MAPPER.createObjectNode();
        json.put("format_version", FORMAT_VERSION).put("name", workload.name()).put("seed", workload.seed());
        json.put("rooms", workload.roomCount()).put("players", workload.playerCount());
        putFindings(json, workload, summary.findings);
        for (Latency latency : Latency.values()) {
            Distribution total = new Distribution();
            for (int round = 1; round <= workload.roundCount(); round++) {
                total.addDistribution(summary.getDistribution(round, latency));
            }
            putLatency(json, latency, total);
        }
        json.put(
                "latencies_valid",
                json.at("/generator_lag_ms/p99").asDouble() <= MAX_VALID_GENERATOR_LAG_MILLIS
                        && json.path("postponed_hedges").asLong() == 0);
        json.put("peak_answers_per_300ms", computePeakCount(summary, Long.MIN_VALUE, Long.MAX_VALUE));
        putUsage(json, usage, summary.findings.sumCounts(Findings.Counter.ANSWERS));
        json.put("server_burst_cpu_us", costs.serverBurstMicros())
                .put("server_idle_cpu_us", costs.serverIdleMicrosPerSecond())
                .put("generator_burst_cpu_us", costs.generatorBurstMicros());
        putFaults(json, summary, faults);
        for (int round = 1; round <= workload.roundCount(); round++) {
            ObjectNode roundJson = json.withArrayProperty("rounds").addObject().put("round", round);
            for (Latency latency : Latency.values()) {
                putLatency(roundJson, latency, summary.getDistribution(round, latency));
            }
            long fromAt = startAt + workload.getRoundStartMicros(round);
            roundJson.put(
                    "peak_answers_per_300ms",
                    computePeakCount(summary, fromAt / 1000, (fromAt + workload.roundIntervalMicros()) / 1000));
        }
        return new Report(json);
    }

    /** Returns whether the run had no violation, no wrong winner, and no eligible or inconclusive refusal. */
    public boolean hasPassed() {
        return json.path("passed").asBoolean();
    }

    /** Returns the main figures and the verdict for a terminal. */
    public List<String> formatLines() {
        List<String> lines = new ArrayList<>();
        lines.add("%-30s%10s%10s%10s%10s".formatted("", "mean", "p50", "p99", "max"));
        for (Latency latency : Latency.values()) {
            String name = formatName(latency) + "_ms";
            addLatencyLine(lines, name, json.path(name));
        }
        for (JsonNode event : json.path("faults")) {
            int round = event.at("/fault/round").asInt();
            lines.add("ruling_wait_ms with " + event.at("/fault/action").asText() + " of " + event.path("node_ids"));
            addLatencyLine(lines, "  round " + round, json.at("/rounds/" + (round - 1) + "/ruling_wait_ms"));
            addLatencyLine(lines, "  rooms of those primaries", event.path("ruling_wait_ms"));
        }
        lines.add(formatFields("rulings", "answers", "peak_answers_per_300ms", "postponed_hedges", "refusals"));
        lines.add(formatFields("departures", "reconnections", "standby_dials", "standby_promotions"));
        lines.add(formatFields(
                "honest_winners",
                "honest_winners_flagged",
                "winner_flags_from_generator_min",
                "winner_flags_from_generator_max",
                "honest_winners_verified",
                "wall_time_limit_rulings",
                "seats_refused"));
        lines.add(formatFields("server_cpu_us_per_answer", "server_cores", "server_rss_mb"));
        lines.add(formatFields("server_burst_cpu_us", "server_idle_cpu_us", "generator_burst_cpu_us"));
        if (!json.path("latencies_valid").asBoolean()) {
            lines.add("The latencies are invalid: the generator's own p99 lag exceeds 10 ms, or it postponed hedges.");
        }
        if (json.at("/generator_display_lag_ms/p99").asDouble() > MAX_VALID_GENERATOR_LAG_MILLIS) {
            lines.add("Warning: generator_display_lag_ms exceeds 10 ms at p99, which raises the server's allowances.");
        }
        if (json.path("refused_after_dial_lag").asLong() > 0) {
            lines.add("The generator delayed the reconnects of refused players, and needs more CPU: "
                    + formatFields("refused_after_dial_lag", "eligible_refused"));
        }
        if (json.path("refused_after_generator_lag").asLong() > 0) {
            lines.add("Inconclusive: answers were refused after the generator itself delayed them. It needs more CPU.");
        }
        json.path("examples")
                .forEachEntry(
                        (kind, texts) -> lines.add(kind + ": " + texts.path(0).asText()));
        long violationCount = json.path("violations")
                .valueStream()
                .mapToLong(JsonNode::asLong)
                .sum();
        lines.add((hasPassed() ? "PASSED" : "FAILED") + ": violations=" + violationCount + " "
                + formatFields("wrong_winners", "eligible_refused", "refused_after_generator_lag", "unread_replicas"));
        return lines;
    }

    private static void addLatencyLine(List<String> lines, String label, JsonNode values) {
        if (values.path("count").asLong() > 0) {
            lines.add(String.format(
                    Locale.ROOT,
                    "%-30s%10.1f%10.1f%10.1f%10.1f",
                    label,
                    values.path("mean").asDouble(),
                    values.path("p50").asDouble(),
                    values.path("p99").asDouble(),
                    values.path("max").asDouble()));
        }
    }

    private String formatFields(String... names) {
        List<String> fields = new ArrayList<>();
        for (String name : names) {
            fields.add(name + "=" + json.path(name));
        }
        return String.join(" ", fields);
    }

    private static String formatName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }

    private static void putFindings(ObjectNode json, Workload workload, Findings findings) {
        json.put("passed", !findings.hasFailure());
        for (Violation kind : Violation.values()) {
            json.withObjectProperty("violations").put(formatName(kind), findings.violations.getOrDefault(kind, 0L));
        }
        json.put("wrong_winners", findings.wrongWinnerCount);
        json.set("examples", HostJson.MAPPER.valueToTree(findings.examples));
        json.put("rulings", findings.rulingCount)
                .put("wall_time_limit_rulings", findings.wallTimeLimitCount)
                .put("unread_replicas", findings.unreadReplicaCount);
        for (Findings.Counter counter : Findings.Counter.values()) {
            json.put(formatName(counter), findings.sumCounts(counter));
        }
        json.put("judgements", findings.judgementCount).put("deletions", findings.deletionCount);
        json.set("refusals", HostJson.MAPPER.valueToTree(findings.refusalCounts));
        for (Workload.LinkClass link : workload.links()) {
            ObjectNode linkJson = json.withArrayProperty("links").addObject().put("name", link.name());
            for (Findings.Counter counter : Findings.Counter.values()) {
                linkJson.put(formatName(counter), findings.getCount(link.name(), counter));
            }
        }
    }

    /** Each fault has the waits, in its round, of the rooms whose primary it hit. */
    private static void putFaults(ObjectNode json, Summary summary, List<FaultEvent> faults) {
        ArrayNode faultsJson = json.putArray("faults");
        for (FaultEvent event : faults) {
            Distribution waits = new Distribution();
            event.nodeIds()
                    .forEach(nodeId ->
                            waits.addDistribution(summary.getWaits(event.fault().round(), nodeId)));
            ObjectNode faultJson = HostJson.MAPPER.valueToTree(event);
            putLatency(faultJson, Latency.RULING_WAIT, waits);
            faultsJson.add(faultJson);
        }
    }

    private static void putLatency(ObjectNode json, Latency latency, Distribution values) {
        json.putObject(formatName(latency) + "_ms")
                .put("p50", values.getPercentileMillis(50))
                .put("p99", values.getPercentileMillis(99))
                .put("max", values.getPercentileMillis(100))
                .put("mean", values.getMeanMillis())
                .put("count", values.getCount());
    }

    private static void putUsage(ObjectNode json, @Nullable ServerUsage usage, long answerCount) {
        json.putNull("server_cpu_us_per_answer").putNull("server_cores").putNull("server_rss_mb");
        if (usage == null || !usage.cpuTime().isPositive()) {
            return;
        }
        double cpuNanos = (double) usage.cpuTime().toNanos();
        if (answerCount > 0) {
            json.put("server_cpu_us_per_answer", Math.rint(cpuNanos / 100 / answerCount) / 10);
        }
        json.put("server_cores", Math.rint(100 * cpuNanos / usage.elapsedTime().toNanos()) / 100);
        json.put("server_rss_mb", usage.residentKibibytes() / 1024);
    }

    /** Returns the most answers in a 300 ms window that starts in [{@code fromMillis}, {@code toMillis}). */
    private static int computePeakCount(Summary summary, long fromMillis, long toMillis) {
        return summary.answerCounts.subMap(fromMillis, toMillis).keySet().stream()
                .mapToInt(millis -> summary.answerCounts.subMap(millis, millis + PEAK_WINDOW_MILLIS).values().stream()
                        .mapToInt(Integer::intValue)
                        .sum())
                .max()
                .orElse(0);
    }
}
