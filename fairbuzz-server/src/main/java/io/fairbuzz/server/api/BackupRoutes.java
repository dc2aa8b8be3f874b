package io.fairbuzz.server.api;

import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.codec.MalformedDataException;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.server.auth.Access;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Exports a shard's rooms and rulings page by page, and imports such pages into a read-only shard. */
final class BackupRoutes {
    private static final String PATH = "/v1/cluster/shards/{shard}/backup";

    private static final Pattern HEX_KEY = Pattern.compile("([0-9a-f]{2}){0,256}");

    private final ShardCalls shards;

    BackupRoutes(ShardCalls shards) {
        this.shards = shards;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(HttpMethod.GET, PATH, Access.READ, this::exportPage),
                new Route(HttpMethod.POST, PATH, Access.WRITE, this::importPage));
    }

    private CompletableFuture<FullHttpResponse> exportPage(ApiRequest request) {
        String afterKey = Objects.requireNonNullElse(request.findQueryParameter("after"), "");
        if (!HEX_KEY.matcher(afterKey).matches()) {
            throw ApiException.createFieldError("after", "the last key of the previous page, in hex", afterKey);
        }
        return shards.callShard(parseShard(request), new HostRequest.ExportValues(afterKey))
                .thenApply(reply -> Responses.createResponse(
                        HttpResponseStatus.OK,
                        HttpHeaderValues.APPLICATION_OCTET_STREAM,
                        new BackupPage(((HostReply.Values) reply).values()).encode()));
    }

    private CompletableFuture<FullHttpResponse> importPage(ApiRequest request) {
        List<StoredValue> values;
        try {
            values = BackupPage.decode(request.body()).values();
        } catch (MalformedDataException exception) {
            throw new ApiException(
                    ErrorCode.INVALID_FIELD, "the body must be a backup page: " + exception.getMessage());
        }
        return shards.callShard(parseShard(request), new HostRequest.ImportValues(values))
                .thenApply(_ -> Responses.createJson(HttpResponseStatus.OK, Map.of("value_count", values.size())));
    }

    private static int parseShard(ApiRequest request) {
        int shard = request.parseShardId("shard");
        if (shard < 0) {
            throw ApiException.createFieldError("shard", "a shard number", request.getPathParameter("shard"));
        }
        return shard;
    }
}
