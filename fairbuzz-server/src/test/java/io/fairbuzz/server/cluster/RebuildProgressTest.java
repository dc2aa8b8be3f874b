package io.fairbuzz.server.cluster;

import static io.fairbuzz.server.cluster.planning.PlannerFixture.REBUILD_DELAY_SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.DowntimeTracker;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.cluster.planning.PlannerFixture;
import io.fairbuzz.server.cluster.planning.ReplicaPlacer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RebuildProgressTest {
    private static final int DOWN_TIMEOUT_SECONDS = 5;

    private final PlannerFixture cluster = PlannerFixture.formCluster(4);

    @Test
    void shardsThatStopBeforeTheirMoveBlockNoOtherRebuild() {
        cluster.runningNodes.remove("n4");
        List<Integer> shardIds = listShardIds("n4");
        cluster.stoppedShardIds = Set.copyOf(shardIds.subList(0, 2));
        cluster.runSeconds(REBUILD_DELAY_SECONDS + 10);

        assertThat(listShardIds("n4")).isEqualTo(shardIds.subList(0, 2));
        assertThat(listMovingShardIds()).isEmpty();

        cluster.stoppedShardIds = Set.of();
        cluster.runSeconds(5);
        assertThat(listShardIds("n4")).isEmpty();
    }

    @Test
    void shardsThatStopDuringTheirMoveBlockNoOtherRebuild() {
        cluster.runningNodes.remove("n4");
        cluster.movesComplete = false;
        cluster.runSeconds(REBUILD_DELAY_SECONDS + 10);
        cluster.stoppedShardIds = listMovingShardIds();
        assertThat(cluster.stoppedShardIds).hasSize(ReplicaPlacer.MAX_MOVES_PER_NODE);

        cluster.movesComplete = true;
        cluster.runSeconds(5);

        assertThat(listShardIds("n4")).containsExactlyInAnyOrderElementsOf(cluster.stoppedShardIds);
    }

    @Test
    void newControlLeadersContinueTheRebuildDelay() {
        cluster.runningNodes.remove("n4");
        cluster.runSeconds(DOWN_TIMEOUT_SECONDS);
        for (int second = 0; second < REBUILD_DELAY_SECONDS; second++) {
            cluster.runSeconds(1);
            cluster.replaceControlLeader();
        }
        assertThat(cluster.startedMoveCount).isZero();

        for (int second = 0; second < 6; second++) {
            cluster.runSeconds(1);
            cluster.replaceControlLeader();
        }
        assertThat(listShardIds("n4")).isEmpty();
    }

    @Test
    void heartbeatToTheNewControlLeaderEndsTheRebuildDelay() {
        Member member = cluster.runningNodes.remove("n4");
        cluster.runSeconds(REBUILD_DELAY_SECONDS);
        cluster.replaceControlLeader();
        cluster.runningNodes.put("n4", member);
        cluster.runSeconds(REBUILD_DELAY_SECONDS);

        assertThat(cluster.startedMoveCount).isZero();
    }

    @Test
    void timeWithoutAControlLeaderIsNoDowntime() {
        ClusterMap mapWithLiveNode = cluster.map;
        cluster.runningNodes.remove("n4");
        cluster.runSeconds(DOWN_TIMEOUT_SECONDS + 1);
        DowntimeTracker downtimes = new DowntimeTracker();

        List.of(500L, 1500L, 600_000L).forEach(nowMillis -> downtimes.recordConfirmedMap(cluster.map, nowMillis, 3000));

        assertThat(downtimes.getDowntimes(cluster.map)).isEqualTo(Map.of("n4", 4000L));
        assertThat(downtimes.getDowntimes(mapWithLiveNode)).isEmpty();
    }

    private List<Integer> listShardIds(String nodeId) {
        return cluster.map.shardIds.stream()
                .filter(shard -> cluster.map.getHosts(shard).contains(nodeId))
                .toList();
    }

    private Set<Integer> listMovingShardIds() {
        return cluster.map.getAssignments().stream()
                .filter(assignment -> assignment.move() != null)
                .map(Assignment::shard)
                .collect(Collectors.toSet());
    }
}
