package io.fairbuzz.cli;

import io.fairbuzz.cli.cluster.KeysDirectoryOption;
import io.fairbuzz.server.config.HostPort;
import io.fairbuzz.server.transport.CertificateAuthority;
import io.fairbuzz.server.transport.NettyNodeTransport;
import io.fairbuzz.server.transport.NodeCredentials;
import io.fairbuzz.server.transport.NodeTransport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.util.List;

/** Access to the peer ports of nodes, for commands that must work while no group has a leader. */
final class OperatorTransport {
    private OperatorTransport() {}

    static NodeTransport open(KeysDirectoryOption keysDirectory) throws IOException {
        if (Files.notExists(keysDirectory.getPath().resolve("ca.key"))) {
            throw new IOException("--keys-dir=" + keysDirectory.getPath()
                    + " lacks ca.key. Use the directory from `cluster init`, not that of one node's certificate");
        }
        NodeCredentials credentials =
                CertificateAuthority.load(keysDirectory.getPath()).issue("operator");
        return new NettyNodeTransport(credentials, _ -> null, null, new SimpleMeterRegistry());
    }

    static List<InetSocketAddress> parseAddresses(List<String> peers) {
        return peers.stream()
                .map(HostPort::parse)
                .distinct()
                .map(HostPort::toUnresolvedAddress)
                .toList();
    }
}
