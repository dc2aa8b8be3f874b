package io.fairbuzz.simulation;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** Runs a range of seeds on all cores. As a program, it takes the first seed, the seed count and an optional {@link Game.Kind}. */
final class SeedRunner {
    private static final int MAX_TRACE_COUNT = Integer.getInteger("simulation.traces", 3);

    /** How often each fault, behavior, reply and check occurred, and how many seeds failed each check. */
    final Map<String, Long> counters = new TreeMap<>();

    private final Map<Long, Check.Violation> violationsBySeed = new TreeMap<>();

    private final Game.Kind kind;

    SeedRunner() {
        this(Game.Kind.ROOMS);
    }

    SeedRunner(Game.Kind kind) {
        this.kind = kind;
    }

    public static void main(String[] arguments) throws IOException {
        SeedRunner runner = new SeedRunner(arguments.length > 2 ? Game.Kind.valueOf(arguments[2]) : Game.Kind.ROOMS);
        runner.runSeeds(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]));
        runner.describeFailures(Path.of("")).forEach(System.out::println);
        System.exit(runner.violationsBySeed.isEmpty() ? 0 : 1);
    }

    void runSeeds(long firstSeed, long seedCount) {
        LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .forEach(seed -> addResult(Simulation.runGame(kind.name(), seed, false)));
        System.out.println(violationsBySeed.size() + " of " + seedCount + " seeds failed: " + counters);
    }

    /** Returns one message for each failed seed, and writes the first few traces to {@code traceDirectory}. */
    List<String> describeFailures(Path traceDirectory) throws IOException {
        List<String> messages = new ArrayList<>();
        for (Map.Entry<Long, Check.Violation> failure : violationsBySeed.entrySet()) {
            long seed = failure.getKey();
            String message = "seed " + seed + " violates " + failure.getValue().getMessage()
                    + "\n  replay: ./mvnw -q test -pl fairbuzz-simulation -am -Dtest="
                    + getReplayTest()
                    + " -Dsimulation.count=1 -Dsimulation.seed=" + seed;
            if (messages.size() < MAX_TRACE_COUNT) {
                Path traceFile = traceDirectory
                        .resolve((kind == Game.Kind.ROOMS ? "seed" : kind.name()) + "-" + seed + ".trace")
                        .toAbsolutePath();
                message += "\n  trace: "
                        + Files.write(
                                traceFile,
                                Simulation.runGame(kind.name(), seed, true).trace());
            }
            messages.add(message + "\n");
        }
        return messages;
    }

    private String getReplayTest() {
        return switch (kind) {
            case ROOMS -> "SimulationTest#everySeedKeepsEveryPromise";
            case LARGE_GATEWAYS -> "SimulationTest#largeGatewaysKeepEveryPromise";
            default -> "GameSimulationTest";
        };
    }

    private synchronized void addResult(Simulation.Result result) {
        result.counters().forEach((name, count) -> counters.merge(name, count, Long::sum));
        if (result.violation() != null) {
            violationsBySeed.put(result.seed(), result.violation());
            counters.merge("violated." + result.violation().check, 1L, Long::sum);
        }
    }
}
