package io.fairbuzz.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.cluster.map.MapCache;
import io.fairbuzz.server.cluster.planning.PlannerFixture;
import io.fairbuzz.server.config.HostPort;
import io.fairbuzz.server.config.Seed;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PeerAddressesTest {
    @Test
    void attemptsAlternateBetweenASeedAndAMapThatDisagree() {
        MapCache cache = new MapCache(0, List.of());
        cache.acceptChanges(List.of(PlannerFixture.formCluster(3).map.toSnapshot()));
        PeerAddresses addresses =
                new PeerAddresses(cache, List.of(Seed.parse("n1@other:1"), Seed.parse("n2@n2:1")), Map.of());

        assertThat(List.of("n1", "n2", "n1", "n2", "n1", "n3"))
                .map(nodeId -> addresses.findAddress(nodeId).getHostString())
                .containsExactly("other", "n2", "n1", "n2", "other", "n3");
    }

    @Test
    void unregisteredAddressIsTriedOnlyWithoutAControlLeaderAndARegisteredProcess() {
        MapCache cache = new MapCache(0, List.of());
        cache.acceptChanges(List.of(PlannerFixture.formCluster(3).map.toSnapshot()));
        PeerAddresses addresses = new PeerAddresses(cache, List.of(), Map.of());
        HostPort moved = HostPort.parse("moved:1");
        long firstNanos = System.nanoTime();
        long lastNanos = firstNanos + Duration.ofSeconds(6).toNanos();

        List.of("n1", "n2", "n3").forEach(nodeId -> addresses.recordHeartbeatAddress(nodeId, moved, true, firstNanos));
        addresses.recordHeartbeatAddress("n1", moved, true, lastNanos);
        addresses.recordHeartbeatAddress("n2", moved, false, lastNanos);
        addresses.recordHeartbeatAddress("n3", cache.findMember("n3").peerAddress(), true, lastNanos);
        addresses.recordHeartbeatAddress("n3", moved, true, lastNanos);

        assertThat(List.of("n1", "n1", "n1", "n3", "n3", "n2", "n2"))
                .map(nodeId -> addresses.findAddress(nodeId).getHostString())
                .containsExactly("n1", "moved", "n1", "n3", "n3", "n2", "n2");
        assertThat(List.of("n1", "n2", "n3"))
                .map(nodeId -> addresses.isCurrentProcess(nodeId, "moved:1"))
                .containsExactly(true, false, false);
        assertThat(addresses.isCurrentProcess(
                        "n2", cache.findMember("n2").peerAddress().toString()))
                .isTrue();
    }
}
