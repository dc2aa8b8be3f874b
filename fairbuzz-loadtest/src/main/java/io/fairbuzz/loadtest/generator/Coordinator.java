package io.fairbuzz.loadtest.generator;

import io.fairbuzz.loadtest.faults.FaultEvent;
import io.fairbuzz.loadtest.faults.FaultInjector;
import io.fairbuzz.loadtest.generator.WorkerMessage.Phase;
import io.fairbuzz.loadtest.report.CpuCosts;
import io.fairbuzz.loadtest.report.OutputDirectory;
import io.fairbuzz.loadtest.report.Report;
import io.fairbuzz.loadtest.report.ServerUsage;
import io.fairbuzz.loadtest.workload.Workload;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a workload with worker processes on this machine, injects its faults, and writes the report.
 *
 * @param keepsCluster whether the cluster outlives the run, and so must get its direct routes back after a partition
 */
public record Coordinator(
        OutputDirectory output,
        Path manifestFile,
        @Nullable Path trustedCertificatesFile,
        boolean keepsCluster,
        WorkerCommandBuilder commandBuilder,
        Consumer<String> log) {
    private static final long MIN_LEAD_MICROS = 2_000_000;
    private static final long JOIN_PROGRESS_INTERVAL_MICROS = 5_000_000;

    /** Builds the command of a process that calls {@link WorkerRunner#runCoordinated}. */
    @FunctionalInterface
    public interface WorkerCommandBuilder {
        List<String> buildCommand(int workerIndex, List<String> roomIds);
    }

    public Report runWorkload() throws IOException, InterruptedException {
        Workload workload = output.workload();
        try (FaultInjector injector = workload.faults().isEmpty() && !workload.hasRegions()
                        ? null
                        : FaultInjector.create(
                                manifestFile,
                                trustedCertificatesFile,
                                workload.faults(),
                                workload.regions(),
                                workload.seed(),
                                log);
                WorkerProcesses workers =
                        new WorkerProcesses(injector == null ? _ -> {} : injector::onFirstRuling, log)) {
            List<String> roomIds = joinPlayers(workers);
            long startAt = RunClock.getTimeMicros() + computeLeadMicros(workload);
            workers.sendLine(String.valueOf(startAt));
            if (injector != null) {
                injector.setProxyFaultListener(workers::sendProxyFault);
                injector.start(
                        RunClock.convertToNanoTime(startAt),
                        Duration.ofNanos(workload.roundIntervalMicros() * 1000),
                        roomIds.getFirst(),
                        workers::getLargestRoomGateway);
            }
            workers.awaitPhaseEnd(Phase.PLAY, startAt - 50_000);
            ServerUsage startUsage = sampleUsage();
            CpuSampler sampler = new CpuSampler(
                    workload, ServerUsage.listPids(ClusterManifest.readFile(manifestFile)), workers.listPids());
            FutureTask<CpuCosts> costs = new FutureTask<>(() -> sampler.measureCosts(startAt));
            Thread.ofPlatform().daemon().name("cpu-sampler").start(costs);
            followRounds(workers, startAt);
            List<FaultEvent> faults = injector == null ? List.of() : injector.awaitCompletion();
            ServerUsage usage = sampleUsage()
                    .subtractSample(startUsage, injector == null ? Duration.ZERO : injector.getKilledCpuTime());
            CpuCosts measuredCosts = costs.get();
            log.accept("Reading every ruling from every replica and checking the history");
            workers.sendLine("");
            workers.awaitPhaseEnd(Phase.CHECK, Long.MAX_VALUE);
            if (injector != null && keepsCluster) {
                injector.restoreDirectRoutes();
            }
            return output.mergeResults(usage, measuredCosts, faults);
        } catch (ExecutionException exception) {
            throw new IOException("cannot measure the CPU time", exception);
        }
    }

    /** Returns the time from the last initial join to round 1. It includes the events with negative offsets. */
    static long computeLeadMicros(Workload workload) {
        return MIN_LEAD_MICROS
                - Stream.of(
                                workload.joinEvents().stream().map(Workload.JoinEvent::startMicros),
                                workload.linkEvents().stream().map(Workload.LinkEvent::startMicros),
                                workload.faults().stream()
                                        .map(fault ->
                                                workload.getRoundStartMicros(fault.round()) + fault.offsetMs() * 1000))
                        .flatMap(times -> times)
                        .reduce(-workload.getDepartureLeadMicros(), Math::min);
    }

    /** Returns the IDs that the coordinator created: of the show, the shared rooms, or else the largest. */
    private List<String> joinPlayers(WorkerProcesses workers) throws IOException, InterruptedException {
        List<String> roomIds = new TargetCluster(ClusterManifest.readFile(manifestFile), trustedCertificatesFile)
                .createSharedRooms(output.workload(), output.workerCount(), 1);
        log.accept("Warming up " + output.workerCount() + " worker processes and joining "
                + output.workload().playerCount() + " players");
        for (int workerIndex = 0; workerIndex < output.workerCount(); workerIndex++) {
            workers.startWorker(commandBuilder.buildCommand(workerIndex, roomIds));
        }
        boolean joined;
        do {
            joined = workers.awaitPhaseEnd(Phase.JOIN, RunClock.getTimeMicros() + JOIN_PROGRESS_INTERVAL_MICROS);
            log.accept(workers.sumTotals().joinCount() + " players joined");
        } while (!joined);
        return roomIds;
    }

    private void followRounds(WorkerProcesses workers, long startAt) throws IOException, InterruptedException {
        Workload workload = output.workload();
        for (int round = 1; round <= workload.roundCount(); round++) {
            boolean isLast = round == workload.roundCount();
            workers.awaitPhaseEnd(
                    Phase.PLAY, isLast ? Long.MAX_VALUE : startAt + workload.getRoundStartMicros(round + 1));
            log.accept("Round " + round + " of " + workload.roundCount() + ": " + workers.sumTotals());
        }
    }

    /** Reads the manifest again, because a restart changes a node's PID. */
    private ServerUsage sampleUsage() throws IOException {
        return ServerUsage.takeSample(ClusterManifest.readFile(manifestFile));
    }
}
