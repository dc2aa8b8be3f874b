package io.fairbuzz.server.api;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.server.shard.ShardClient;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Passes bulk requests through the {@link BulkScheduler}, and cancels a read whose client has disconnected. The size of
 * a ruling or feed page is unknown before the read, so a short page is read first; for most rooms it is the whole reply.
 */
final class SchedulingShardClient implements ShardClient {
    /** A request for more entries or tokens is bulk work. */
    static final int MAX_SMALL_ITEM_COUNT = 256;

    private final ShardClient client;
    private final BulkScheduler scheduler;

    SchedulingShardClient(ShardClient client, BulkScheduler scheduler) {
        this.client = client;
        this.scheduler = scheduler;
    }

    @Override
    public CompletableFuture<HostReply> sendRequest(int shard, HostRequest request) {
        Cancellation cancellation = Cancellation.getCurrent();
        return switch (request) {
            case HostRequest.GetRuling read -> readRuling(read, page -> client.sendRequest(shard, page), cancellation);
            case HostRequest.GetFeed read -> readFeed(shard, read, cancellation);
            case HostRequest.ListAnswers list
            when list.limit() > MAX_SMALL_ITEM_COUNT ->
                scheduleRead(list.roomId(), () -> client.sendRequest(shard, request), cancellation);
            case HostRequest.ExportValues _ ->
                scheduleRead(Integer.toString(shard), () -> client.sendRequest(shard, request), cancellation);
            // The bulk work is the signing, which follows the reply.
            case HostRequest.ReserveTokens tokens
            when tokens.tokenCount() > MAX_SMALL_ITEM_COUNT ->
                client.sendRequest(shard, request)
                        .thenCompose(reply -> scheduler.submitOperation(
                                tokens.roomId(), () -> CompletableFuture.completedFuture(reply)));
            default -> client.sendRequest(shard, request);
        };
    }

    @Override
    public CompletableFuture<HostReply> readLocalRuling(int shard, HostRequest.GetRuling request) {
        return readRuling(request, page -> client.readLocalRuling(shard, page), Cancellation.getCurrent());
    }

    private CompletableFuture<HostReply> readRuling(
            HostRequest.GetRuling read,
            Function<HostRequest.GetRuling, CompletableFuture<HostReply>> reader,
            Cancellation cancellation) {
        int shortLimit = Math.min(read.limit(), MAX_SMALL_ITEM_COUNT);
        return cancellation
                .registerFuture(reader.apply(new HostRequest.GetRuling(
                        read.roomId(), read.question(), read.offset(), shortLimit, read.waitMillis())))
                .thenCompose(reply -> reply instanceof HostReply.RulingPage page
                                && shortLimit
                                        < Math.min(read.limit(), page.summary().rankedCount() - read.offset())
                        ? scheduleRead(read.roomId(), () -> reader.apply(read), cancellation)
                        : CompletableFuture.completedFuture(reply));
    }

    private CompletableFuture<HostReply> readFeed(int shard, HostRequest.GetFeed read, Cancellation cancellation) {
        int shortLimit = Math.min(read.limit(), HostLimits.DEFAULT_FEED_PAGE_SIZE);
        return cancellation
                .registerFuture(client.sendRequest(
                        shard,
                        new HostRequest.GetFeed(read.after(), shortLimit, read.waitMillis(), read.rulingsOnly())))
                .thenCompose(reply -> reply instanceof HostReply.FeedPage page
                                && shortLimit < read.limit()
                                && page.cursor() - read.after() >= shortLimit
                        ? scheduleRead(Integer.toString(shard), () -> client.sendRequest(shard, read), cancellation)
                        : CompletableFuture.completedFuture(reply));
    }

    private CompletableFuture<HostReply> scheduleRead(
            String key, Supplier<CompletableFuture<HostReply>> read, Cancellation cancellation) {
        return cancellation.registerFuture(scheduler.submitOperation(key, read));
    }
}
