package io.fairbuzz.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.RestoreProgress;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.rooms.RestoredShards;
import io.fairbuzz.server.cluster.map.ClusterView;
import org.junit.jupiter.api.Test;

class RestoredShardsTest {
    @Test
    void reportsARestoreWhoseEndARecoveryHasLost() {
        FakeCluster cluster = new FakeCluster(3);
        cluster.raiseProtocolVersion();
        ClusterView view = RoomCreationTest.createRestoredView(cluster, shardId -> shardId == 0);
        try (ApiServer server = new ApiServer()) {
            RestoredShards restoredShards = new RestoredShards(new ShardCalls(server, view, cluster), view, _ -> {});
            server.setReply(createState(RestoreProgress.Phase.FINISHED));
            assertThat(restoredShards.listRisks().join()).isEmpty();

            server.setReply(createState(RestoreProgress.Phase.IMPORTING));

            assertThat(restoredShards.listRisks().join())
                    .singleElement()
                    .asString()
                    .contains("[0] has not finished");
        }
    }

    private static HostReply createState(RestoreProgress.Phase phase) {
        return new HostReply.RestoreState(new RestoreProgress(phase, "ab", 1, 0), false);
    }
}
