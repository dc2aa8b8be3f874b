package io.fairbuzz.loadtest.generator;

import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.protocol.cluster.UrlAuthority;
import io.fairbuzz.protocol.host.CreatedRoom;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The nodes under load. A node index is a position in the manifest. */
public final class TargetCluster {
    private final HostClientOptions clientOptions;
    private final List<String> nodeIds;
    private final Map<String, String> nodeIdsByAuthority = new HashMap<>();

    /** {@code trustedCertificatesFile} holds PEM certificates for TLS; null selects those of the manifest. */
    public TargetCluster(ClusterManifest manifest, @Nullable Path trustedCertificatesFile) {
        List<URI> urls = manifest.nodes().stream()
                .map(node -> URI.create(node.httpUrl()))
                .toList();
        this.clientOptions = HostClientOptions.of(urls, manifest.apiKey())
                .withTrustedCertificatesFile(manifest.selectCaFile(trustedCertificatesFile));
        this.nodeIds =
                manifest.nodes().stream().map(ClusterManifest.NodeEntry::nodeId).toList();
        for (int index = 0; index < urls.size(); index++) {
            nodeIdsByAuthority.put(urls.get(index).getAuthority(), nodeIds.get(index));
        }
    }

    /** Creates rooms 0 to {@code roomCount} - 1 and returns their IDs. */
    public List<String> createRooms(int roomCount) {
        try (HostClient client = createClient()) {
            return IntStream.range(0, roomCount)
                    .mapToObj(roomIndex -> createRoom(client, roomIndex))
                    .toList();
        }
    }

    HostClient createClient() {
        return new HostClient(clientOptions);
    }

    String createRoom(HostClient client, int roomIndex) {
        return client.sendWithRetry(
                        getCreatorIndex(roomIndex), "POST", "/v1/rooms", "{}".getBytes(StandardCharsets.UTF_8))
                .thenApply(response -> response.decodeBody(CreatedRoom.class).roomId())
                .join();
    }

    int getNodeCount() {
        return nodeIds.size();
    }

    int getCreatorIndex(int roomIndex) {
        return roomIndex % nodeIds.size();
    }

    /** Returns -1 for a node that is not in the manifest. */
    int findNodeIndex(String nodeId) {
        return nodeIds.indexOf(nodeId);
    }

    /** Returns the node ID of a WebSocket URL, or its host and port if the node is not in the manifest. */
    String describeEndpoint(String endpoint) {
        String authority = URI.create(endpoint).getAuthority();
        return nodeIdsByAuthority.getOrDefault(authority, authority);
    }

    boolean isOnLoopback() {
        return clientOptions.nodeUrls().stream()
                .allMatch(url -> UrlAuthority.parse(url).host().startsWith("127."));
    }

    @Nullable
    Path getTrustedCertificatesFile() {
        return clientOptions.trustedCertificatesFile();
    }
}
