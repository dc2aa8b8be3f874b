package io.fairbuzz.server.warmup;

import io.fairbuzz.server.api.HostApi;
import io.fairbuzz.server.api.http.NodeHealth;
import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.auth.KeyFile;
import io.fairbuzz.server.cluster.StaticCluster;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.config.HostPort;
import io.fairbuzz.server.gateway.ClientPort;
import io.fairbuzz.server.gateway.ClientPortOptions;
import io.fairbuzz.server.gateway.NodeEndpoints;
import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.replication.ReplicationService;
import io.fairbuzz.server.replication.replica.RaftReplicationService;
import io.fairbuzz.server.shard.RoutingShardClient;
import io.fairbuzz.server.shard.ShardHost;
import io.fairbuzz.server.shard.StreamRouter;
import io.fairbuzz.server.transport.CertificateAuthority;
import io.fairbuzz.server.transport.NettyNodeTransport;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;

/** Three nodes in this process, with their own keys, meters and files. They share no state with the real node. */
final class ScratchCluster implements AutoCloseable {
    /** Not 127.0.0.1, where an ephemeral port could be one that another starting node is about to bind. */
    static final InetAddress ADDRESS = InetAddress.ofLiteral("127.0.201.1");

    /** The largest ID that a room ID can hold, so that log lines do not suggest a real shard. */
    static final int SHARD = 999_999_999;

    private static final List<String> NODE_IDS = List.of("warm-up-1", "warm-up-2", "warm-up-3");

    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(15);

    private final KeyFile keys = KeyFile.generate();
    private final ClientSecurity security = ClientSecurity.fromKeys(keys);
    private final CertificateAuthority authority = CertificateAuthority.generate();
    private final StaticCluster cluster = new StaticCluster();
    private final ClusterView map = cluster.getView();

    /** Closed from first to last. All transports come last, so that no running replica reports a lost peer. */
    private final Deque<AutoCloseable> components = new ArrayDeque<>();

    void startNodes(Path directory) throws IOException, InterruptedException {
        cluster.raiseProtocolVersion();
        cluster.addShard(SHARD, NODE_IDS);
        List<ShardHost> hosts = new ArrayList<>();
        for (String nodeId : NODE_IDS) {
            hosts.add(startNode(nodeId, directory.resolve(nodeId)));
        }
        hosts.reversed().forEach(host -> host.startReplica(SHARD, NODE_IDS));
        // A gateway that cannot reach the primary yet would redirect its players.
        long deadlineNanos = System.nanoTime() + RECOVERY_TIMEOUT.toNanos();
        while (hosts.stream()
                .anyMatch(host -> Objects.requireNonNull(host.findLog(SHARD)).isRecovering())) {
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IOException("the private shard did not form within " + RECOVERY_TIMEOUT.toSeconds() + " s");
            }
            Thread.sleep(10);
        }
    }

    String getApiKey() {
        return keys.apiKeys().getFirst();
    }

    /** Returns the members, preferred leader first. */
    List<Member> getMembers() {
        return map.getMembers();
    }

    @Override
    public void close() throws Exception {
        for (AutoCloseable component : components) {
            component.close();
        }
    }

    private ShardHost startNode(String nodeId, Path directory) throws IOException {
        InetSocketAddress anyPort = new InetSocketAddress(ADDRESS, 0);
        PrometheusMeterRegistry meters = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
        NettyNodeTransport transport = new NettyNodeTransport(
                authority.issue(nodeId),
                peerId -> Objects.requireNonNull(map.findMember(peerId))
                        .peerAddress()
                        .resolveAddress(),
                ADDRESS,
                meters);
        components.addLast(transport);
        ReplicationService replication =
                addComponent(new RaftReplicationService(transport, ReplicationOptions.createDefault(), meters));
        StreamRouter router = new StreamRouter(transport, map);
        ShardHost shards = addComponent(new ShardHost(directory, replication, router, map, () -> true, meters));
        RoutingShardClient shardClient = addComponent(new RoutingShardClient(transport, map, shards));
        HostApi hostApi = addComponent(new HostApi(
                shardClient,
                map,
                cluster,
                transport,
                security,
                meters,
                new NodeHealth(() -> true, () -> true, () -> false),
                0,
                null));
        hostApi.setAuditOutput(_ -> {});
        ClientPort port = addComponent(ClientPort.start(
                new ClientPortOptions(anyPort, 1, 1000, null, hostApi::configurePipeline, meters),
                router,
                security,
                new NodeEndpoints(map, nodeId, true)));
        String host = ADDRESS.getHostAddress();
        cluster.putMember(new Member(
                nodeId,
                "http://" + host + ":" + port.getLocalAddress().getPort(),
                new HostPort(host, transport.listen(anyPort).getPort()),
                nodeId,
                "default",
                true,
                false));
        return shards;
    }

    private <T extends AutoCloseable> T addComponent(T component) {
        components.addFirst(component);
        return component;
    }
}
