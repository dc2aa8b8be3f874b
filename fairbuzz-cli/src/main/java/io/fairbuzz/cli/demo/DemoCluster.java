package io.fairbuzz.cli.demo;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.client.host.HostResponse;
import io.fairbuzz.client.player.PlayerClient;
import io.fairbuzz.loadtest.faults.ClusterProcesses;
import io.fairbuzz.loadtest.faults.NodeProcess;
import java.io.IOException;
import java.util.List;

/** A local cluster with a host client, a player client and control over its processes. */
public record DemoCluster(LocalCluster launcher, ClusterProcesses processes, HostClient host, PlayerClient players)
        implements AutoCloseable {

    public static DemoCluster start(LocalClusterOptions options) throws IOException, InterruptedException {
        LocalCluster launcher = LocalCluster.start(options);
        ClusterProcesses processes = new ClusterProcesses(launcher.getManifestFile());
        HostClient host = new HostClient(HostClientOptions.of(
                processes.getNodes().stream().map(NodeProcess::getHttpUrl).toList(),
                launcher.getManifest().apiKey()));
        return new DemoCluster(launcher, processes, host, new PlayerClient());
    }

    public List<NodeProcess> getNodes() {
        return processes.getNodes();
    }

    public List<NodeProcess> getNodesExcept(NodeProcess excludedNode) {
        return getNodes().stream().filter(node -> node != excludedNode).toList();
    }

    /** Restarts a killed node and waits until it is ready. */
    public void restartNode(NodeProcess node) throws IOException, InterruptedException {
        node.restart();
        processes.waitUntilReady(List.of(node));
    }

    /** Sends one GET to {@code node}, without retry. */
    public HostResponse sendGet(NodeProcess node, String target) {
        return host.sendOnce(getNodes().indexOf(node), "GET", target, null).join();
    }

    /** Kills the nodes: the data is temporary, so a handover would only cost time. */
    @Override
    public void close() {
        players.close();
        host.close();
        getNodes().forEach(NodeProcess::kill);
        processes.close();
        launcher.close();
    }
}
