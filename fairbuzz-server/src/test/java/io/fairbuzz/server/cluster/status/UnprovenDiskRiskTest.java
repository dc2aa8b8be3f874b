package io.fairbuzz.server.cluster.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.cluster.ClusterStatus.ReplicaStatus;
import io.fairbuzz.protocol.cluster.ClusterStatus.ShardStatus;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.heartbeat.HeartbeatTable;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.config.HostPort;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnprovenDiskRiskTest {
    @ParameterizedTest
    @CsvSource({"0, fairbuzz recover, confirm-disk", "7, fairbuzz confirm-disk, recover"})
    void advisesOnlyTheCommandThatTheWaitingDiskAllows(long storedTerm, String expectedCommand, String refusedCommand) {
        var member = new Member("n2", "http://n2", new HostPort("n2", 1), "n2", "zone", true, false);
        var report = new Heartbeat.ReplicaReport(0, false, true, storedTerm, 0, 0, 0, List.of(), true, 3, false);
        HeartbeatTable heartbeats = new HeartbeatTable();
        heartbeats.recordHeartbeat(
                new Heartbeat(member, 6, 1, 1, false, 0, null, List.of(report), null, null, null, null, null));
        List<ReplicaStatus> replicas = List.of(
                new ReplicaStatus("n1", "follower", 0L),
                new ReplicaStatus("n2", "recovering", 0L),
                new ReplicaStatus("n3", "down", 0L));

        String risk = UnprovenDiskRisk.describeRisk(
                        List.of(new ShardStatus(0, "unavailable", null, false, 0, replicas)), heartbeats)
                .orElseThrow();

        assertThat(risk).contains(expectedCommand).doesNotContain(refusedCommand);
    }
}
