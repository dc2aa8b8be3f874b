package io.fairbuzz.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.model.HistoryOffsets;
import io.fairbuzz.core.model.ResetEpochs;
import io.fairbuzz.server.cluster.map.ClusterMap;
import io.fairbuzz.server.cluster.map.MapCache;
import io.fairbuzz.server.cluster.map.MapChange;
import io.fairbuzz.server.cluster.planning.PlannerFixture;
import io.fairbuzz.server.config.HostPort;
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
        assertThat(cache.mayHaveLostShards()).isTrue();
        assertThat(cache.getChangesAfter(cached.version + 1))
                .containsExactly(cache.getMap().toSnapshot());
    }

    @Test
    void twoRecoveriesFromOneMapIssueDifferentShardIds() {
        int firstShardId =
                fixture.planner.planEpochStart(fixture.map, fixture.map, 1).nextShardId();
        int secondShardId =
                fixture.planner.planEpochStart(fixture.map, fixture.map, 1).nextShardId();

        assertThat(Math.abs(secondShardId - firstShardId)).isGreaterThan(HistoryOffsets.RESERVED_SHARD_COUNT);
    }

    @Test
    void noClusterIsFoundedWhileANodeReportsAMap() {
        fixture.sendHeartbeats();

        assertThat(fixture.planner.planChange(ClusterMap.EMPTY)).isNull();
    }

    @Test
    void mapKeepsTheAddressOfARemovedFounderFromProtocolVersion5() {
        fixture.addNodes(1, Integer.MAX_VALUE, 1);
        fixture.runSeconds(5);
        assertThat(fixture.map.founderAddresses).isEmpty();
        fixture.runningNodes.keySet().forEach(nodeId -> fixture.protocolVersions.put(nodeId, NodeProtocol.VERSION_5));
        fixture.runSeconds(1);

        fixture.runningNodes.remove("n1");
        fixture.runSeconds(2 * PlannerFixture.REBUILD_DELAY_SECONDS);

        assertThat(fixture.map.findMember("n1")).isNull();
        assertThat(ClusterMap.EMPTY.applyChanges(List.of(fixture.map.toSnapshot())).founderAddresses)
                .containsOnlyKeys("n1", "n2", "n3")
                .containsEntry("n1", new HostPort("n1", 1));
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

    @Test
    void questionsCanRunWhileOnlyTheFirstReplacementHasJoined() {
        fixture.runningNodes.keySet().removeAll(Set.of("n1", "n2"));
        fixture.recovered = true;
        fixture.addNodes(1, Integer.MAX_VALUE, 1);
        fixture.runSeconds(2 * PlannerFixture.REBUILD_DELAY_SECONDS);

        assertThat(fixture.map.getHosts(0)).contains("n4");
        assertThat(fixture.getStatus().questionsCanRun()).isTrue();
        assertThat(fixture.getStatus().risks()).noneMatch(risk -> risk.contains("fairbuzz recover"));
    }

    @Test
    void nodeIsInABareMajorityOnlyWhileAnotherReplicaIsDown() {
        assertThat(ClusterAgent.isInBareMajority(fixture.map, "n2")).isFalse();

        fixture.runningNodes.remove("n3");
        fixture.runSeconds(8);

        assertThat(ClusterAgent.isInBareMajority(fixture.map, "n2")).isTrue();
    }
}
