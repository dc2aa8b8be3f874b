package io.fairbuzz.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.rooms.EndpointSelector;
import io.fairbuzz.server.api.rooms.RoomPlacer;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PlacementTest {
    private final FakeCluster cluster = new FakeCluster(8);
    private final EndpointSelector selector = new EndpointSelector(cluster.getView());
    private final Random random = new Random(1);

    @Test
    void placesRoomsInRotationWithoutAControlLeader() {
        RoomPlacer placer = new RoomPlacer(cluster.getView(), cluster, Runnable::run);

        assertThat(Stream.generate(() -> RoomIds.parseShard(
                                placer.createRoomId(0, null, null).join()))
                        .limit(8))
                .containsExactlyInAnyOrderElementsOf(cluster.getView().getShardIds());
    }

    @Test
    void listsNoShardThatMayStillBeRemoved() {
        cluster.addUnformedShard(8, List.of("n0", "n1", "n2"));

        assertThat(new ShardCalls(null, cluster.getView(), cluster)
                        .listShardIds()
                        .join())
                .hasSize(8)
                .doesNotContain(8);
    }

    @Test
    void sendsASmallRoomToItsLeaderWithVaryingFallbacks() {
        List<List<String>> endpoints = Stream.generate(
                        () -> selector.selectEndpoints(RoomIds.createRoomId(1, random), 61))
                .limit(200)
                .toList();
        assertThat(endpoints).allMatch(urls -> urls.getFirst().contains("n1") && urls.containsAll(createUrls(1, 2, 3)));
        assertThat(endpoints.stream().map(urls -> urls.get(1)).distinct()).hasSize(7);
    }

    @Test
    void replacesUnavailableReplicasWithOtherMembers() {
        cluster.putNode("n1", false);
        cluster.setDraining("n2", true, null, null);
        List<String> endpoints = selector.selectEndpoints(ApiServer.ROOM_ID, 0);
        assertThat(endpoints)
                .hasSize(3)
                .doesNotHaveDuplicates()
                .startsWith("ws://n3/v1/play")
                .doesNotContainAnyElementsOf(createUrls(1, 2));
    }

    @Test
    void startsAWelcomeWithTheConnectedNode() {
        assertThat(selector.selectEndpoints(ApiServer.ROOM_ID, "n6"))
                .startsWith("ws://n6/v1/play")
                .containsAll(createUrls(1, 2, 3));
    }

    @Test
    void spreadsTheFallbacksOfOneRoomOverEightNodesAndOfOneGatewayOverThirtyTwo() {
        IntStream.rangeClosed(9, 200).forEach(index -> cluster.putNode("n" + index, true));

        assertThat(countFirstFallbacks(() -> ApiServer.ROOM_ID).values())
                .hasSize(8)
                .allMatch(count -> count < 700);
        assertThat(countFirstFallbacks(() -> RoomIds.createRoomId(1, random)).values())
                .hasSize(32)
                .allMatch(count -> count < 250);
    }

    @Test
    void usesNoReplicaAsTheFirstFallbackAmongTwelveNodes() {
        IntStream.rangeClosed(9, 12).forEach(index -> cluster.putNode("n" + index, true));

        assertThat(countFirstFallbacks(() -> RoomIds.createRoomId(1, random)).keySet())
                .hasSize(9)
                .doesNotContainAnyElementsOf(createUrls(1, 2, 3));
    }

    private Map<String, Long> countFirstFallbacks(Supplier<String> roomIds) {
        return countValues(Stream.generate(roomIds)
                .limit(4000)
                .map(roomId -> selector.selectEndpoints(roomId, "n1").get(1)));
    }

    @Test
    void spreadsALargeRoomAndItsFallbacksOverAllNodes() {
        List<List<String>> endpoints = LongStream.range(0, 100_000)
                .mapToObj(ordinal -> selector.selectEndpoints(ApiServer.ROOM_ID, ordinal))
                .toList();
        assertThat(endpoints).allMatch(urls -> urls.containsAll(createUrls(1, 2, 3)));
        Map<String, Long> counts = countValues(endpoints.stream().map(List::getFirst));
        assertThat(counts.remove(endpoints.getFirst().getFirst()))
                .as("the primary's connections")
                .isBetween(7_000L, 8_200L);
        assertThat(counts.values())
                .hasSize(7)
                .allSatisfy(count -> assertThat(count).isBetween(12_750L, 13_650L));
        assertThat(endpoints.stream()
                        .filter(urls -> urls.getFirst().contains("n5"))
                        .map(urls -> urls.get(1))
                        .distinct())
                .hasSize(7);
    }

    private static <T> Map<T, Long> countValues(Stream<T> values) {
        return values.collect(Collectors.groupingBy(value -> value, Collectors.counting()));
    }

    private static List<String> createUrls(int... nodeIndexes) {
        return IntStream.of(nodeIndexes)
                .mapToObj(index -> "ws://n" + index + "/v1/play")
                .toList();
    }
}
