package io.fairbuzz.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.cluster.StaticCluster;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.config.HostPort;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeEndpointsTest {
    private static final String ROOM_ID = RoomIds.createRoomId(0, new Random(1));
    private static final String SHARED_URL = "https://quiz.test";

    private final StaticCluster cluster = new StaticCluster();
    private final NodeEndpoints endpoints = new NodeEndpoints(cluster.getView(), "n1", true);

    @Test
    void namesTheNodeOnlyInASharedUrl() {
        addMember("n1", SHARED_URL, "a");
        addMember("n2", "https://n2.test", "a");
        assertThat(endpoints.findUrl("n1")).isEqualTo("wss://quiz.test/v1/play");

        addMember("n3", SHARED_URL, "a");

        assertThat(endpoints.findUrl("n1")).isEqualTo("wss://quiz.test/v1/play?node=n1");
        assertThat(endpoints.listOtherUrls(ROOM_ID))
                .containsExactlyInAnyOrder("wss://n2.test/v1/play", "wss://quiz.test/v1/play?node=n3");
    }

    @Test
    void offersAStandbyInAnotherZoneBeforeAReplica() {
        addMember("n1", SHARED_URL, "a");
        addMember("n2", SHARED_URL, "a");
        addMember("n3", SHARED_URL, "b");
        addMember("n4", SHARED_URL, "b");
        cluster.addShard(0, List.of("n1", "n2", "n3"));

        assertThat(Stream.generate(() -> endpoints.listStandbyUrls(ROOM_ID)).limit(50))
                .containsOnly(List.of("wss://quiz.test/v1/play?node=n3", "wss://quiz.test/v1/play?node=n4"));
    }

    @Test
    void offersNoStandbyOnADisconnectedNodeThatTheMapStillListsAsLive() {
        addMember("n1", SHARED_URL, "a");
        addMember("n2", SHARED_URL, "b");
        addMember("n3", SHARED_URL, "c");
        addMember("n4", SHARED_URL, "b");
        cluster.addShard(0, List.of("n1", "n2", "n3"));

        endpoints.recordDisconnect("n3");

        assertThat(Stream.generate(() -> endpoints.listStandbyUrls(ROOM_ID)).limit(50))
                .containsOnly(List.of(endpoints.findUrl("n2"), endpoints.findUrl("n4")));
    }

    @Test
    void spreadsStandbysOverTheReplicasOnlyFromAReplica() {
        addMembers(20);
        cluster.addShard(0, List.of("n1", "n2", "n3"));

        assertThat(collectFirstStandbyUrls(endpoints)).containsOnly(endpoints.findUrl("n2"), endpoints.findUrl("n3"));
        assertThat(collectFirstStandbyUrls(new NodeEndpoints(cluster.getView(), "n9", true)))
                .hasSize(19)
                .doesNotContain(endpoints.findUrl("n9"));
    }

    @Test
    void everyCutOffNodeRedirectsToTheSameEndpoints() {
        addMembers(20);
        cluster.addShard(0, List.of("n1", "n2", "n3"));

        for (int number = 4; number <= 20; number++) {
            assertThat(new NodeEndpoints(cluster.getView(), "n" + number, true).listOtherReplicaUrls(ROOM_ID))
                    .containsExactlyInAnyOrder(
                            endpoints.findUrl("n1"), endpoints.findUrl("n2"), endpoints.findUrl("n3"));
        }
        assertThat(endpoints.listOtherReplicaUrls(ROOM_ID)).hasSize(2).doesNotContain(endpoints.findUrl("n1"));
    }

    @Test
    void takesTheStandbyOfItsOwnPlayerOnlyWithoutAnotherAvailableNode() {
        addMembers(2);
        assertThat(endpoints.isSameNode("n1")).isTrue();
        assertThat(endpoints.isSameNode("n2")).isFalse();

        cluster.setDraining("n2", true, null, null).join();

        assertThat(endpoints.isSameNode("n1")).isFalse();
        assertThat(endpoints.listStandbyUrls(ROOM_ID)).containsExactly(endpoints.findUrl("n1"));
    }

    @Test
    void leavesAMisroutedPlayerInPlaceInALargeCluster() {
        addMembers(5);
        assertThat(endpoints.isMovable("n2")).isTrue();

        addMembers(7);
        cluster.setDraining("n3", true, null, null).join();

        assertThat(endpoints.isMovable("n2")).isFalse();
        assertThat(Stream.of(null, "n1", "n3", "unknown")).allMatch(endpoints::isMovable);
    }

    private static Set<String> collectFirstStandbyUrls(NodeEndpoints source) {
        return Stream.generate(() -> source.listStandbyUrls(ROOM_ID).getFirst())
                .limit(2_000)
                .collect(Collectors.toSet());
    }

    private void addMembers(int memberCount) {
        IntStream.rangeClosed(1, memberCount).forEach(number -> addMember("n" + number, SHARED_URL, "a"));
    }

    private void addMember(String nodeId, String httpUrl, String zone) {
        cluster.putMember(new Member(nodeId, httpUrl, new HostPort(nodeId, 1), nodeId, zone, true, false));
    }
}
