package io.fairbuzz.server.cluster;

import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.MapCache;
import io.fairbuzz.server.cluster.map.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a platform that starts and stops processes decide whether this node is in service. A start cancels the node's drain, and
 * a stop drains the node if {@code scaleDownFile} exists. See journal/decisions/kubernetes.md.
 */
public final class AutomaticDrain implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(AutomaticDrain.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    private final String nodeId;
    private final Path scaleDownFile;
    private final MapCache cache;
    private final ClusterAdmin control;
    private final Thread cancelThread =
            Thread.ofPlatform().name("cluster-cancel-drain").daemon().unstarted(this::cancelDrain);

    private AutomaticDrain(String nodeId, Path scaleDownFile, MapCache cache, ClusterAdmin control) {
        this.nodeId = nodeId;
        this.scaleDownFile = scaleDownFile;
        this.cache = cache;
        this.control = control;
    }

    /** Deletes the {@code scaleDownFile} of an earlier process, and cancels a drain of {@code nodeId} in the background. */
    public static AutomaticDrain start(String nodeId, Path scaleDownFile, MapCache cache, ClusterAdmin control)
            throws IOException {
        Files.deleteIfExists(scaleDownFile);
        AutomaticDrain drain = new AutomaticDrain(nodeId, scaleDownFile, cache, control);
        drain.cancelThread.start();
        return drain;
    }

    /**
     * Blocks while {@code scaleDownFile} exists and this node has a replica. There is no timeout, and a refused drain is requested
     * again: nodes that stop together without a drain can take a shard's majority with them.
     */
    public void drainIfScaledDown() throws InterruptedException {
        close();
        if (Files.exists(scaleDownFile)) {
            LOGGER.info("Draining node {}, because node.scale_down_file={} exists", nodeId, scaleDownFile);
            requestDrainingUntil(true, () -> !Files.exists(scaleDownFile), this::isDrained);
        }
    }

    @Override
    public void close() {
        cancelThread.interrupt();
    }

    private void cancelDrain() {
        try {
            requestDrainingUntil(false, () -> false, this::isInService);
        } catch (InterruptedException _) {
            // The node is stopping.
        }
    }

    /** {@code isComplete} is evaluated on a confirmed map, and {@code isCanceled} also while the control group has no leader. */
    private void requestDrainingUntil(boolean draining, BooleanSupplier isCanceled, BooleanSupplier isComplete)
            throws InterruptedException {
        String loggedFailure = null;
        while (!isCanceled.getAsBoolean()) {
            try {
                control.confirmMap().get();
                if (isComplete.getAsBoolean()) {
                    return;
                }
                Member member = cache.findMember(nodeId);
                if (member != null && member.draining() != draining) {
                    control.setDraining(nodeId, draining, null, null).get();
                }
            } catch (ExecutionException exception) {
                String failure = Objects.requireNonNullElse(exception.getCause(), exception)
                        .getMessage();
                // A starting node normally waits for the control group, and logs that itself.
                if (draining && !Objects.equals(failure, loggedFailure)) {
                    LOGGER.warn("Node {} keeps running until it can be drained: {}", nodeId, failure);
                    loggedFailure = failure;
                }
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    private boolean isInService() {
        Member member = cache.findMember(nodeId);
        return member != null && !member.draining();
    }

    private boolean isDrained() {
        ClusterMap map = cache.getMap();
        Member member = map.findMember(nodeId);
        return member != null
                && member.draining()
                && map.getAssignments().stream()
                        .noneMatch(assignment -> assignment.getHosts().contains(nodeId));
    }
}
