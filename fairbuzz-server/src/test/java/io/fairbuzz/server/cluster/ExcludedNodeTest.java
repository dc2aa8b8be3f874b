package io.fairbuzz.server.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.cluster.ClusterJson;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.transport.NodeTransport;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class ExcludedNodeTest {
    @Test
    void excludedNodeSendsNoClusterMap() {
        assertThat(answerFirstHeartbeat(null).changes()).isNotEmpty();
        assertThat(answerFirstHeartbeat("excluded").changes()).isEmpty();
    }

    private static Heartbeat.Reply answerFirstHeartbeat(String exclusionReason) {
        StaticCluster cluster = new StaticCluster();
        cluster.raiseProtocolVersion();
        MapCache cache = (MapCache) cluster.getView();
        LocalReplicas replicas = new LocalReplicas(null, null, null, cache, null, null, null);
        replicas.getLogs()
                .put(Assignment.CONTROL_GROUP, createStub(ReplicatedLog.class, "getExclusionReason", exclusionReason));
        NodeTransport transport = createStub(NodeTransport.class, "getLocalNodeId", "n3");
        byte[] heartbeat = "{\"replicas\":[]}".getBytes(StandardCharsets.UTF_8);
        return new ControlServer(transport, cache, null, null, replicas, null)
                .handleHeartbeat(ClusterJson.decodeValue(heartbeat, Heartbeat.class));
    }

    private static <T> T createStub(Class<T> type, String methodName, String result) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, _) -> method.getName().equals(methodName) ? result : null));
    }
}
