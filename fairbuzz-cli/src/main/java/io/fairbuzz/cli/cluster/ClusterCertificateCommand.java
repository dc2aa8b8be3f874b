package io.fairbuzz.cli.cluster;

import io.fairbuzz.server.config.NodeConfig;
import io.fairbuzz.server.transport.CertificateAuthority;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Issues a node certificate in advance. */
@Command(
        name = "certificate",
        description = "Issues one node's certificate, so that its machine needs no copy of ca.key.")
final class ClusterCertificateCommand implements Callable<Integer> {
    @Mixin
    private KeysDirectoryOption keysDirectory;

    @Option(
            names = "--node-id",
            required = true,
            paramLabel = "ID",
            description = "The node that the certificate names.")
    private String nodeId;

    @Option(names = "--output", required = true, paramLabel = "DIR", description = "Becomes that node's peer.tls_dir.")
    private Path outputDirectory;

    @Override
    public Integer call() throws IOException {
        CertificateAuthority.load(keysDirectory.getPath())
                .issue(NodeConfig.parseNodeId(nodeId))
                .save(Files.createDirectories(outputDirectory));
        System.out.println("Wrote ca.crt, node.crt and node.key to " + outputDirectory);
        return 0;
    }
}
