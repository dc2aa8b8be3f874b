package io.fairbuzz.cli.load;

import io.fairbuzz.cli.launcher.CpuList;
import io.fairbuzz.loadtest.check.Findings;
import io.fairbuzz.loadtest.generator.WorkerOptions;
import io.fairbuzz.loadtest.generator.WorkerRunner;
import io.fairbuzz.loadtest.report.OutputDirectory;
import io.fairbuzz.loadtest.workload.Population;
import io.fairbuzz.loadtest.workload.Workload;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "worker",
        description = "Plays one worker's share of a workload against --cluster, and checks its rooms.")
final class WorkerCommand implements Callable<Integer> {
    @Mixin
    private final WorkloadOptions options = new WorkloadOptions();

    @Option(names = "--index", required = true, paramLabel = "I", description = "This worker's index, from 0.")
    private int workerIndex;

    @Option(
            names = "--start-time",
            paramLabel = "SECONDS",
            description = "The start of round 1 in Unix time, equal for all workers. Required without --interactive.")
    private @Nullable Long startEpochSeconds;

    @Option(
            names = "--interactive",
            description = "Waits for a line of input after the warm-up, the joins and the rounds. "
                    + "The second line is the start of round 1 in Unix milliseconds.")
    private boolean isInteractive;

    @Option(names = "--room-ids", split = ",", paramLabel = "ID", description = "The output of `load create-rooms`.")
    private List<String> roomIds = new ArrayList<>();

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "The number of event loops. Default: half the CPUs, and at least 2.")
    private int threadCount = Math.max(2, Runtime.getRuntime().availableProcessors() / 2);

    /** Set in the JVM that has the worker's options. Without a start time, its parent is a coordinator. */
    @Option(names = "--child", hidden = true)
    private boolean isChild;

    static List<String> listArguments(Path manifestFile, int workerIndex, List<String> roomIds, int threadCount) {
        return List.of(
                "--cluster=" + manifestFile,
                "--index=" + workerIndex,
                "--room-ids=" + String.join(",", roomIds),
                "--threads=" + threadCount);
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        Workload workload = options.readWorkload();
        OutputDirectory output = options.getOutput(workload);
        roomIds.removeIf(String::isEmpty);
        validateOptions(workload, output.workerCount());
        if (!isChild) {
            return runChildProcess(workload);
        }
        BlockingQueue<String> parentLines = followParent();
        boolean isCoordinated = startEpochSeconds == null && !isInteractive;
        // Only a coordinator reserves CPUs. Elsewhere, a pinned loop stalls behind the machine's network processing.
        List<Integer> cpus = isCoordinated ? CpuList.readAllowedCpus() : List.of();
        WorkerRunner runner = new WorkerRunner(
                new WorkerOptions(
                        workload,
                        options.readCluster(),
                        workerIndex,
                        output.workerCount(),
                        roomIds,
                        threadCount,
                        cpus.size() == threadCount ? cpus : List.of(),
                        options.standbyMode),
                output.path());
        if (isCoordinated) {
            runner.runCoordinated(parentLines, System.out::println);
            return 0;
        }
        Findings findings = startEpochSeconds == null
                ? runner.runInteractive(parentLines, System.out::println)
                : runner.runStandalone(Instant.ofEpochSecond(startEpochSeconds), System.out::println);
        findings.examples.forEach((kind, texts) -> System.out.println(kind + ": " + texts.getFirst()));
        System.out.println("Worker " + workerIndex + (findings.hasFailure() ? " FAILED" : " PASSED"));
        return findings.hasFailure() ? 1 : 0;
    }

    /** Returns the lines of the standard input. Halts the JVM at its end, which means that the parent has exited. */
    private static BlockingQueue<String> followParent() {
        BlockingQueue<String> lines = new LinkedBlockingQueue<>();
        Thread.ofPlatform().daemon().name("parent-input").start(() -> {
            new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8))
                    .lines()
                    .forEach(lines::add);
            Runtime.getRuntime().halt(1);
        });
        return lines;
    }

    private void validateOptions(Workload workload, int workerCount) {
        if (workerIndex < 0 || workerIndex >= workerCount) {
            throw new IllegalArgumentException("--index " + workerIndex + " is outside 0 to " + (workerCount - 1));
        }
        if (isInteractive && startEpochSeconds != null) {
            throw new IllegalArgumentException("--interactive and --start-time exclude each other");
        }
        if (threadCount < 1) {
            throw new IllegalArgumentException("--threads must be at least 1, but is " + threadCount);
        }
        if (workload.show() != null && roomIds.size() != 1) {
            throw new IllegalArgumentException(
                    "the workers share a show: pass the output of `load create-rooms` as --room-ids");
        }
        int sharedRoomCount = workload.show() == null ? new Population(workload, workerCount).getSharedRoomCount() : 0;
        if (roomIds.size() < sharedRoomCount) {
            throw new IllegalArgumentException("the workers share " + sharedRoomCount
                    + " rooms: pass the output of `load create-rooms` as --room-ids");
        }
    }

    private int runChildProcess(Workload workload) throws IOException, InterruptedException {
        if (!workload.faults().isEmpty() || workload.hasRegions()) {
            throw new IllegalArgumentException(
                    "faults and regions need the nodes and all workers on one machine: use `load`");
        }
        Path manifestFile = WorkloadOptions.requireOption(options.manifestFile, "--cluster");
        List<String> arguments = new ArrayList<>(listArguments(manifestFile, workerIndex, roomIds, threadCount));
        arguments.add(
                isInteractive
                        ? "--interactive"
                        : "--start-time=" + WorkloadOptions.requireOption(startEpochSeconds, "--start-time"));
        return new ProcessBuilder(options.buildWorkerCommand(workload, List.of(), arguments))
                .inheritIO()
                .redirectInput(isInteractive ? ProcessBuilder.Redirect.INHERIT : ProcessBuilder.Redirect.PIPE)
                .start()
                .waitFor();
    }
}
