package io.fairbuzz.server.api;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.protocol.host.KeyList;
import io.fairbuzz.protocol.host.KeyRevocation;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.RequestDispatcher;
import io.fairbuzz.server.api.http.Responses;
import io.fairbuzz.server.api.http.Route;
import io.fairbuzz.server.auth.ApiKey;
import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.auth.Scope;
import io.fairbuzz.server.cluster.ClusterAdmin;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Lists and revokes API keys. A revocation is permanent, so a delayed or repeated one needs no fencing. */
record KeyRoutes(ClientSecurity security, ClusterView cluster, ClusterAdmin admin, Executor workers) {
    List<Route> getRoutes() {
        return List.of(
                new Route(
                        HttpMethod.GET,
                        "/v1/keys",
                        Scope.OPERATE,
                        _ -> CompletableFuture.supplyAsync(this::listKeys, workers)),
                new Route(HttpMethod.PUT, "/v1/keys/{key_id}/revocation", Scope.OPERATE, this::revokeKey));
    }

    private FullHttpResponse listKeys() {
        return Responses.createJson(
                HttpResponseStatus.OK,
                new KeyList(security.listApiKeys().stream()
                        .map(key -> new KeyList.Key(
                                key.id(),
                                key.scopes().stream().map(Scope::getPublicName).toList(),
                                key.namespace(),
                                security.isRevoked(key)))
                        .toList()));
    }

    private CompletableFuture<FullHttpResponse> revokeKey(ApiRequest request) {
        String keyId = request.getPathParameter("key_id");
        return admin.confirmMap()
                .thenComposeAsync(
                        _ -> {
                            if (cluster.getProtocolVersion() < NodeProtocol.VERSION_6) {
                                throw new ApiException(
                                        ErrorCode.UPGRADE_INCOMPLETE,
                                        "a revocation needs release 0.6.0 on every member; remove the key from client.keys_file on every node");
                            }
                            return admin.revokeKey(keyId, findSecretHash(keyId));
                        },
                        workers)
                .handle((unconfirmedNodes, failure) -> {
                    if (failure == null) {
                        return Responses.createJson(HttpResponseStatus.OK, new KeyRevocation(keyId, unconfirmedNodes));
                    }
                    throw RequestDispatcher.unwrapFailure(failure) instanceof ApiException refusal
                            ? refusal
                            : new ApiException(
                                    ErrorCode.UNAVAILABLE,
                                    "the control group has not confirmed the revocation; retry, or remove the key from client.keys_file on every node");
                });
    }

    /** The error does not quote {@code keyId}, which may be a secret that was given by mistake. */
    private String findSecretHash(String keyId) {
        return Optional.ofNullable(cluster.getRevokedKeys().get(keyId))
                .or(() -> security.listApiKeys().stream()
                        .filter(key -> key.id().equals(keyId))
                        .map(key -> ApiKey.hashSecret(key.secret()))
                        .findFirst())
                .orElseThrow(() -> new ApiException(
                        ErrorCode.KEY_NOT_FOUND,
                        "no key in this node's client.keys_file has this key_id; GET /v1/keys lists the IDs"));
    }
}
