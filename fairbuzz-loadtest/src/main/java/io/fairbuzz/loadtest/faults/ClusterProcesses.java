package io.fairbuzz.loadtest.faults;

import io.fairbuzz.loadtest.link.Endpoints;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.protocol.cluster.ClusterManifest.NodeEntry;
import io.fairbuzz.protocol.host.HostJson;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The node processes of a local cluster. Keeps each {@code pid} in the manifest current. Thread-safe. */
public final class ClusterProcesses implements AutoCloseable {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration READY_TIMEOUT = Duration.ofMinutes(2);

    private final Path manifestPath;
    private final List<NodeEntry> manifestEntries;
    private final String apiKey;
    private final List<NodeProcess> nodes;
    private final @Nullable String manifestCaFile;
    private final HttpClient httpClient;

    public ClusterProcesses(Path manifestPath) throws IOException {
        this(manifestPath, null);
    }

    /** {@code trustedCertificatesFile} holds PEM certificates for TLS; null selects those of the manifest. */
    ClusterProcesses(Path manifestPath, @Nullable Path trustedCertificatesFile) throws IOException {
        this.manifestPath = manifestPath.toAbsolutePath();
        ClusterManifest manifest = ClusterManifest.readFile(manifestPath);
        this.manifestEntries = new ArrayList<>(manifest.nodes());
        this.apiKey = manifest.apiKey();
        this.manifestCaFile = manifest.caFile();
        this.httpClient = createHttpClient(manifest.selectCaFile(trustedCertificatesFile));
        this.nodes = manifest.nodes().stream()
                .map(entry -> new NodeProcess(entry, pid -> storePid(entry.nodeId(), pid)))
                .toList();
    }

    private static HttpClient createHttpClient(@Nullable Path caFile) throws IOException {
        HttpClient.Builder builder = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        if (caFile != null) {
            JdkSslContext context = (JdkSslContext) SslContextBuilder.forClient()
                    .sslProvider(SslProvider.JDK)
                    .trustManager(caFile.toFile())
                    .build();
            builder.sslContext(context.context());
        }
        return builder.build();
    }

    public List<NodeProcess> getNodes() {
        return nodes;
    }

    public NodeProcess getNode(String nodeId) {
        return nodes.stream()
                .filter(node -> node.getNodeId().equals(nodeId))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(manifestPath + " has no node " + nodeId));
    }

    /** Returns the node that serves {@code endpoint}, an HTTP or WebSocket URL. */
    public NodeProcess getNodeByEndpoint(URI endpoint) {
        String nodeId = Endpoints.findNodeId(endpoint);
        if (nodeId != null) {
            return getNode(nodeId);
        }
        return nodes.stream()
                .filter(node -> node.getHttpUrl().getPort() == endpoint.getPort())
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no node in " + manifestPath + " serves " + endpoint));
    }

    /** Returns the primary of {@code roomId} according to the first running node that names one. {@code roomId} may be the ID of a show, whose primary is that of its root. */
    public Optional<NodeProcess> findPrimary(String roomId) throws IOException, InterruptedException {
        for (NodeProcess node : nodes) {
            Optional<byte[]> room = fetchBody(node, (roomId.startsWith("s") ? "/v1/shows/" : "/v1/rooms/") + roomId);
            if (room.isPresent()) {
                return Optional.of(getNode(
                        HostJson.MAPPER.readTree(room.get()).path("primary").asText()));
            }
        }
        return Optional.empty();
    }

    public void waitUntilReady(List<NodeProcess> awaitedNodes) throws IOException, InterruptedException {
        for (NodeProcess node : awaitedNodes) {
            Polling.waitUntil(
                    () -> {
                        node.checkNoUnexpectedExit();
                        return fetchBody(node, "/readyz").isPresent();
                    },
                    "200 from /readyz on node " + node,
                    READY_TIMEOUT);
        }
    }

    /** Kills every node, starts it with its current command line and waits until all are ready. */
    public void restartAll() throws IOException, InterruptedException {
        nodes.forEach(NodeProcess::kill);
        for (NodeProcess node : nodes) {
            node.restart();
        }
        waitUntilReady(nodes);
    }

    /** Returns the body of a 200 response, or nothing for another status or an unreachable node. */
    private Optional<byte[]> fetchBody(NodeProcess node, String route) throws InterruptedException {
        return sendRequest(node, "GET", route)
                .filter(response -> response.statusCode() == 200)
                .map(HttpResponse::body);
    }

    /** Starts or cancels a drain, with retries. Returns false if the cluster refuses it. */
    boolean setDraining(NodeProcess target, boolean draining) throws IOException, InterruptedException {
        String route = "/v1/cluster/nodes/" + target.getNodeId() + "/drain";
        AtomicInteger attemptCount = new AtomicInteger();
        AtomicInteger status = new AtomicInteger();
        Polling.waitUntil(
                () -> {
                    NodeProcess node = nodes.get(attemptCount.getAndIncrement() % nodes.size());
                    sendRequest(node, draining ? "PUT" : "DELETE", route)
                            .ifPresent(response -> status.set(response.statusCode()));
                    return status.get() / 100 == 2 || status.get() == 409;
                },
                "status 204 or 409 from " + route,
                READY_TIMEOUT);
        return status.get() != 409;
    }

    private Optional<HttpResponse<byte[]>> sendRequest(NodeProcess node, String method, String route)
            throws InterruptedException {
        if (!node.isRunning()) {
            return Optional.empty();
        }
        HttpRequest request = HttpRequest.newBuilder(node.getHttpUrl().resolve(route))
                .header("Authorization", "Bearer " + apiKey)
                .timeout(REQUEST_TIMEOUT)
                .method(method, HttpRequest.BodyPublishers.noBody())
                .build();
        try {
            return Optional.of(httpClient.send(request, HttpResponse.BodyHandlers.ofByteArray()));
        } catch (IOException unreachable) {
            return Optional.empty();
        }
    }

    private synchronized void storePid(String nodeId, long pid) {
        manifestEntries.replaceAll(entry -> entry.nodeId().equals(nodeId)
                ? new NodeEntry(nodeId, pid, entry.httpUrl(), entry.dataDir(), entry.command())
                : entry);
        try {
            new ClusterManifest(apiKey, manifestEntries, manifestCaFile).writeFile(manifestPath);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot store pid=" + pid + " in " + manifestPath, e);
        }
    }

    /** Leaves the nodes running: the launcher stops the processes that the manifest names. */
    @Override
    public void close() {
        httpClient.shutdownNow();
    }
}
