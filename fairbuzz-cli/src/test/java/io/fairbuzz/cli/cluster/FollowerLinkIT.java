package io.fairbuzz.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.cli.launcher.NodeSlot;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.loadtest.faults.TcpProxy;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class FollowerLinkIT extends ClusterFixture {
    private record Peer(String nodeId, InetAddress sourceAddress, TcpProxy proxy) {}

    private record Link(Peer source, Peer target) {
        String formatRisk() {
            return "Node %s cannot reach node %s".formatted(source.nodeId(), target.nodeId());
        }
    }

    private static final List<String> ROUTING_PATHS =
            List.of("/readyz?reject_isolated=1", "/v1/play?reject_isolated=1");

    private final List<Peer> peers = new ArrayList<>();
    private List<Link> blockedLinks = List.of();

    @AfterEach
    void closeProxies() throws IOException {
        for (Peer peer : peers) {
            peer.proxy().close();
        }
    }

    @Test
    void statusReportsAFailedLinkBetweenFollowersUntilItRecovers() throws Exception {
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 3).withNodeSettings(this::startProxy));
        waitUntilHealthy(3);

        ClusterStatus partitioned = waitForStatus("a risk for each direction of the blocked link", status -> {
            // Both followers must reach the control leader to report, so the partition follows an election.
            if (status.controlLeader() != null) {
                setBlockedLinks(listFollowerLinks(status.controlLeader()));
            }
            return !blockedLinks.isEmpty()
                    && collectLinkRisks(status)
                            .equals(blockedLinks.stream().map(Link::formatRisk).collect(Collectors.toSet()));
        });
        assertThat(StatusText.formatStatus(partitioned)).contains("cannot reach");

        setBlockedLinks(List.of());
        waitUntilHealthy(3);
    }

    @Test
    void anIsolatedNodeFailsItsRoutingProbesUntilItsLinksRecover() throws Exception {
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 3).withNodeSettings(this::startProxy));
        waitUntilHealthy(3);
        Peer isolated = peers.getLast();
        List<Peer> majority = peers.subList(0, 2);

        setBlockedLinks(majority.stream()
                .flatMap(peer -> Stream.of(new Link(peer, isolated), new Link(isolated, peer)))
                .toList());

        for (String path : ROUTING_PATHS) {
            waitForHttpStatus(isolated, path, 503);
            for (Peer peer : majority) {
                waitForHttpStatus(peer, path, 200);
            }
        }
        for (String path : List.of("/healthz", "/readyz", "/v1/play")) {
            waitForHttpStatus(isolated, path, 200);
        }

        setBlockedLinks(List.of());

        for (String path : ROUTING_PATHS) {
            waitForHttpStatus(isolated, path, 200);
        }
    }

    private void waitForHttpStatus(Peer peer, String path, int expectedStatus) throws Exception {
        try (var host = new HostClient(getClientOptions(peer.nodeId()))) {
            Polling.waitUntil(
                    () -> host.sendOnce(0, "GET", path, null).join().status() == expectedStatus,
                    expectedStatus + " from " + path + " on " + peer.nodeId(),
                    Duration.ofSeconds(30));
        }
    }

    /** Returns the settings that route the node's peer connections through its proxy. */
    private Map<String, String> startProxy(NodeSlot slot) {
        String sourceAddress = "127.1.0." + (slot.index() + 1);
        try {
            TcpProxy proxy = new TcpProxy(slot.getPeerPort());
            peers.add(new Peer(slot.getNodeId(), InetAddress.ofLiteral(sourceAddress), proxy));
            return Map.of("peer.advertise", proxy.getAddress(), "peer.source_address", sourceAddress);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private List<Link> listFollowerLinks(String leaderId) {
        List<Peer> followers =
                peers.stream().filter(peer -> !peer.nodeId().equals(leaderId)).toList();
        return List.of(
                new Link(followers.getFirst(), followers.getLast()),
                new Link(followers.getLast(), followers.getFirst()));
    }

    private void setBlockedLinks(List<Link> links) {
        // A proxy counts its blocks, so a link in both lists forwards nothing in between.
        links.forEach(link -> link.target().proxy().blockSource(link.source().sourceAddress()));
        blockedLinks.forEach(
                link -> link.target().proxy().unblockSource(link.source().sourceAddress()));
        blockedLinks = links;
    }

    private static Set<String> collectLinkRisks(ClusterStatus status) {
        return status.risks().stream()
                .filter(risk -> risk.contains("cannot reach node"))
                .map(risk -> risk.split(",", 2)[0])
                .collect(Collectors.toSet());
    }
}
