package io.fairbuzz.cli.cluster;

import io.fairbuzz.protocol.cluster.ClusterStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Empties nodes so that they can be removed. */
@Command(
        name = "drain",
        description = "Moves all leadership, players and replicas off nodes, and waits until they are empty.")
public final class DrainCommand implements Callable<Integer> {
    private static final long POLL_INTERVAL_MILLIS = 500;

    @Mixin
    private ClusterAccess access;

    @Parameters(arity = "1..*", paramLabel = "NODE_ID", description = "The nodes to drain.")
    private List<String> nodeIds;

    @Option(names = "--cancel", description = "Returns the nodes to service.")
    private boolean cancel;

    @Option(
            names = "--timeout-s",
            paramLabel = "SECONDS",
            defaultValue = "3600",
            description = "How long to wait. The drain continues afterward (default: ${DEFAULT-VALUE}).")
    private int timeoutSeconds;

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (AdminClient client = new AdminClient(access.resolveOptions())) {
            for (String nodeId : nodeIds) {
                client.setDraining(nodeId, !cancel);
                System.out.println(nodeId + (cancel ? " is back in service" : " is draining"));
            }
            if (!cancel) {
                waitUntilDrained(client);
                System.out.println("Drained; safe to stop: " + String.join(" ", nodeIds));
            }
        }
        return 0;
    }

    private void waitUntilDrained(AdminClient client) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
        List<String> previousProgress = List.of();
        while (true) {
            ClusterStatus status = client.getStatus();
            List<String> progress = status.nodes().stream()
                    .filter(node ->
                            nodeIds.contains(node.nodeId()) && !node.state().equals("drained"))
                    .map(node -> "%s has %d replicas and %d players"
                            .formatted(node.nodeId(), node.replicaCount(), node.playerCount()))
                    .toList();
            // Without a control leader the status is a cached map, which may lack the nodes.
            if (progress.isEmpty() && status.controlLeader() != null) {
                return;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException(
                        "not drained after --timeout-s " + timeoutSeconds + ": " + String.join("; ", progress));
            }
            if (!progress.equals(previousProgress)) {
                System.out.println(String.join("; ", progress));
                previousProgress = progress;
            }
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
    }
}
