package io.fairbuzz.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Crashes and restarts nodes, and replaces their disks with old or empty ones. */
final class CrashInjector {
    private static final long DISK_IMAGE_INTERVAL_MICROS = 4_000_000;
    private static final long STOP_POLL_INTERVAL_MICROS = 100_000;

    private record DiskId(String nodeId, int shard) {}

    private final Cluster cluster;
    private final Simulator simulator;
    private final Map<DiskId, List<RaftDisk>> diskImages = new HashMap<>();

    CrashInjector(Cluster cluster) {
        this.cluster = cluster;
        this.simulator = cluster.simulator;
        saveDiskImages();
    }

    /** Has no effect on a node that is down. */
    void crashNode(Node node, boolean powerLoss, long restartAt) {
        if (!node.isRunning()) {
            return;
        }
        if (powerLoss) {
            node.poweredOffUntil = restartAt;
            node.process.halt();
        } else {
            node.process.kill();
        }
        simulator.scheduleAt(restartAt, node::startProcess);
    }

    /** Drains {@code node}, and ends its process once it has no connection, or else at {@code restartAt}. */
    void stopNode(Node node, long restartAt) {
        node.process.drainUntil(Simulator.NEVER);
        exitWhenEmpty(node.process, restartAt);
    }

    private void exitWhenEmpty(NodeProcess process, long restartAt) {
        if (!process.running) {
            return;
        }
        if (process.sockets.isEmpty() || simulator.getTime() >= restartAt) {
            crashNode(process.node, false, restartAt);
        } else {
            simulator.scheduleAt(
                    Math.min(restartAt, simulator.getTime() + STOP_POLL_INTERVAL_MICROS),
                    () -> exitWhenEmpty(process, restartAt));
        }
    }

    /** Requires that {@code node} is down. Keeps to the assumption that only a minority of a shard's disks lack data. */
    void rollBackDisks(Node node, boolean empty) {
        node.disks.replaceAll((shard, disk) -> {
            List<Node> members = cluster.membersByShard.get(shard);
            long affectedCount = members.stream()
                    .filter(member -> member == node || member.disks.get(shard).rolledBack)
                    .count();
            if (2 * affectedCount > members.size()) {
                return disk;
            }
            RaftDisk replacement = empty
                    ? new RaftDisk()
                    : simulator
                            .drawElement(diskImages.get(new DiskId(node.id, shard)))
                            .copyAfterCrash(simulator);
            replacement.rolledBack = true;
            simulator.incrementCounter("raft.disk_rolled_back");
            simulator.traceEvent(() -> node + "/s" + shard + " rolls back from " + disk.getLastPosition() + " to "
                    + replacement.getLastPosition());
            return replacement;
        });
    }

    private void saveDiskImages() {
        for (Node node : cluster.nodes) {
            node.disks.forEach((shard, disk) -> diskImages
                    .computeIfAbsent(new DiskId(node.id, shard), _ -> new ArrayList<>())
                    .add(disk.copyAfterCrash(simulator)));
        }
        simulator.scheduleAfter(DISK_IMAGE_INTERVAL_MICROS, this::saveDiskImages);
    }
}
