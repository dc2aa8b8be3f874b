package io.fairbuzz.server.cluster.map;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.config.HostPort;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ZoneDistancesTest {
    private static final Member LOCAL = createMember("n1", "a");
    private static final List<Member> MEMBERS =
            List.of(LOCAL, createMember("n2", "b"), createMember("n3", "c"), createMember("n4", "a"));

    private long nowMicros;
    private final ZoneDistances distances = new ZoneDistances(() -> nowMicros);

    @Test
    void ignoresHandshakesAndPauses() {
        probeZones(ZoneDistances.MIN_SAMPLE_COUNT - 1, Map.of("n2", 900_000L, "n3", 900_000L));
        assertThat(distances.getMaxRoundTripMicros()).isZero();

        probeZones(1, Map.of("n2", 40_000L, "n3", 60_000L));
        probeZones(10, Map.of("n2", 900_000L, "n3", 900_000L));
        assertThat(distances.getMaxRoundTripMicros()).isEqualTo(60_000);
    }

    @Test
    void followsALongerRouteAndARemovedZone() {
        probeZones(5, Map.of("n2", 40_000L, "n3", 60_000L));
        probeZones(ZoneDistances.MAX_SAMPLE_COUNT, Map.of("n2", 40_000L, "n3", 90_000L));
        assertThat(distances.getMaxRoundTripMicros()).isEqualTo(90_000);

        distances.probeNextZone(LOCAL, MEMBERS.subList(0, 2), _ -> new CompletableFuture<>());
        assertThat(distances.getMaxRoundTripMicros()).isEqualTo(40_000);
    }

    @Test
    void probesNobodyInASingleZone() {
        distances.probeNextZone(LOCAL, List.of(LOCAL, MEMBERS.getLast()), nodeId -> {
            throw new AssertionError("probed " + nodeId);
        });
        assertThat(distances.getMaxRoundTripMicros()).isZero();
    }

    private void probeZones(int sampleCount, Map<String, Long> roundTripsByNode) {
        for (int index = 0; index < sampleCount * roundTripsByNode.size(); index++) {
            distances.probeNextZone(LOCAL, MEMBERS, nodeId -> {
                nowMicros += roundTripsByNode.get(nodeId);
                return CompletableFuture.completedFuture(null);
            });
        }
    }

    private static Member createMember(String nodeId, String zone) {
        return new Member(nodeId, "http://" + nodeId, new HostPort(nodeId, 7401), nodeId, zone, true, false);
    }
}
