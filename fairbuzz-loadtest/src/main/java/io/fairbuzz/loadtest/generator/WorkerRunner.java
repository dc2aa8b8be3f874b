package io.fairbuzz.loadtest.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.loadtest.check.Findings;
import io.fairbuzz.loadtest.faults.ProxyFault;
import io.fairbuzz.loadtest.generator.WorkerMessage.Phase;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.history.ShowFiles;
import io.fairbuzz.loadtest.report.OutputDirectory;
import io.fairbuzz.protocol.host.HostJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The main routine of a worker process. */
public record WorkerRunner(WorkerOptions options, Path outputDirectory) {
    private static final int COMPILER_NICE_VALUE = 19;
    private static final long JOIN_TIMEOUT_SECONDS = 180;
    private static final long STATUS_INTERVAL_MILLIS = 250;
    private static final long PROGRESS_INTERVAL_SECONDS = 5;

    /** Plays from {@code startTime} without a coordinator, and returns the findings for the unshared rooms. */
    public Findings runStandalone(Instant startTime, Consumer<String> log) throws IOException, InterruptedException {
        long startAt = startTime.toEpochMilli() * 1000;
        if (startAt < RunClock.getTimeMicros()) {
            throw new IllegalArgumentException("--start-time " + startTime + " is in the past");
        }
        Files.createDirectories(outputDirectory);
        WarmUp.warmUpJit(options);
        try (Worker worker = new Worker(options, _ -> {});
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            Consumer<String> timedLog =
                    text -> log.accept((RunClock.getTimeMicros() - startAt) / 1_000_000 + " s: " + text);
            timer.scheduleAtFixedRate(
                    () -> timedLog.accept(worker.getProgress().toString()),
                    0,
                    PROGRESS_INTERVAL_SECONDS,
                    TimeUnit.SECONDS);
            worker.createPlayers();
            boolean joined = worker.joinPlayers(startAt - Coordinator.computeLeadMicros(options.workload()));
            timedLog.accept(
                    joined ? "all players joined" : "WARNING: --start-time is too early for all players to join");
            worker.playRounds(startAt);
            return writeResults(worker, startAt);
        }
    }

    /**
     * Writes a line to {@code output} at the end of each phase, and starts the next at a line of {@code input}. The
     * second such line is the start of round 1 in Unix milliseconds. Returns the findings for the unshared rooms.
     */
    public Findings runInteractive(BlockingQueue<String> input, Consumer<String> output)
            throws IOException, InterruptedException {
        Files.createDirectories(outputDirectory);
        WarmUp.warmUpJit(options);
        try (Worker worker = new Worker(options, _ -> {})) {
            output.accept("warmed_up pid=" + ProcessHandle.current().pid());
            input.take();
            prepareRounds(worker);
            output.accept("joined lead_ms=" + Coordinator.computeLeadMicros(options.workload()) / 1000);
            long startAt = Long.parseLong(input.take()) * 1000;
            worker.playRounds(startAt);
            output.accept("played");
            input.take();
            return writeResults(worker, startAt);
        }
    }

    /** Plays under a {@link Coordinator}, which writes {@code input} and reads {@code output}. */
    public void runCoordinated(BlockingQueue<String> input, Consumer<String> output)
            throws IOException, InterruptedException {
        Consumer<WorkerMessage> sender = message -> output.accept(new String(HostJson.encode(message), UTF_8));
        WarmUp.warmUpJit(options);
        // Round 0 triggers nothing. It loads the classes on the path of the trigger, at both ends.
        sender.accept(new WorkerMessage.FirstRuling(0));
        boolean hasFaults = !options.workload().faults().isEmpty();
        try (Worker worker = new Worker(options, round -> {
                    if (hasFaults) {
                        sender.accept(new WorkerMessage.FirstRuling(round));
                    }
                });
                ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor()) {
            Runnable statusSender = () -> sender.accept(new WorkerMessage.Status(
                    worker.getProgress(),
                    hasFaults ? worker.findLargestRoomGateway().orElse(null) : null));
            timer.scheduleAtFixedRate(statusSender, 0, STATUS_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
            prepareRounds(worker);
            statusSender.run();
            sender.accept(new WorkerMessage.PhaseEnd(Phase.JOIN));
            long startAt = Long.parseLong(input.take());
            CompletableFuture<Void> faultsEnd =
                    CompletableFuture.runAsync(() -> applyProxyFaults(input, worker), Thread::startVirtualThread);
            worker.playRounds(startAt);
            statusSender.run();
            sender.accept(new WorkerMessage.PhaseEnd(Phase.PLAY));
            faultsEnd.join();
            writeResults(worker, startAt);
            sender.accept(new WorkerMessage.PhaseEnd(Phase.CHECK));
        }
    }

    private void prepareRounds(Worker worker) throws IOException, InterruptedException {
        worker.createPlayers();
        if (!worker.joinPlayers(RunClock.getTimeMicros() + JOIN_TIMEOUT_SECONDS * 1_000_000)) {
            throw new IOException("only " + worker.getProgress().joinCount() + " players of worker "
                    + options.workerIndex() + " joined within " + JOIN_TIMEOUT_SECONDS + " s");
        }
        CompilerControl.waitUntilIdle();
        CompilerControl.suspendOptimization();
        if (!options.loopCpus().isEmpty()) {
            // Compilations must not preempt the pinned event loops.
            ThreadPriorities.setNiceValue(
                    ProcessHandle.current().pid(), COMPILER_NICE_VALUE, name -> name.contains(" CompilerThre"));
        }
    }

    private static void applyProxyFaults(BlockingQueue<String> input, Worker worker) {
        try {
            for (String line = input.take(); !line.isEmpty(); line = input.take()) {
                worker.applyProxyFault(HostJson.decode(line.getBytes(UTF_8), ProxyFault.class));
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
        }
    }

    private Findings writeResults(Worker worker, long startAt) throws IOException, InterruptedException {
        worker.writeShowHistory(new ShowFiles(outputDirectory));
        List<RoomHistory> history = worker.collectHistory();
        CompilerControl.resumeOptimization();
        return new OutputDirectory(outputDirectory, options.workload(), options.workerCount())
                .writeWorkerResults(options.workerIndex(), startAt, history)
                .findings;
    }
}
