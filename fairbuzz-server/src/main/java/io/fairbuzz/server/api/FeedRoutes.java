package io.fairbuzz.server.api;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.protocol.host.FeedEntry;
import io.fairbuzz.protocol.host.FeedPage;
import io.fairbuzz.protocol.host.FeedPartitions;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.server.auth.Access;
import io.fairbuzz.server.cluster.ClusterView;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The feed of rulings. A partition is a shard, and a cursor is the count of its rulings that were already read. */
final class FeedRoutes {

    private static final long MAX_CURSOR = 1L << 53;

    private final ShardCalls shards;
    private final ClusterView cluster;
    private final Executor workers;

    FeedRoutes(ShardCalls shards, ClusterView cluster, Executor workers) {
        this.shards = shards;
        this.cluster = cluster;
        this.workers = workers;
    }

    List<Route> getRoutes() {
        return List.of(
                new Route(
                        HttpMethod.GET,
                        "/v1/feeds",
                        Access.READ,
                        _ -> CompletableFuture.supplyAsync(this::listPartitions, workers)),
                new Route(HttpMethod.GET, "/v1/feeds/{id}", Access.READ, this::readPartition));
    }

    private FullHttpResponse listPartitions() {
        List<String> partitions =
                cluster.getShardIds().stream().map(String::valueOf).toList();
        if (partitions.isEmpty()) {
            throw new ApiException(ErrorCode.UNAVAILABLE, "this node has no shard map yet");
        }
        return Responses.createJson(HttpResponseStatus.OK, new FeedPartitions(partitions));
    }

    private CompletableFuture<FullHttpResponse> readPartition(ApiRequest request) {
        String id = request.getPathParameter("id");
        HostRequest read = new HostRequest.GetFeed(
                request.getQueryInteger("after", 0, 0, MAX_CURSOR),
                request.getPageLimit(HostLimits.DEFAULT_FEED_PAGE_SIZE),
                request.getWaitMs());
        return shards.callFeed(id, request.parseShardId("id"), read)
                .thenApplyAsync(reply -> createPageResponse((HostReply.FeedPage) reply), workers);
    }

    private static FullHttpResponse createPageResponse(HostReply.FeedPage page) {
        List<FeedEntry> entries = page.rulings().stream()
                .map(ruling -> new FeedEntry(ruling.roomId(), ruling.question(), ruling.winner(), ruling.digest()))
                .toList();
        return Responses.createJson(HttpResponseStatus.OK, new FeedPage(entries, Long.toString(page.cursor())));
    }
}
