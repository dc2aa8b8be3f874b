package io.fairbuzz.server.cluster.map;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/** Measures the round trips from this node to the other zones. Each is the minimum of recent probes, so that no pause or load counts. Thread-safe. */
public final class ZoneDistances {
    public static final long PROBE_INTERVAL_MILLIS = 1000;

    /** A first probe includes a TLS handshake. */
    static final int MIN_SAMPLE_COUNT = 3;

    static final int MAX_SAMPLE_COUNT = 30;

    private final Map<String, Deque<Long>> samplesByZone = new HashMap<>();
    private final LongSupplier clockMicros;
    private int probeCount;
    private volatile long maxRoundTripMicros;

    ZoneDistances(LongSupplier clockMicros) {
        this.clockMicros = clockMicros;
    }

    /** Returns the round trip to the farthest zone, or 0 if there is no other zone or too few samples. */
    long getMaxRoundTripMicros() {
        return maxRoundTripMicros;
    }

    /** Probes the next zone in rotation, always through the same one of its live {@code members}, which keeps connections few. */
    public synchronized void probeNextZone(
            Member local, List<Member> members, Function<String, CompletableFuture<?>> probeNode) {
        Map<String, List<Member>> membersByZone = members.stream()
                .filter(member -> member.live() && !member.zone().equals(local.zone()))
                .collect(Collectors.groupingBy(Member::zone, TreeMap::new, Collectors.toList()));
        // A zone that is down keeps its samples, which then apply from the moment of its return.
        samplesByZone.keySet().retainAll(members.stream().map(Member::zone).collect(Collectors.toSet()));
        updateMaximum();
        if (!membersByZone.isEmpty()) {
            List<Member> peers =
                    List.copyOf(membersByZone.values()).get(Math.floorMod(probeCount++, membersByZone.size()));
            Member peer = peers.get(Math.floorMod(local.nodeId().hashCode(), peers.size()));
            long sentAt = clockMicros.getAsLong();
            probeNode.apply(peer.nodeId()).thenRun(() -> recordSample(peer.zone(), clockMicros.getAsLong() - sentAt));
        }
    }

    private synchronized void recordSample(String zone, long roundTripMicros) {
        Deque<Long> samples = samplesByZone.computeIfAbsent(zone, _ -> new ArrayDeque<>());
        samples.addLast(roundTripMicros);
        if (samples.size() > MAX_SAMPLE_COUNT) {
            samples.removeFirst();
        }
        updateMaximum();
    }

    private void updateMaximum() {
        maxRoundTripMicros = samplesByZone.values().stream()
                .filter(samples -> samples.size() >= MIN_SAMPLE_COUNT)
                .mapToLong(Collections::min)
                .max()
                .orElse(0);
    }
}
