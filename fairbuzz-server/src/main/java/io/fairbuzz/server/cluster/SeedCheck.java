package io.fairbuzz.server.cluster;

import io.fairbuzz.server.auth.SecurityReport;
import io.fairbuzz.server.transport.TransportException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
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
                : "client.keys_file has another stamp_key than most of cluster.seeds, so this node would refuse valid answers. Copy the file of node "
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
