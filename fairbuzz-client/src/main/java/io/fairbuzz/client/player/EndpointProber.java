package io.fairbuzz.client.player;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** A session's pending probes and their timeouts. */
final class EndpointProber {
    private static final long PROBE_TIMEOUT_MICROS = 4_000_000;
    private static final long NEVER = Long.MAX_VALUE;

    private final List<Probe> pendingProbes = new ArrayList<>();
    private final Connector connector;
    private final Scheduler scheduler;
    private final BiConsumer<String, Boolean> resultListener;
    private long startMicros = NEVER;

    private record Probe(String endpoint, CompletableFuture<Boolean> result) {}

    /** {@code resultListener} is called from a timer, and not for a canceled probe. */
    EndpointProber(Connector connector, Scheduler scheduler, BiConsumer<String, Boolean> resultListener) {
        this.connector = connector;
        this.scheduler = scheduler;
        this.resultListener = resultListener;
    }

    /** Returns the time of the first probe since {@link #cancelProbes}, or {@link Long#MAX_VALUE}. */
    long getStartMicros() {
        return startMicros;
    }

    void probeEndpoint(String endpoint) {
        startMicros = Math.min(startMicros, scheduler.getTimeMicros());
        Probe probe = new Probe(endpoint, connector.probeEndpoint(endpoint));
        pendingProbes.add(probe);
        probe.result().thenAccept(isAvailable -> scheduler.scheduleAfter(0, () -> completeProbe(probe, isAvailable)));
        scheduler.scheduleAfter(PROBE_TIMEOUT_MICROS, () -> completeProbe(probe, false));
    }

    void cancelProbes() {
        startMicros = NEVER;
        while (!pendingProbes.isEmpty()) {
            pendingProbes.remove(0).result().cancel(false);
        }
    }

    private void completeProbe(Probe probe, boolean isAvailable) {
        if (pendingProbes.remove(probe)) {
            probe.result().cancel(false);
            resultListener.accept(probe.endpoint(), isAvailable);
        }
    }
}
