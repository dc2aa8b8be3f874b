package io.fairbuzz.server.cluster;

import io.fairbuzz.server.transport.TransportException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Tells a starting node whether its data directory belongs to the cluster that its configuration names. Refused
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
     * Takes one request to each seed. Completes with the refusals if most seeds belong to another cluster, and with an
     * empty list as soon as that is ruled out.
     */
    static CompletableFuture<List<String>> findMajorityRefusals(List<? extends CompletableFuture<?>> requests) {
        SeedCheck check = new SeedCheck(requests.size());
        requests.forEach(request -> request.whenComplete((_, failure) -> check.recordOutcome(failure)));
        return check.result;
    }

    private synchronized void recordOutcome(@Nullable Throwable failure) {
        if (failure != null
                && failure.getCause() instanceof TransportException cause
                && cause.getReason() == TransportException.Reason.OTHER_CLUSTER) {
            refusals.add(String.valueOf(cause.getMessage()));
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
