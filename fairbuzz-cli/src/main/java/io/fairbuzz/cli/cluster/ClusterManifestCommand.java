package io.fairbuzz.cli.cluster;

import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.protocol.cluster.ClusterManifest.NodeEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Writes the manifest of a cluster that the local launcher did not start. */
@Command(
        name = "manifest",
        description = "Writes a cluster.json with the nodes that are up, for the --cluster option of other commands.")
final class ClusterManifestCommand implements Callable<Integer> {
    @Mixin
    private ClusterAccess access;

    @Option(
            names = "--output",
            required = true,
            paramLabel = "FILE",
            description = "Receives the manifest, API key included.")
    private Path outputFile;

    @Override
    public Integer call() throws IOException {
        HostClientOptions options = access.resolveOptions();
        try (AdminClient client = new AdminClient(options)) {
            List<NodeEntry> nodes = client.getStatus().nodes().stream()
                    .filter(node -> node.state().equals("up"))
                    .map(node -> new NodeEntry(node.nodeId(), 0, node.httpUrl(), "", List.of()))
                    .toList();
            Path caFile = options.trustedCertificatesFile();
            new ClusterManifest(
                            options.apiKey(),
                            nodes,
                            caFile == null ? null : caFile.toAbsolutePath().toString())
                    .writeFile(outputFile);
            System.out.println("Wrote " + nodes.size() + " nodes to " + outputFile);
        }
        return 0;
    }
}
