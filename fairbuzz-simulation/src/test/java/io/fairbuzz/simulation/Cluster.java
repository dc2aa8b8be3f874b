package io.fairbuzz.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** 3 to 6 nodes with 1 or 2 shards of 3 or 5 replicas. Membership is fixed. */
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
    final List<ReceptionRecorder> receptionsByShard = new ArrayList<>();
    final List<DoubtRecorder> doubtRecorders = new ArrayList<>();

    /** When a replica read the join of a new connection. */
    final Map<String, List<Long>> joinTimesByPlayer = new HashMap<>();

    TriggerListener triggerListener = (_, _, _) -> {};

    Cluster(Simulator simulator) {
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
        int shardCount = simulator.random.nextInt(1, 3);
        for (int shard = 0; shard < shardCount; shard++) {
            receptionsByShard.add(new ReceptionRecorder());
            membersByShard.add(simulator.drawPermutation(nodes).subList(0, replicaCount));
            for (Node member : membersByShard.get(shard)) {
                member.disks.put(shard, new RaftDisk());
            }
        }
        nodes.forEach(Node::startProcess);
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
