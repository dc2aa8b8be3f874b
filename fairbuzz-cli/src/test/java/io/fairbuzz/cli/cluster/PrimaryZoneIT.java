package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.protocol.host.RoomRequest;
import io.fairbuzz.protocol.host.RoomSettings;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class PrimaryZoneIT extends ClusterFixture {
    @Test
    void roomIsLedFromItsZoneAndCanBeCreatedWithoutIt() throws Exception {
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 3)
                .withNodeSettings(slot -> Map.of("node.zone", "zone-" + slot.getNodeId(), "node.shard_count", "2")));
        ClusterStatus status = waitUntilHealthy(3);
        try (HostClient host = new HostClient(getClientOptions("n1"))) {
            for (String nodeId : new String[] {"n2", "n2", "n2", "n3", "n1"}) {
                int shardId = RoomIds.parseShard(createRoom(host, "zone-" + nodeId));
                assertThat(status.shards())
                        .filteredOn(shard -> shard.shard() == shardId)
                        .extracting(ClusterStatus.ShardStatus::leader)
                        .containsExactly(nodeId);
            }

            cluster.killNode("n2");
            assertThat(createRoom(host, "zone-n2")).isNotEqualTo(createRoom(host, "removed-zone"));
        }
    }

    private static String createRoom(HostClient host, String zone) {
        return host.createRoom(RoomRequest.of(RoomSettings.DEFAULT)
                        .withExpectedPlayers(1000)
                        .withPrimaryZone(zone))
                .join();
    }
}
