package io.fairbuzz.loadtest.generator;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.loadtest.faults.ProxyFault;
import io.fairbuzz.loadtest.generator.WorkerMessage.Phase;
import io.fairbuzz.protocol.host.HostJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The worker processes of a coordinator. Thread-safe. */
final class WorkerProcesses implements AutoCloseable {
    private final IntConsumer firstRulingListener;
    private final Consumer<String> log;
    private final List<Process> processes = new ArrayList<>();
    private final List<Phase> endedPhases = new ArrayList<>();
    private final Map<Integer, Progress.Totals> totalsByWorker = new HashMap<>();
    private @Nullable String gateway;
    private @Nullable String failure;

    WorkerProcesses(IntConsumer firstRulingListener, Consumer<String> log) {
        this.firstRulingListener = firstRulingListener;
        this.log = log;
    }

    synchronized void startWorker(List<String> command) throws IOException {
        Process process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        int workerIndex = processes.size();
        processes.add(process);
        Thread.ofPlatform().daemon().name("worker-" + workerIndex).start(() -> readMessages(workerIndex, process));
    }

    synchronized void sendLine(String line) throws IOException {
        for (Process process : processes) {
            process.outputWriter(UTF_8).append(line).append('\n').flush();
        }
    }

    void sendProxyFault(ProxyFault fault) {
        try {
            sendLine(new String(HostJson.encode(fault), UTF_8));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Returns whether every worker has ended {@code phase} by {@code deadlineAt}. Throws if a worker has failed. */
    synchronized boolean awaitPhaseEnd(Phase phase, long deadlineAt) throws IOException, InterruptedException {
        while (Collections.frequency(endedPhases, phase) < processes.size()) {
            if (failure != null) {
                throw new IOException(failure);
            }
            long remainingMicros = deadlineAt - RunClock.getTimeMicros();
            if (remainingMicros <= 0) {
                return false;
            }
            TimeUnit.MICROSECONDS.timedWait(this, remainingMicros);
        }
        return true;
    }

    synchronized List<Long> listPids() {
        return processes.stream().map(Process::pid).toList();
    }

    synchronized Progress.Totals sumTotals() {
        return totalsByWorker.values().stream().reduce(Progress.Totals.ZERO, Progress.Totals::addTotals);
    }

    synchronized URI getLargestRoomGateway() {
        return URI.create(Objects.requireNonNull(gateway, "the largest room has no player"));
    }

    @Override
    public synchronized void close() {
        processes.forEach(Process::destroyForcibly);
    }

    private void readMessages(int workerIndex, Process process) {
        WorkerMessage lastMessage = new WorkerMessage.PhaseEnd(Phase.CHECK);
        String cause;
        try {
            for (var lines = process.inputReader(UTF_8).lines().iterator(); lines.hasNext(); ) {
                String line = lines.next();
                if (!line.startsWith("{")) {
                    // The JVM prints its own warnings on the standard output.
                    log.accept("worker " + workerIndex + ": " + line);
                    continue;
                }
                WorkerMessage message = HostJson.decode(line.getBytes(UTF_8), WorkerMessage.class);
                handleMessage(workerIndex, message);
                if (message.equals(lastMessage)) {
                    return;
                }
            }
            cause = "exit code " + process.onExit().join().exitValue();
        } catch (UncheckedIOException exception) {
            cause = exception.toString();
        }
        synchronized (this) {
            failure = "worker " + workerIndex + " failed: " + cause;
            notifyAll();
        }
    }

    private synchronized void handleMessage(int workerIndex, WorkerMessage message) {
        switch (message) {
            case WorkerMessage.FirstRuling ruling -> firstRulingListener.accept(ruling.round());
            case WorkerMessage.Status status -> {
                totalsByWorker.put(workerIndex, status.totals());
                if (workerIndex == 0 && status.gateway() != null) {
                    gateway = status.gateway();
                }
            }
            case WorkerMessage.PhaseEnd end -> {
                endedPhases.add(end.phase());
                notifyAll();
            }
        }
    }
}
