package io.fairbuzz.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.protocol.cluster.ClusterJson;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import io.fairbuzz.protocol.player.PlayerProtocol;
import io.fairbuzz.server.api.calls.FencedWrites;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.HealthCheck;
import io.fairbuzz.server.api.http.NodeHealth;
import io.fairbuzz.server.api.http.RequestDispatcher;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.api.rooms.RestoredShards;
import io.fairbuzz.server.auth.Scope;
import io.fairbuzz.server.cluster.ClusterAdmin;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.fairbuzz.server.shard.ShardClient;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Health, metrics, cluster status and draining. */
final class OperatorRoutes {
    private static final String DRAIN_PATH = "/v1/cluster/nodes/{node_id}/drain";
    private static final String METRICS_CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private final String nodeId;
    private final ShardClient shardClient;
    private final ClusterAdmin admin;
    private final RestoredShards restoredShards;
    private final FencedWrites drainWrites;
    private final PrometheusMeterRegistry registry;
    private final NodeHealth health;
    private final Executor workers;

    OperatorRoutes(
            String nodeId,
            ShardClient shardClient,
            ClusterView cluster,
            ClusterAdmin admin,
            RestoredShards restoredShards,
            PrometheusMeterRegistry registry,
            NodeHealth health,
            Executor workers) {
        this.nodeId = nodeId;
        this.shardClient = shardClient;
        this.admin = admin;
        this.restoredShards = restoredShards;
        this.drainWrites = new FencedWrites(admin::getFencingToken);
        this.registry = registry;
        this.health = health;
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.GET, "/healthz", Scope.PUBLIC, new HealthCheck(nodeId, () -> true, () -> false)),
                new Route(
                        HttpMethod.GET,
                        "/readyz",
                        Scope.PUBLIC,
                        new HealthCheck(nodeId, health.isReady(), health.isIsolated())),
                new Route(
                        HttpMethod.GET,
                        PlayerProtocol.PATH,
                        Scope.PUBLIC,
                        new HealthCheck(nodeId, health.isAcceptingJoins(), health.isIsolated())),
                new Route(
                        HttpMethod.GET,
                        "/metrics",
                        Scope.METRICS,
                        _ -> shardClient.catchUpLocalReplicas().thenApplyAsync(_ -> scrapeMetrics(), workers)),
                new Route(HttpMethod.GET, "/v1/cluster", Scope.METRICS, _ -> getClusterStatus()),
                new Route(
                        HttpMethod.GET,
                        "/v1/cluster/fencing-token",
                        Scope.METRICS,
                        _ -> drainWrites.serveToken().exceptionally(OperatorRoutes::createAdminError)),
                new Route(HttpMethod.PUT, DRAIN_PATH, Scope.OPERATE, request -> setDraining(request, true)),
                new Route(HttpMethod.DELETE, DRAIN_PATH, Scope.OPERATE, request -> setDraining(request, false)));
    }

    private FullHttpResponse scrapeMetrics() {
        return Responses.createResponse(
                HttpResponseStatus.OK, METRICS_CONTENT_TYPE, registry.scrape().getBytes(UTF_8));
    }

    private CompletableFuture<FullHttpResponse> getClusterStatus() {
        return admin.getStatus()
                .thenCombine(restoredShards.listRisks(), ClusterStatus::withAddedRisks)
                .thenApplyAsync(
                        status -> Responses.createResponse(
                                HttpResponseStatus.OK,
                                HttpHeaderValues.APPLICATION_JSON,
                                ClusterJson.encodeValue(status)),
                        workers)
                .exceptionally(OperatorRoutes::createAdminError);
    }

    private CompletableFuture<FullHttpResponse> setDraining(ApiRequest request, boolean draining) {
        String drainedNodeId = request.getPathParameter("node_id");
        return drainWrites
                .submitWrite(
                        request,
                        (token, key) -> admin.setDraining(drainedNodeId, draining, token, key)
                                .thenApply(admitted -> admitted ? Optional.of(drainedNodeId) : Optional.empty()))
                .<FullHttpResponse>thenApply(_ -> new DefaultFullHttpResponse(
                        HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT, Unpooled.EMPTY_BUFFER))
                .exceptionally(OperatorRoutes::createAdminError);
    }

    private static FullHttpResponse createAdminError(Throwable failure) {
        Throwable cause = RequestDispatcher.unwrapFailure(failure);
        if (cause instanceof ApiException rejection) {
            return rejection.toResponse();
        }
        ErrorCode code = switch (cause) {
            case NoSuchElementException _ -> ErrorCode.NODE_NOT_FOUND;
            case IllegalStateException _ -> ErrorCode.DRAIN_REFUSED;
            default -> ErrorCode.UNAVAILABLE;
        };
        return new ApiException(code, Objects.requireNonNullElse(cause.getMessage(), cause.toString())).toResponse();
    }
}
