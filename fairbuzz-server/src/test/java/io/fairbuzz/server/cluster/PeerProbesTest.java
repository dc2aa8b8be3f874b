package io.fairbuzz.server.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.auth.SecurityReport;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.heartbeat.LoadReport;
import io.fairbuzz.server.cluster.heartbeat.NodeCapacity;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.config.ClusterConfig;
import io.fairbuzz.server.config.HostPort;
import io.fairbuzz.server.config.Seed;
import io.fairbuzz.server.metrics.LagMeter;
import io.fairbuzz.server.storage.DiskSpace;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The decisions that a node takes from probes of its peers. */
class PeerProbesTest {
    private static final CompletableFuture<Heartbeat> UNREACHABLE =
            CompletableFuture.failedFuture(new IOException("connection refused"));
    private static final long SECOND_NANOS = 1_000_000_000L;

    @Test
    void foundingWaitsUntilEverySeedReportsThatItHasNoMap() {
        ClusterConfig config = new ClusterConfig(
                List.of("n1"),
                List.of(Seed.parse("n1@n1:1"), Seed.parse("n4@n4:1")),
                1,
                1,
                List.of(),
                0,
                Duration.ofSeconds(1),
                List.of(),
                true);

        assertThat(SeedCheck.canFoundCluster(config, _ -> UNREACHABLE)).isFalse();
        assertThat(SeedCheck.canFoundCluster(config, _ -> createProbe(7, "a", 0, false)))
                .isFalse();
        assertThat(SeedCheck.canFoundCluster(config, _ -> createProbe(0, "a", 0, false)))
                .isTrue();
    }

    @Test
    void unreachableSeedsDoNotConfirmAStampKey() {
        SecurityReport local = createSecurityReport("a");
        CompletableFuture<Heartbeat> otherKey = createProbe(7, "b", 0, false);

        assertThat(SeedCheck.findStampKeyRefusals(List.of(UNREACHABLE, UNREACHABLE, otherKey), local)
                        .join())
                .hasSize(1);
        assertThat(SeedCheck.findStampKeyRefusals(List.of(createProbe(7, "a", 0, false), otherKey), local)
                        .join())
                .isEmpty();
        assertThat(SeedCheck.findStampKeyRefusals(List.of(createProbe(0, "b", 0, false)), local)
                        .join())
                .isEmpty();
    }

    @Test
    void handoverAvoidsSlowAndDisconnectedFollowers() {
        SuccessorSelector selector = new SuccessorSelector(
                nodeId -> createProbe(7, "a", nodeId.equals("slow") ? 600 : 1, nodeId.equals("disconnected")),
                () -> LoadReport.EMPTY);

        assertThat(selector.selectSuccessor(0, List.of("slow"), false, 0).join())
                .isEmpty();
        assertThat(selector.selectSuccessor(0, List.of("disconnected", "slow", "fast"), true, 0)
                        .join())
                .contains("fast");
        assertThat(selector.selectSuccessor(0, List.of("disconnected", "slow"), true, 0)
                        .join())
                .contains("slow");
    }

    @ParameterizedTest
    @CsvSource({"3000, 10, false, false", "3000, 10, true, true", "400, 10, false, true", "600, 3000, false, true"})
    void optionalHandoverAvoidsAFollowerWithHighLag(
            int lagMillis, int localLagMillis, boolean required, boolean expected) {
        SuccessorSelector selector = new SuccessorSelector(
                _ -> createProbe(7, "a", createLoadReport(lagMillis), false), () -> createLoadReport(localLagMillis));

        assertThat(selector.selectSuccessor(0, List.of("n2"), required, 0)
                        .join()
                        .isPresent())
                .isEqualTo(expected);
    }

    @Test
    void failedHandoversBackOffUnlessRequired() {
        SuccessorSelector selector = new SuccessorSelector(_ -> createProbe(7, "a", 1, false), () -> LoadReport.EMPTY);
        selector.recordHandover(0, false, 0);
        selector.recordHandover(0, false, 0);

        assertThat(selector.selectSuccessor(0, List.of("n2"), false, 19 * SECOND_NANOS)
                        .join())
                .isEmpty();
        assertThat(selector.selectSuccessor(0, List.of("n2"), true, 19 * SECOND_NANOS)
                        .join())
                .contains("n2");
        assertThat(selector.selectSuccessor(0, List.of("n2"), false, 20 * SECOND_NANOS)
                        .join())
                .contains("n2");
    }

    private static SecurityReport createSecurityReport(String stampKeyFingerprint) {
        return new SecurityReport(Map.of("stamp_key", stampKeyFingerprint), List.of());
    }

    /** The node is ready if {@code mapVersion} is positive. */
    private static CompletableFuture<Heartbeat> createProbe(
            long mapVersion, String stampKeyFingerprint, int logSyncMillis, boolean leaderless) {
        return createProbe(
                mapVersion,
                stampKeyFingerprint,
                new LoadReport(true, Map.of(), Map.of(), null, logSyncMillis, false, NodeCapacity.UNKNOWN),
                leaderless);
    }

    private static LoadReport createLoadReport(int lagMillis) {
        return new LoadReport(
                true, Map.of(), Map.of(), new LagMeter.Sample(1, lagMillis), 1, false, NodeCapacity.UNKNOWN);
    }

    private static CompletableFuture<Heartbeat> createProbe(
            long mapVersion, String stampKeyFingerprint, LoadReport load, boolean leaderless) {
        return completedFuture(new Heartbeat(
                new Member("n2", "http://n2", new HostPort("n2", 1), "m2", "z0", true, false),
                4,
                mapVersion,
                mapVersion,
                mapVersion > 0,
                0,
                new DiskSpace(1, 1),
                List.of(new Heartbeat.ReplicaReport(0, false, false, 1, 1, 0, 0, List.of(), leaderless, 3, false)),
                load,
                List.of(),
                List.of(),
                List.of(),
                createSecurityReport(stampKeyFingerprint)));
    }
}
