package io.fairbuzz.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.MapCache;
import io.fairbuzz.server.cluster.map.MapEditor;
import io.fairbuzz.server.cluster.planning.PlannerFixture;
import io.fairbuzz.server.config.HostPort;
import io.fairbuzz.server.config.Seed;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
    void processAtASeedsAddressIsDroppedOnlyIfTheRegisteredOneAnswers() {
        MapCache cache = new MapCache(0, List.of());
        cache.acceptChanges(List.of(PlannerFixture.formCluster(3).map.toSnapshot()));
        PeerAddresses addresses = new PeerAddresses(cache, List.of(Seed.parse("n2@former:1")), Map.of());
        long firstNanos = System.nanoTime();
        for (long nanos : List.of(firstNanos, firstNanos + Duration.ofSeconds(6).toNanos())) {
            addresses.recordHeartbeatAddress("n2", HostPort.parse("former:1"), true, nanos);
        }

        addresses.probeDisputedMembers(_ -> CompletableFuture.completedFuture(cache.findMember("n3")));
        assertThat(addresses.isReplaced("n2", "former:1")).isFalse();
        assertThat(addresses.isCurrentProcess("n2", "former:1")).isTrue();

        addresses.probeDisputedMembers(_ -> CompletableFuture.completedFuture(cache.findMember("n2")));
        assertThat(addresses.isReplaced("n2", "former:1")).isTrue();
        assertThat(addresses.findAddress("n2").getHostString()).isEqualTo("n2");
        assertThat(addresses.isCurrentProcess("n2", "former:1")).isFalse();
    }

    @Test
    void processWithoutAnAddressCountsOnlyUntilTheUpgradeHasEnded() {
        MapCache cache = new MapCache(0, List.of());
        PeerAddresses addresses = new PeerAddresses(cache, List.of(), Map.of());
        assertThat(addresses.isCurrentProcess("n2", "")).isTrue();

        MapEditor editor = new MapEditor(ClusterMap.EMPTY);
        editor.protocolVersion = NodeProtocol.VERSION_6;
        cache.acceptChanges(List.of(editor.computeChange("cluster")));

        assertThat(addresses.isCurrentProcess("n2", "")).isFalse();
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
