package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.player.PlayerClient;
import io.fairbuzz.client.player.PlayerListener;
import io.fairbuzz.client.player.PlayerSession;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.player.ServerMessage;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ClusterCommandsIT extends ClusterFixture {
    @Test
    void aRulingSurvivesTheReplacementOfAFounderAndARestartOnOtherPorts() throws Exception {
        cluster = startCluster(3);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(cluster.getManifestFile())))
                .isEqualTo("rw-------");
        Ruling expectedRuling;
        try (HostClient host = new HostClient(getClientOptions())) {
            expectedRuling = playEmptyQuestion(host);
            assertThat(host.sendWithRetry(0, "GET", "/v1/rooms/r99-0123456789abcdef", null)
                            .join()
                            .status())
                    .isEqualTo(404);
        }
        assertThat(runCommand("drain", "n1"))
                .as("a drain that leaves 2 machines")
                .isEqualTo(1);
        assertDrainWithFixedKeyIsRefused();

        cluster.addNodes(1);
        waitUntilHealthy(4);
        assertDrainWithFixedKeyIsRefused();
        cancelDrainWithFixedKey();
        assertThat(runCommand("drain", "n1")).isZero();
        assertThat(waitUntilHealthy(3).controlMembers()).containsExactlyInAnyOrder("n2", "n3", "n4");
        assertThat(runCommand("status")).isZero();
        assertJoinSucceedsThrough("n1");

        cluster.close();
        cluster = startCluster(4);
        try (HostClient host = new HostClient(getClientOptions("n4"))) {
            String target = "/v1/rooms/" + expectedRuling.roomId() + "/questions/1/ruling?replica=local";
            assertThat(host.sendWithRetry("GET", target, null).join().decodeBody(Ruling.class))
                    .isEqualTo(expectedRuling);
        }
        cancelDrainWithFixedKey();
        try (AdminClient admin = new AdminClient(getClientOptions("n4"))) {
            assertThat(admin.getStatus().nodes())
                    .as("the nodes after the retry of a cancellation that preceded the drain")
                    .anyMatch(node -> node.nodeId().equals("n1") && node.state().startsWith("drain"));
        }
    }

    private void assertDrainWithFixedKeyIsRefused() throws Exception {
        try (HostClient host = new HostClient(getClientOptions("n2"))) {
            assertThat(host.sendWithRetry("PUT", "/v1/cluster/nodes/n1/drain?idempotency_key=refused", null)
                            .join()
                            .status())
                    .isEqualTo(409);
        }
    }

    private void cancelDrainWithFixedKey() throws Exception {
        try (HostClient host = new HostClient(getClientOptions("n2"))) {
            host.sendWithRetry("DELETE", "/v1/cluster/nodes/n1/drain?idempotency_key=key", null)
                    .join()
                    .requireSuccess();
        }
    }

    private void assertJoinSucceedsThrough(String nodeId) throws Exception {
        String endpoint =
                "ws://" + getClientOptions(nodeId).nodeUrls().getFirst().getAuthority() + "/v1/play";
        CompletableFuture<Void> welcomed = new CompletableFuture<>();
        try (HostClient host = new HostClient(getClientOptions("n4"));
                PlayerClient client = new PlayerClient()) {
            String roomId = host.createRoom(RoomSettings.DEFAULT).join();
            String token =
                    host.createTokens(roomId, List.of("ada")).join().getFirst().token();
            client.joinRoom(token, List.of(endpoint), new PlayerListener() {
                @Override
                public void onWelcome(PlayerSession session, ServerMessage.Welcome welcome) {
                    welcomed.complete(null);
                }
            });
            assertThat(welcomed).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    private LocalCluster startCluster(int nodeCount) throws Exception {
        return LocalCluster.start(
                LocalClusterOptions.of(directory, nodeCount).withJvmOptions(List.of("-XX:TieredStopAtLevel=1")));
    }
}
