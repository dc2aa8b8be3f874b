package io.fairbuzz.server.cluster;

import static io.fairbuzz.server.cluster.FollowerLinkMonitor.MAX_UNANSWERED_PROBE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.cluster.planning.PlannerFixture;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FollowerLinkMonitorTest {
    private final CompletableFuture<Void> delayedReply = new CompletableFuture<>();
    private final FollowerLinkMonitor monitor = new FollowerLinkMonitor(
            nodeId -> nodeId.equals("n3") ? delayedReply : CompletableFuture.completedFuture(null));

    @Test
    void reportsANodeUntilItAnswers() {
        sendProbes(MAX_UNANSWERED_PROBE_COUNT);
        assertThat(monitor.listUnreachableNodeIds()).isEmpty();
        sendProbes(1);
        assertThat(monitor.listUnreachableNodeIds()).containsExactly("n3");

        delayedReply.complete(null);
        assertThat(monitor.listUnreachableNodeIds()).isEmpty();
    }

    @Test
    void restartsTheCountOfANodeThatWasDown() {
        sendProbes(MAX_UNANSWERED_PROBE_COUNT);
        monitor.probeNodes(Set.of("n2"));
        sendProbes(MAX_UNANSWERED_PROBE_COUNT);

        assertThat(monitor.listUnreachableNodeIds()).isEmpty();
    }

    @Test
    void statusReportsAFailedLinkOnlyBetweenRunningNodes() {
        PlannerFixture cluster = PlannerFixture.formCluster(3);
        sendProbes(MAX_UNANSWERED_PROBE_COUNT + 1);
        cluster.unreachableFollowerIds.put("n1", monitor.listUnreachableNodeIds());
        cluster.runSeconds(1);
        assertThat(cluster.getStatus().risks()).singleElement().asString().startsWith("Node n1 cannot reach node n3");

        cluster.runningNodes.remove("n3");
        cluster.runSeconds(6);
        assertThat(cluster.getStatus().risks())
                .contains("Node n3 is down. Start it, or drain it if it is lost.")
                .noneMatch(risk -> risk.contains("cannot reach"));
    }

    private void sendProbes(int probeCount) {
        IntStream.range(0, probeCount).forEach(_ -> monitor.probeNodes(Set.of("n2", "n3")));
    }
}
