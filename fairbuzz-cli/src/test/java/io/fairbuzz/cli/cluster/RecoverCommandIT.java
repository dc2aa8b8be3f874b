package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.Main;
import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.cli.launcher.NodeSlot;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.server.storage.Directories;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class RecoverCommandIT extends ClusterFixture {
    private final Map<String, String> peerAddresses = new HashMap<>();

    @ParameterizedTest
    @ValueSource(strings = {"n1", "n1,n2"})
    void survivorsServeOldRulingsAfterTheOverrideAndFillReplacementNodes(String lostNodes) throws Exception {
        startCluster(3, 3_000);
        try (HostClient host = new HostClient(getClientOptions("n3"))) {
            Ruling expectedRuling = playEmptyQuestion(host);
            String target = "/v1/rooms/" + expectedRuling.roomId() + "/questions/1/ruling?replica=local";
            assertThat(host.sendWithRetry("GET", target, null).join().status()).isEqualTo(200);
            assertThat(runRecover("n1", true)).as("while n1 is running").isEqualTo(1);

            cluster.killNode("n3");
            for (String nodeId : lostNodes.split(",", -1)) {
                cluster.killNode(nodeId);
                peerAddresses.remove(nodeId);
            }
            deleteWatermarks("n3");
            cluster.restartNode("n3");
            Polling.waitUntil(
                    () -> Files.readString(cluster.getLogFile("n3")).contains("fairbuzz recover"),
                    "n3 to ask for the override",
                    Duration.ofSeconds(90));
            assertThat(host.sendOnce(0, "GET", target, null).join().status()).isEqualTo(503);
            assertThat(runRecover(lostNodes, false)).isEqualTo(2);
            if (lostNodes.equals("n1")) {
                assertThat(runRecover(lostNodes, true))
                        .as("while confirm-disk would keep more")
                        .isEqualTo(1);
                assertThat(runRecover(lostNodes, true, true)).isZero();
            } else {
                assertThat(runRecover(lostNodes, true)).isZero();
            }

            cluster.waitUntilReady("n3");
            assertThat(host.awaitRuling(expectedRuling.roomId(), 1).join()).isEqualTo(expectedRuling);
            assertThat(playEmptyQuestion(host).roomId()).isNotEqualTo(expectedRuling.roomId());
            String nextTarget = "/v1/rooms/" + expectedRuling.roomId() + "/questions/2/ruling";
            assertThat(host.sendOnce(0, "GET", nextTarget, null).join().status())
                    .isEqualTo(503);

            cluster.addNodes(1);
            waitForStatus(
                    "a replica of each shard on n4",
                    status -> status.shards().stream()
                            .allMatch(shard -> shard.replicas().stream()
                                    .anyMatch(replica -> replica.nodeId().equals("n4")
                                            && Objects.equals(replica.lagEntries(), 0L))));
            cluster.addNodes(1);
            waitForStatus("full replication", status -> status.risks().isEmpty());
            cluster.stopNode("n3");
            cluster.restartNode("n3");
            cluster.waitUntilReady("n3");
            assertThat(host.awaitRuling(expectedRuling.roomId(), 1).join()).isEqualTo(expectedRuling);
        }
    }

    @Test
    void runningLoneSurvivorKeepsEveryRulingThatItHasServed() throws Exception {
        startCluster(3, 3_000);
        try (HostClient host = new HostClient(getClientOptions("n3"))) {
            List<Ruling> expectedRulings =
                    Stream.generate(() -> playEmptyQuestion(host)).limit(9).toList();
            for (Ruling ruling : expectedRulings) {
                String target = "/v1/rooms/" + ruling.roomId() + "/questions/1/ruling?replica=local";
                Polling.waitUntil(
                        () -> host.sendOnce(0, "GET", target, null).join().status() == 200,
                        "n3 to learn of the commit",
                        Duration.ofSeconds(10));
            }
            for (String nodeId : List.of("n1", "n2")) {
                cluster.killNode(nodeId);
                peerAddresses.remove(nodeId);
            }
            Thread.sleep(8_000); // n3 ceases to follow the lost leaders.

            assertThat(runRecover("n1,n2", true)).isZero();
            cluster.addNodes(2);

            waitForStatus(
                    "every shard to be healthy",
                    Duration.ofSeconds(60),
                    status -> status.shards().stream()
                            .allMatch(shard -> shard.state().equals("healthy")));
            assertThat(expectedRulings)
                    .allSatisfy(ruling -> assertThat(
                                    host.awaitRuling(ruling.roomId(), 1).join())
                            .isEqualTo(ruling));
            cluster.stopNode("n3");
            cluster.restartNode("n3");
            cluster.waitUntilReady("n3");
            assertThat(expectedRulings)
                    .allSatisfy(ruling -> assertThat(
                                    host.awaitRuling(ruling.roomId(), 1).join())
                            .isEqualTo(ruling));
        }
    }

    @Test
    void confirmedDiskContinuesItsGamesWhileAnotherNodeIsDown() throws Exception {
        startCluster(3, 3_000);
        waitUntilHealthy(3);
        try (HostClient host = new HostClient(getClientOptions("n3"))) {
            Ruling expectedRuling = playEmptyQuestion(host);
            cluster.killNode("n1");
            cluster.killNode("n2");
            deleteWatermarks("n2");
            cluster.restartNode("n2");
            waitForStatus(
                    "the advice",
                    status -> status.risks().stream()
                            .anyMatch(risk ->
                                    risk.startsWith("Start node n1") && risk.contains("fairbuzz confirm-disk")));

            assertThat(runConfirmDisk("n2", false)).isEqualTo(2);
            assertThat(runConfirmDisk("n1", true)).as("for a node that is down").isEqualTo(1);
            assertThat(runConfirmDisk("n2", true)).isZero();

            assertThat(host.awaitRuling(expectedRuling.roomId(), 1).join()).isEqualTo(expectedRuling);
            String nextTarget = "/v1/rooms/" + expectedRuling.roomId() + "/questions/2/ruling";
            assertThat(host.sendWithRetry("GET", nextTarget, null).join().status())
                    .as("not data_may_be_lost")
                    .isEqualTo(404);
        }
    }

    @Test
    void statusAdvisesRecoverIfAWaitingDiskIsEmpty() throws Exception {
        startCluster(3, 3_000);
        waitUntilHealthy(3);
        cluster.killNode("n1");
        cluster.killNode("n2");
        Directories.deleteAtomically(directory.resolve("n2/data"));
        cluster.restartNode("n2");

        waitForStatus(
                "the advice",
                status -> status.risks().stream()
                        .anyMatch(risk -> risk.startsWith("Start node n1")
                                && risk.contains("fairbuzz recover")
                                && !risk.contains("confirm-disk")));
    }

    private int runConfirmDisk(String nodeId, boolean acceptDataLoss) {
        return Main.createCommandLine()
                .execute(
                        "confirm-disk",
                        "--keys-dir=" + directory.resolve("keys"),
                        "--peers=" + peerAddresses.get(nodeId),
                        "--accept-data-loss=" + acceptDataLoss);
    }

    /** Has the effect of a reboot, after which a replica cannot prove that its disk is current. */
    private void deleteWatermarks(String nodeId) throws IOException {
        String dataDirectory = directory.resolve(nodeId).toRealPath() + "/";
        try (Stream<Path> files =
                Files.list(Path.of("/dev/shm/fairbuzz-" + Files.getAttribute(directory, "unix:uid")))) {
            for (Path file : files.toList()) {
                try {
                    if (Files.readString(file, StandardCharsets.ISO_8859_1).contains(dataDirectory)) {
                        Files.delete(file);
                    }
                } catch (NoSuchFileException _) {
                    // A node of another test has replaced it.
                }
            }
        }
    }

    @Test
    void replacementsJoinAlthoughTheControlSurvivorMissedAMapChange() throws Exception {
        startCluster(4, 15_000);
        waitForStatus("full replication", status -> status.risks().isEmpty());
        cluster.killNode("n3");
        waitForStatus(
                "n3 to be down",
                status -> status.nodes().stream().anyMatch(node -> node.state().equals("down")));
        Thread.sleep(2_000); // n4 receives that map with its next heartbeat.
        for (String nodeId : List.of("n1", "n2")) {
            cluster.killNode(nodeId);
            peerAddresses.remove(nodeId);
        }
        cluster.restartNode("n3");
        Polling.waitUntil(() -> runRecover("n1,n2", true) == 0, "recover to succeed", Duration.ofSeconds(90));

        cluster.addNodes(2);

        waitForStatus("full replication", status -> status.risks().isEmpty());
    }

    @Test
    void controlMembersWithEmptyDisksRejoinTheOtherNodesAfterTheOverride() throws Exception {
        startCluster(3, 60_000);
        cluster.addNodes(1); // No founder has it as a seed.
        try (HostClient host = new HostClient(getClientOptions("n4"))) {
            List<Integer> survivingShards = waitUntilHealthy(4).shards().stream()
                    .filter(shard -> shard.replicas().stream()
                            .anyMatch(replica -> replica.nodeId().equals("n4")))
                    .map(ClusterStatus.ShardStatus::shard)
                    .toList();
            Ruling expectedRuling = Stream.generate(() -> playEmptyQuestion(host))
                    .filter(ruling -> survivingShards.contains(RoomIds.parseShard(ruling.roomId())))
                    .findFirst()
                    .orElseThrow();
            String target = "/v1/rooms/" + expectedRuling.roomId() + "/questions/1/ruling?replica=local";
            assertThat(host.sendWithRetry("GET", target, null).join().status()).isEqualTo(200);
            List<String> founders = List.of("n1", "n2", "n3");
            founders.forEach(cluster::killNode);
            for (String nodeId : founders) {
                Directories.deleteRecursively(directory.resolve(nodeId, "data"));
                cluster.restartNode(nodeId);
            }

            Polling.waitUntil(
                    () -> Main.createCommandLine()
                                    .execute(
                                            "recover",
                                            "--keys-dir=" + directory.resolve("keys"),
                                            "--peers=" + String.join(",", peerAddresses.values()),
                                            "--accept-data-loss")
                            == 0,
                    "recover to succeed",
                    Duration.ofSeconds(90));

            waitUntilHealthy(4);
            assertThat(host.awaitRuling(expectedRuling.roomId(), 1).join()).isEqualTo(expectedRuling);
        }
    }

    private void startCluster(int nodeCount, int rebuildDelayMillis) throws Exception {
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, nodeCount)
                .withJvmOptions(List.of("-XX:TieredStopAtLevel=1"))
                .withNodeSettings(slot -> {
                    peerAddresses.put(slot.getNodeId(), NodeSlot.HOST + ":" + slot.getPeerPort());
                    return Map.of("cluster.rebuild_delay_ms", String.valueOf(rebuildDelayMillis));
                }));
    }

    private int runRecover(String lostNodes, boolean acceptDataLoss) {
        return runRecover(lostNodes, acceptDataLoss, false);
    }

    private int runRecover(String lostNodes, boolean acceptDataLoss, boolean disksMayBeOld) {
        return Main.createCommandLine()
                .execute(
                        "recover",
                        "--keys-dir=" + directory.resolve("keys"),
                        "--lost=" + lostNodes,
                        "--disks-may-be-old=" + disksMayBeOld,
                        "--peers=" + String.join(",", peerAddresses.values()),
                        "--accept-data-loss=" + acceptDataLoss);
    }
}
