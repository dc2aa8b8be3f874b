package io.fairbuzz.cli.fairness;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.loadtest.workload.Draws;
import io.fairbuzz.loadtest.workload.PlayerPlan;
import io.fairbuzz.loadtest.workload.Population;
import io.fairbuzz.loadtest.workload.Workload;
import io.fairbuzz.loadtest.workload.WorkloadFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "policies",
        description = "Simulates deadline policies on the same draws, and writes policies.md and policies.svg. Every"
                + " player is honest and keeps a standby; churn, join events and faults are ignored.")
@SuppressWarnings("NullAway.Init")
final class PoliciesCommand implements Callable<Integer> {
    /** Players start to join this long before round 1. */
    private static final long WARM_UP_MICROS = 7_000_000;
    /** The simulation continues this long after the last round, so that stalled frames arrive. */
    private static final long DRAIN_MICROS = 30_000_000;

    @Option(names = "--workload", required = true, paramLabel = "FILE", description = "A workload file; repeatable.")
    private List<Path> workloadFiles;

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "The directory for the results.")
    private Path outputDirectory;

    @Option(
            names = "--populations",
            defaultValue = "1",
            paramLabel = "N",
            description =
                    "Independent sets of players to simulate (default: 1). The first is the one that `load` plays.")
    private int populationCount;

    @Override
    public Integer call() throws IOException {
        if (populationCount < 1) {
            throw new IllegalArgumentException("--populations must be at least 1, but is " + populationCount);
        }
        List<Workload> workloads = new ArrayList<>();
        for (Path file : workloadFiles) {
            Workload workload = WorkloadFile.readWorkload(file);
            if (workload.question().closeAfter() != null || workload.question().correctChoices() != null) {
                throw new IllegalArgumentException(file + ": close_after and correct_choices cannot be simulated");
            }
            workloads.add(workload);
        }
        Files.createDirectories(outputDirectory);
        List<String> tables = new ArrayList<>();
        PolicyPlot plot = new PolicyPlot();
        for (Workload workload : workloads) {
            Map<Policy, PolicyResult> results = simulatePolicies(
                    Stream.concat(Policy.MAIN_POLICIES.stream(), Policy.VARIANTS.stream())
                            .toList(),
                    workload,
                    populationCount);
            String title = workload.name() + ", "
                    + (long) populationCount * workload.roomCount() * workload.roundCount() + " rulings";
            StringBuilder table = new StringBuilder("## " + title + "\n\n" + PolicyResult.TABLE_HEADER);
            results.forEach((policy, result) -> table.append(result.formatRow(policy.name())));
            System.out.println(table);
            tables.add(table.toString());
            plot.addPanel(title, results);
        }
        Files.write(outputDirectory.resolve("policies.md"), tables);
        Files.writeString(outputDirectory.resolve("policies.svg"), plot.formatSvg());
        return 0;
    }

    static Map<Policy, PolicyResult> simulatePolicies(List<Policy> policies, Workload workload, int populationCount) {
        Map<Policy, PolicyResult> results = new LinkedHashMap<>();
        policies.forEach(policy -> results.put(policy, new PolicyResult()));
        policies.stream().collect(groupingBy(Policy::minAllowanceMillis)).values().parallelStream()
                .forEach(group -> {
                    for (int generation = 0; generation < populationCount; generation++) {
                        playPopulation(group, workload, generation, results);
                    }
                });
        return results;
    }

    /** Plays one game, on which all {@code policies} are scored. They have the same room settings. */
    private static void playPopulation(
            List<Policy> policies, Workload workload, int generation, Map<Policy, PolicyResult> results) {
        EventQueue events = new EventQueue(-WARM_UP_MICROS);
        VirtualNode node = new VirtualNode(events);
        List<PlayerPlan> plans = new Population(workload, 1)
                .listPlayers(0).stream()
                        .filter(plan -> plan.joinMicros() == PlayerPlan.INITIAL)
                        .toList();
        List<RoomModel> rooms =
                selectGeneration(plans, generation).stream()
                        .collect(groupingBy(PlayerPlan::roomIndex))
                        .values()
                        .stream()
                        .map(roomPlans -> new RoomModel(events, node, new Draws(workload), roomPlans))
                        .toList();
        RoomSettings settings =
                new RoomSettings(policies.getFirst().minAllowanceMillis() * 1000L, Policy.MAX_LINK_DELAY_MICROS);
        rooms.forEach(room -> room.startGame(settings));
        long endAt = workload.getRoundStartMicros(workload.roundCount() + 1);
        events.runUntil(endAt);
        long pingCount = rooms.stream().mapToLong(RoomModel::countPings).sum();
        events.runUntil(endAt + DRAIN_MICROS);
        for (Policy policy : policies) {
            PolicyResult result = requireNonNull(results.get(policy));
            result.addProbes(pingCount, endAt * plans.size());
            rooms.forEach(room -> room.scoreRounds(policy.rule(), result));
        }
    }

    /** Each generation of a slot has draws of its own. */
    private static List<PlayerPlan> selectGeneration(List<PlayerPlan> plans, int generation) {
        return plans.stream()
                .map(plan ->
                        new PlayerPlan(plan.slot(), generation, plan.roomIndex(), PlayerPlan.INITIAL, PlayerPlan.NEVER))
                .toList();
    }
}
