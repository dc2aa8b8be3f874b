package io.fairbuzz.server.config;

import io.fairbuzz.protocol.cluster.UrlAuthority;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The identity, addresses and key files of one node.
 *
 * @param machine failure domain: no two replicas of a shard share one
 * @param zone larger failure domain, over which a shard's replicas spread
 * @param clientUrl base URL that hosts and players use, without a trailing slash
 * @param peerAdvertise address that other nodes connect to
 * @param peerSourceAddress local address of outgoing peer connections; null lets the kernel choose
 * @param peerTlsDirectory holds ca.crt, and either node.crt with node.key, or ca.key to issue them at each start
 */
public record NodeConfig(
        String nodeId,
        Path dataDirectory,
        String machine,
        String zone,
        HostPort clientListen,
        String clientUrl,
        HostPort peerListen,
        HostPort peerAdvertise,
        @Nullable InetAddress peerSourceAddress,
        Path peerTlsDirectory) {
    private static final Set<String> WILDCARD_HOSTS = Set.of("0.0.0.0", "[::]");

    public static NodeConfig parse(Settings settings) {
        String nodeId = settings.requireValue("node.id", NodeConfig::parseNodeId);
        String host = settings.findValue("node.host", HostPort::parseHost).orElse("127.0.0.1");
        int port = settings.getInt("node.port", 7400, 1, 65_534);
        HostPort clientListen =
                settings.findValue("client.listen", HostPort::parse).orElse(new HostPort(host, port));
        HostPort peerListen = settings.findValue("peer.listen", HostPort::parse).orElse(new HostPort(host, port + 1));
        HostPort peerAdvertise = settings.findValue("peer.advertise", HostPort::parse)
                .orElseGet(() -> requireSpecificHost("peer.listen", peerListen, "peer.advertise"));
        String scheme = settings.getString("client.tls.certificate_file", "").isEmpty() ? "http://" : "https://";
        return new NodeConfig(
                nodeId,
                settings.requireValue("node.data_dir", settings::resolvePath),
                settings.findValue("node.machine", NodeConfig::parseLabel).orElse(peerAdvertise.host()),
                settings.findValue("node.zone", NodeConfig::parseLabel).orElse("default"),
                clientListen,
                settings.findValue("client.url", NodeConfig::parseBaseUrl)
                        .orElseGet(() -> scheme + requireSpecificHost("client.listen", clientListen, "client.url")),
                peerListen,
                peerAdvertise,
                settings.findValue("peer.source_address", InetAddress::ofLiteral)
                        .orElse(null),
                settings.findValue("peer.tls_dir", settings::resolvePath).orElse(settings.resolvePath("keys")));
    }

    public static String parseNodeId(String text) {
        if (!text.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,62}")) {
            throw new IllegalArgumentException(
                    "expected a node ID of 1 to 63 letters, digits, '.', '_' or '-', got \"" + text + "\"");
        }
        return text;
    }

    private static String parseLabel(String text) {
        if (!text.matches("\\p{Graph}{1,128}")) {
            throw new IllegalArgumentException("expected 1 to 128 printable ASCII characters without spaces");
        }
        return text;
    }

    static String parseBaseUrl(String text) {
        URI url = URI.create(text);
        if (!text.matches("https?://[^?#]+") || UrlAuthority.tryParse(url) == null) {
            throw new IllegalArgumentException("expected an http:// or https:// URL without a query");
        }
        return text.replaceAll("/+$", "");
    }

    private static HostPort requireSpecificHost(String listenKey, HostPort address, String advertiseKey) {
        if (WILDCARD_HOSTS.contains(address.host())) {
            throw new ConfigException(listenKey, address, "a wildcard address requires " + advertiseKey);
        }
        return address;
    }
}
