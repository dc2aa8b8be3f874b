package io.fairbuzz.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.core.model.ResetEpochs;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ControlRecoveryTest {
    private final PlannerFixture fixture = PlannerFixture.formCluster(3);

    @Test
    void recoveredLeaderAdoptsTheNewestCachedMapAndSkipsVersionsAndShardIds() {
        ClusterMap applied = fixture.map;
        fixture.addNodes(4, Integer.MAX_VALUE, 1);
        fixture.runSeconds(30);
        ClusterMap cached = fixture.map;
        fixture.runningNodes.keySet().removeAll(Set.of("n1", "n2"));
        fixture.replaceControlLeader();
        assertThat(fixture.planner.planEpochStart(applied, cached, 1))
                .as("before any report")
                .isNull();
        for (int second = 0; second < 11; second++) {
            fixture.sendHeartbeats();
            fixture.planner.heartbeats.advanceClock(1000);
        }
        assertThat(fixture.planner.planEpochStart(applied, applied, 1))
                .as("while a node has a newer map")
                .isNull();

        MapChange change = fixture.planner.planEpochStart(applied, cached, 1);
        MapCache cache = new MapCache(0, List.of());
        cache.acceptChanges(List.of(cached.toSnapshot()));
        cache.acceptMap(applied.applyChanges(List.of(change)), change);

        assertThat(cache.getMap().version).isEqualTo(ResetEpochs.LENGTH);
        assertThat(cache.getMap().getAssignments()).containsExactlyElementsOf(cached.getAssignments());
        assertThat(cache.mayHaveLostShard(cached.nextShardId)).isTrue();
        assertThat(cache.getChangesAfter(cached.version + 1))
                .containsExactly(cache.getMap().toSnapshot());
    }

    @Test
    void twoRecoveriesFromOneMapIssueDifferentShardIds() {
        int firstShardId =
                fixture.planner.planEpochStart(fixture.map, fixture.map, 1).nextShardId();
        fixture.wallTime = fixture.wallTime.plusSeconds(60);

        assertThat(fixture.planner.planEpochStart(fixture.map, fixture.map, 1).nextShardId())
                .isEqualTo(firstShardId + 60);
    }

    @Test
    void noClusterIsFoundedWhileANodeReportsAMap() {
        fixture.sendHeartbeats();

        assertThat(fixture.planner.planChange(ClusterMap.EMPTY)).isNull();
    }

    /** Expected to fail: founders that no member reaches receive the same heartbeats as those of a new cluster. */
    @Test
    void emptiedFoundersThatNoMemberReachesFormNoSecondCluster() {
        fixture.map = ClusterMap.EMPTY;
        fixture.replaceControlLeader();
        fixture.sendHeartbeats();

        MapChange change = fixture.planner.planChange(ClusterMap.EMPTY);

        assertThatThrownBy(() -> assertThat(change).isNull(), "the known issue is fixed; call the assertion directly")
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void questionsCanRunInShardsThatWereReducedToTheirSurvivor() {
        fixture.runningNodes.keySet().removeAll(Set.of("n1", "n2"));
        fixture.recovered = true;
        fixture.runSeconds(8);

        assertThat(fixture.getStatus().questionsCanRun()).isTrue();
        assertThat(fixture.getStatus().shards()).allMatch(shard -> shard.state().equals("degraded"));
    }
}
