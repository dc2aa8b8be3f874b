package io.fairbuzz.simulation;

import io.fairbuzz.core.gateway.Gateway;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** 3 to 6 nodes with a few shards of 3 or 5 replicas. Membership is fixed. */
final class Cluster {
    /** A point in a node's execution at which a fault can be triggered. */
    enum Trigger {
        PROMPT_WRITE,
        ANSWER_READ,
        RULING_APPEND,
        RULING_WRITE
    }

    interface TriggerListener {
        void onTrigger(Trigger trigger, Node node, SimulatedThread thread);
    }

    final Simulator simulator;
    final LogMonitor logMonitor = new LogMonitor();
    final List<Node> nodes = new ArrayList<>();
    final List<List<Node>> membersByShard = new ArrayList<>();
    final List<TrafficStateRecorder> trafficStatesByShard = new ArrayList<>();
    final List<PathFaultRecorder> pathFaultRecorders = new ArrayList<>();

    /** When a replica read the join of a new connection. */
    final Map<String, List<Long>> joinTimesByPlayer = new HashMap<>();

    TriggerListener triggerListener = (_, _, _) -> {};

    /** Gets each record that a replica proposes, and each request that it receives. */
    BiConsumer<Object, ShardDriver> stepListener = (_, _) -> {};

    /** Gets a replica after each entry that it has applied. */
    Consumer<ShardDriver> applyListener = _ -> {};

    /** Gets the gateway of each event loop that starts. */
    private Consumer<Gateway> gatewayInitializer = _ -> {};

    Cluster(Simulator simulator) {
        this(simulator, 2);
    }

    Cluster(Simulator simulator, int maxShardCount) {
        this.simulator = simulator;
        int nodeCount = simulator.drawElement(List.of(3, 3, 3, 4, 5, 6));
        for (int index = 0; index < nodeCount; index++) {
            nodes.add(new Node(this, "n" + index));
        }
        long maxDelayMicros = simulator.drawElement(List.of(300L, 2_000L, 20_000L));
        for (Node source : nodes) {
            for (Node target : nodes) {
                source.peerChannels.put(
                        target.id, new PeerChannel(simulator, target, source == target ? 50 : maxDelayMicros));
            }
        }
        int replicaCount = nodeCount >= 5 && simulator.drawBoolean(0.5) ? 5 : 3;
        int shardCount = simulator.random.nextInt(1, maxShardCount + 1);
        for (int shard = 0; shard < shardCount; shard++) {
            trafficStatesByShard.add(new TrafficStateRecorder());
            membersByShard.add(simulator.drawPermutation(nodes).subList(0, replicaCount));
            for (Node member : membersByShard.get(shard)) {
                member.disks.put(shard, new RaftDisk());
            }
        }
        nodes.forEach(Node::startProcess);
    }

    /** Applies {@code initializer} to the running gateways and all later ones. */
    void initializeGateways(Consumer<Gateway> initializer) {
        gatewayInitializer = initializer;
        nodes.forEach(node -> node.process.loops.forEach(loop -> initializer.accept(loop.gateway)));
    }

    void initializeGateway(Gateway gateway) {
        gatewayInitializer.accept(gateway);
    }

    Node getNode(String nodeId) {
        return nodes.get(Integer.parseInt(nodeId, 1, nodeId.length(), 10));
    }

    List<String> getMemberIds(int shard) {
        return membersByShard.get(shard).stream().map(node -> node.id).toList();
    }

    List<ShardDriver> listRunningReplicas(int shard) {
        return membersByShard.get(shard).stream()
                .filter(Node::isRunning)
                .map(node -> node.process.replicas.get(shard))
                .toList();
    }
}
