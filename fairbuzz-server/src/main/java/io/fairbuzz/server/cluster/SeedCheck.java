package io.fairbuzz.server.cluster;

import io.fairbuzz.server.auth.SecurityReport;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.config.Seed;
import io.fairbuzz.server.transport.TransportException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells a starting node whether its data directory and stamp key are those of the cluster that its seeds form. Refused
 * connections alone would not stop a directory that holds a quorum by itself, such as that of a one-node cluster.
 */
final class SeedCheck {
    private final int seedCount;
    private final List<String> refusals = new ArrayList<>();
    private final CompletableFuture<List<String>> result = new CompletableFuture<>();
    private int otherOutcomeCount;

    private SeedCheck(int seedCount) {
        this.seedCount = seedCount;
    }

    /**
     * Takes one probe of each seed. Completes with the refusals if most seeds differ from this node, and with an empty list as
     * soon as that is ruled out.
     */
    static CompletableFuture<List<String>> findMajorityRefusals(
            List<CompletableFuture<Heartbeat>> probes, Path dataDirectory, SecurityReport localSecurity) {
        SeedCheck check = new SeedCheck(probes.size());
        probes.forEach(probe -> probe.whenComplete((heartbeat, failure) -> check.recordOutcome(
                failure == null
                        ? findKeyRefusal(heartbeat, localSecurity)
                        : findClusterRefusal(failure, dataDirectory))));
        return check.result;
    }

    /**
     * Takes one probe of each of some other nodes. Completes with a refusal if more ready nodes have another stamp key than nodes have this one, and with an
     * empty list as soon as that is ruled out. Unreachable nodes do not count.
     */
    static CompletableFuture<List<String>> findStampKeyRefusals(
            List<CompletableFuture<Heartbeat>> probes, SecurityReport localSecurity) {
        CompletableFuture<List<String>> result = new CompletableFuture<>();
        Runnable evaluateProbes = () -> {
            List<String> refusals = new ArrayList<>();
            int pendingCount = 0;
            int equalCount = 0;
            for (CompletableFuture<Heartbeat> probe : probes) {
                if (!probe.isDone()) {
                    pendingCount++;
                } else if (!probe.isCompletedExceptionally()) {
                    Heartbeat peer = probe.join();
                    String refusal = findKeyRefusal(peer, localSecurity);
                    if (refusal != null && peer.ready()) {
                        refusals.add(refusal);
                    } else if (refusal == null && peer.security() != null) {
                        equalCount++;
                    }
                }
            }
            if (refusals.size() + pendingCount <= equalCount) {
                result.complete(List.of());
            } else if (refusals.size() > equalCount + pendingCount) {
                result.complete(refusals);
            }
        };
        probes.forEach(probe -> probe.whenComplete((_, _) -> evaluateProbes.run()));
        evaluateProbes.run();
        return result;
    }

    /**
     * Blocks, and returns whether every seed that is not a founder has answered that it has no map. A silent one may be a member of an existing cluster.
     * The founders need no probe, because the first map waits for the heartbeats of all of them.
     */
    static boolean canFoundCluster(ClusterConfig config, Function<String, CompletableFuture<Heartbeat>> probeNode) {
        return config.seeds().stream()
                .map(Seed::nodeId)
                .filter(nodeId -> !config.founders().contains(nodeId))
                .allMatch(nodeId -> probeNode
                        .apply(nodeId)
                        .handle((seed, failure) -> failure == null && seed.mapVersion() == 0)
                        .join());
    }

    private static @Nullable String findClusterRefusal(Throwable failure, Path dataDirectory) {
        return failure.getCause() instanceof TransportException cause
                        && cause.getReason() == TransportException.Reason.OTHER_CLUSTER
                ? "node.data_dir=" + dataDirectory + " belongs to another cluster than most of cluster.seeds: "
                        + cause.getMessage() + ". Start this node with its own directory or an empty one"
                : null;
    }

    private static @Nullable String findKeyRefusal(Heartbeat seed, SecurityReport localSecurity) {
        return seed.security() == null || seed.security().hasEqualStampKey(localSecurity)
                ? null
                : "client.keys_file has another stamp_key than most of cluster.seeds or of the running nodes, so this node would refuse valid answers. Copy the file of node "
                        + seed.member().nodeId();
    }

    private synchronized void recordOutcome(@Nullable String refusal) {
        if (refusal != null) {
            refusals.add(refusal);
        } else {
            otherOutcomeCount++;
        }
        if (2 * refusals.size() > seedCount) {
            result.complete(List.copyOf(refusals));
        } else if (2 * otherOutcomeCount >= seedCount) {
            result.complete(List.of());
        }
    }
}
