package io.fairbuzz.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.cluster.ClusterJson;
import io.fairbuzz.server.cluster.heartbeat.Heartbeat;
import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.MapCache;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.config.HostPort;
import io.fairbuzz.server.config.NodeConfig;
import io.fairbuzz.server.config.Settings;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.replication.ReplicationService;
import io.fairbuzz.server.transport.NodeTransport;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExcludedNodeTest {
    @Test
    void excludedNodeSendsNoClusterMap() {
        assertThat(answerFirstHeartbeat(null).changes()).isNotEmpty();
        assertThat(answerFirstHeartbeat("excluded").changes()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unassignedReplicaThatMissedARecoveryExcludesItsRestartedNode(boolean missedRecovery, @TempDir Path directory)
            throws IOException {
        StaticCluster cluster = new StaticCluster();
        cluster.addShard(0, List.of("n1", "n2", "n3"));
        MapCache cache = (MapCache) cluster.getView();
        ReplicatedLog log = createStub(ReplicatedLog.class, "getExclusionReason", "excluded");
        LocalReplicas replicas = new LocalReplicas(
                NodeConfig.parse(new Settings(Map.of("node.id", "n4", "node.data_dir", "."), directory)),
                null,
                new ClusterIdentity(directory, "n4", _ -> {}),
                cache,
                createStub(
                        ReplicationService.class,
                        Map.of("canDeleteReplica", false, "hasMissedRecovery", missedRecovery)),
                createStub(NodeServices.class, Map.of("listStoredShardIds", Set.of(0), "startReplica", log)),
                null);

        replicas.reconcileReplicas();
        replicas.deleteObsoleteReplicas(cache.getMap().version);

        assertThat(replicas.findExclusionReason()).isEqualTo(missedRecovery ? "excluded" : null);
    }

    private static Heartbeat.Reply answerFirstHeartbeat(String exclusionReason) {
        StaticCluster cluster = new StaticCluster();
        cluster.raiseProtocolVersion();
        MapCache cache = (MapCache) cluster.getView();
        LocalReplicas replicas = new LocalReplicas(null, null, null, cache, null, null, null);
        replicas.getLogs()
                .put(Assignment.CONTROL_GROUP, createStub(ReplicatedLog.class, "getExclusionReason", exclusionReason));
        NodeTransport transport = createStub(NodeTransport.class, "getLocalNodeId", "n3");
        byte[] heartbeat = ClusterJson.encodeValue(Map.of(
                "member",
                new Member("n1", "http://n1", new HostPort("n1", 1), "n1", "a", true, false, 0),
                "replicas",
                List.of()));
        return new ControlServer(transport, cache, new PeerAddresses(cache, List.of(), Map.of()), null, replicas, null)
                .handleHeartbeat(ClusterJson.decodeValue(heartbeat, Heartbeat.class));
    }

    private static <T> T createStub(Class<T> type, String methodName, String result) {
        return createStub(type, Collections.singletonMap(methodName, result));
    }

    private static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethod) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, _) -> resultsByMethod.get(method.getName())));
    }
}
