package io.fairbuzz.loadtest.generator;

import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.loadtest.link.Endpoints;
import io.fairbuzz.loadtest.workload.Population;
import io.fairbuzz.loadtest.workload.Workload;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.protocol.cluster.UrlAuthority;
import io.fairbuzz.protocol.host.CreatedRoom;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.show.CreatedShow;
import io.fairbuzz.protocol.show.ShowRoomPage;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The nodes under load. A node index is a position in the manifest. */
public final class TargetCluster {
    private final HostClientOptions clientOptions;
    private final List<String> nodeIds;
    /** Omits the nodes that share a URL, because no host request can address one of them. */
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
            if (Collections.frequency(urls, urls.get(index)) == 1) {
                nodeIdsByAuthority.put(urls.get(index).getAuthority(), nodeIds.get(index));
            }
        }
    }

    /** Creates rooms 0 to {@code roomCount} - 1 and returns their IDs. */
    public List<String> createRooms(int roomCount) {
        try (HostClient client = createClient()) {
            return Worker.mapConcurrently(
                    IntStream.range(0, roomCount).boxed().toList(), roomIndex -> createRoom(client, roomIndex));
        }
    }

    /** Creates what the workers share, and returns its IDs: that of the show, or else of the shared rooms, and of at least {@code minRoomCount}. */
    public List<String> createSharedRooms(Workload workload, int workerCount, int minRoomCount) {
        Workload.Show show = workload.show();
        if (show == null) {
            return createRooms(Math.max(minRoomCount, new Population(workload, workerCount).getSharedRoomCount()));
        }
        Map<String, Object> body = show.hidesRooms()
                ? Map.of("expected_players", Math.max(1, Population.countPeakPlayers(workload)))
                : Map.of("room_ids", createRooms(workload.roomCount()));
        try (HostClient client = createClient()) {
            return List.of(client.sendWithRetry("POST", "/v1/shows", HostJson.encode(body))
                    .thenApply(
                            response -> response.decodeBody(CreatedShow.class).showId())
                    .join());
        }
    }

    /** Returns the rooms of a show in an order that depends on {@code seed}, so that the largest are on different shards. */
    static List<String> listShowRooms(HostClient client, String showId, long seed) {
        List<String> roomIds = new ArrayList<>();
        String after = null;
        do {
            String query = "/rooms?limit=" + HostLimits.MAX_LIST_PAGE_SIZE + (after == null ? "" : "&after=" + after);
            ShowRoomPage page = client.sendWithRetry("GET", formatShowPath(showId) + query, null)
                    .join()
                    .decodeBody(ShowRoomPage.class);
            roomIds.addAll(page.roomIds());
            after = page.next();
        } while (after != null);
        Collections.shuffle(roomIds, new SplittableRandom(seed));
        return roomIds;
    }

    static String formatShowPath(String showId) {
        return "/v1/shows/" + showId;
    }

    static String formatRoomPath(String roomId) {
        return "/v1/rooms/" + roomId;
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

    /** Returns -1 for a node without a URL of its own in the manifest. */
    int findNodeIndex(String nodeId) {
        return nodeIdsByAuthority.containsValue(nodeId) ? nodeIds.indexOf(nodeId) : -1;
    }

    /** Returns the node ID of a WebSocket URL, or its host and port if the node is not in the manifest. */
    String describeEndpoint(String endpoint) {
        URI url = URI.create(endpoint);
        String nodeId = Endpoints.findNodeId(url);
        return nodeId != null ? nodeId : nodeIdsByAuthority.getOrDefault(url.getAuthority(), url.getAuthority());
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
