package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.loadtest.faults.DiskImage;
import io.fairbuzz.protocol.cluster.ClusterManifest.NodeEntry;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.protocol.cluster.ClusterStatus.NodeStatus;
import io.fairbuzz.protocol.cluster.ClusterStatus.ReplicaStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Changes the membership while the load generator plays rounds and checks their history. */
@Tag("slow")
class MembershipUnderLoadIT extends ClusterFixture {
    @Test
    void growsToTwelveNodesDrainsToSixAndRestartsEach() throws Exception {
        cluster = LocalCluster.start(
                LocalClusterOptions.of(directory, 3).withJvmOptions(List.of("-XX:ActiveProcessorCount=2")));
        try (BackgroundLoad oldRooms = BackgroundLoad.startLoad(cluster.getManifestFile(), 50)) {
            cluster.addNodes(9);
            assertThat(waitUntilHealthy(12).nodes())
                    .extracting(NodeStatus::replicaCount)
                    .containsOnly(3);

            try (BackgroundLoad newRooms = BackgroundLoad.startLoad(cluster.getManifestFile(), 38)) {
                assertThat(runCommand("drain", "n1", "n4", "n5", "n6", "n7", "n8"))
                        .isZero();
                List.of("n1", "n4", "n5", "n6", "n7", "n8").forEach(cluster::stopNode);
                waitUntilHealthy(6);
                for (String nodeId : List.of("n2", "n3", "n9", "n10", "n11", "n12")) {
                    cluster.stopNode(nodeId);
                    cluster.restartNode(nodeId);
                    cluster.waitUntilReady(nodeId);
                }
                waitUntilHealthy(6);
                oldRooms.assertStillPlaying();
                newRooms.assertStillPlaying();
                oldRooms.assertPassed();
                newRooms.assertPassed();
            }
        }
    }

    @Test
    void rebuildsALostMachineAndAcceptsItsReturnWithOldDisks() throws Exception {
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 10)
                .withNodeSettings(
                        slot -> Map.of("node.machine", "m" + slot.index() % 4, "cluster.rebuild_delay_ms", "3000")));
        List<String> lostNodeIds = List.of("n1", "n5", "n9");
        try (BackgroundLoad load = BackgroundLoad.startLoad(cluster.getManifestFile(), 25)) {
            lostNodeIds.forEach(cluster::killNode);
            waitForStatus(
                    "the removal of " + lostNodeIds, status -> status.nodes().size() == 7);
            ClusterStatus rebuilt = waitUntilHealthy(7);
            assertThat(rebuilt.controlMembers()).hasSize(3);
            assertThat(rebuilt.shards())
                    .hasSize(10)
                    .allMatch(shard -> shard.replicas().size() == 3);

            for (String nodeId : lostNodeIds) {
                cluster.restartNode(nodeId);
            }
            waitUntilHealthy(10);
            load.assertStillPlaying();
            load.assertPassed();
        }
    }

    @Test
    void playsWithoutAControlQuorum() throws Exception {
        // With 5 replicas, every shard outlasts the loss of 2 of the 3 control members.
        LocalCluster.initializeDirectory(directory, 7, Map.of("cluster.replication_factor", "5"));
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 7));
        try (BackgroundLoad load = BackgroundLoad.startLoad(cluster.getManifestFile(), 14)) {
            long killedAt = System.currentTimeMillis() * 1000;
            cluster.killNode("n1");
            cluster.killNode("n2");
            waitForStatus("the loss of the control leader", status -> status.controlLeader() == null);
            try (HostClient host = new HostClient(getClientOptions())) {
                assertThat(playEmptyQuestion(host).question()).isEqualTo(1);
            }
            load.waitForRound(7);

            long restartedAt = System.currentTimeMillis() * 1000;
            cluster.restartNode("n1");
            cluster.restartNode("n2");
            waitUntilHealthy(7);
            load.assertPassed();
            var waits = load.readRulingWaits();
            var rooms = load.readRooms();
            assertThat(waits).isNotEmpty();
            // A leave during the failover can be lost. That room waits out the reconnect allowance, but not the control
            // outage.
            assertThat(waits).filteredOn(wait -> wait.maxMillis() > 10_000).allSatisfy(wait -> {
                var room = rooms.stream()
                        .filter(each -> each.roomIndex == wait.roomIndex())
                        .findFirst()
                        .orElseThrow();
                long ruledAt = room.findFirstRulingReadAt(wait.round());
                assertThat(room.players)
                        .anyMatch(
                                player -> player.leftAt > killedAt - 1_000_000 && player.leftAt < killedAt + 7_000_000);
                // The reconnect allowance, max_link_delay_ms, and 4 s for the election.
                assertThat(wait.maxMillis()).isLessThan(8_200 + 3_000 + 4_000);
                assertThat(ruledAt).isBetween(killedAt, restartedAt);
            });
        }
    }

    @Test
    void recoversAnEmptyDiskWithoutAControlGroup() throws Exception {
        // n1 is the whole control group. It shares a shard with at most 6 of the 8 other nodes.
        LocalCluster.initializeDirectory(directory, 9, Map.of("cluster.founders", "n1"));
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 9));
        List<String> affectedNodeIds = waitUntilHealthy(9).shards().stream()
                .map(shard ->
                        shard.replicas().stream().map(ReplicaStatus::nodeId).toList())
                .filter(replicas -> replicas.contains("n1"))
                .flatMap(List::stream)
                .toList();
        NodeEntry wipedNode = cluster.getManifest().nodes().stream()
                .filter(node -> !affectedNodeIds.contains(node.nodeId()))
                .findFirst()
                .orElseThrow();
        try (BackgroundLoad load = BackgroundLoad.startLoad(cluster.getManifestFile(), 12)) {
            cluster.killNode("n1");
            cluster.killNode(wipedNode.nodeId());
            DiskImage.emptyDirectory(Path.of(wipedNode.dataDir()));
            cluster.restartNode(wipedNode.nodeId());
            cluster.waitUntilReady(wipedNode.nodeId());

            cluster.restartNode("n1");
            waitUntilHealthy(9);
            load.assertStillPlaying();
            load.assertPassed();
        }
    }
}
