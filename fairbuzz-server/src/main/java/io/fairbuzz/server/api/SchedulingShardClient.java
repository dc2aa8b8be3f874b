package io.fairbuzz.server.api;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.server.shard.ShardClient;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Passes bulk requests through the {@link BulkScheduler}, and cancels a read whose client has disconnected. The size of
 * a ruling or feed page is unknown before the read, so a short page is read first; for most rooms it is the whole reply.
 */
final class SchedulingShardClient implements ShardClient {

    /** The approximate garbage of reading and encoding one entry. */
    private static final long ALLOCATION_PER_ITEM = 1_024;

    /** An answer with its evidence or a token costs about as much as this many ranking entries. */
    private static final int LARGE_ITEM_WEIGHT = 4;

    private static final int BACKUP_PAGE_WEIGHT = 1_024;

    private final ShardClient client;
    private final BulkScheduler scheduler;
    private final ShardReadScheduler listScheduler;
    private final ShardReadScheduler questionScheduler;

    SchedulingShardClient(ShardClient client, BulkScheduler scheduler, BulkScheduler questionScheduler) {
        this.client = client;
        this.scheduler = scheduler;
        this.listScheduler = new ShardReadScheduler(scheduler);
        this.questionScheduler = new ShardReadScheduler(questionScheduler);
    }

    @Override
    public CompletableFuture<HostReply> sendRequest(int shard, HostRequest request) {
        Cancellation cancellation = Cancellation.getCurrent();
        Supplier<CompletableFuture<HostReply>> send = () -> client.sendRequest(shard, request);
        return switch (request.unwrapCommand()) {
            case HostRequest.GetRuling read ->
                readRuling(shard, read, page -> client.sendRequest(shard, page), cancellation);
            case HostRequest.GetFeed read -> readFeed(shard, read, cancellation);
            case HostRequest.ListAnswers list ->
                scheduleRead(shard, list.roomId(), list.limit() * LARGE_ITEM_WEIGHT, send, cancellation);
            case HostRequest.ListQuestions list -> readQuestions(shard, list.roomId(), send, cancellation);
            case HostRequest.GetQuestion read -> readQuestions(shard, read.roomId(), send, cancellation);
            case HostRequest.ListPlayers list -> scheduleRead(shard, list.roomId(), list.limit(), send, cancellation);
            case HostRequest.ListRooms list ->
                scheduleRead(shard, Integer.toString(shard), list.limit(), send, cancellation);
            case HostRequest.ExportValues _, HostRequest.ExportCheckpoint _ ->
                scheduleRead(shard, Integer.toString(shard), BACKUP_PAGE_WEIGHT, send, cancellation);
            // The bulk work is the signing, which follows the reply.
            case HostRequest.ReserveTokens tokens
            when tokens.tokenCount() > MAX_SMALL_ITEM_COUNT ->
                send.get()
                        .thenCompose(reply -> scheduler.submitOperation(
                                tokens.roomId(),
                                ALLOCATION_PER_ITEM * LARGE_ITEM_WEIGHT * tokens.tokenCount(),
                                () -> CompletableFuture.completedFuture(reply)));
            default -> send.get();
        };
    }

    @Override
    public CompletableFuture<HostReply> readLocalRuling(int shard, HostRequest.GetRuling request) {
        return readRuling(shard, request, page -> client.readLocalRuling(shard, page), Cancellation.getCurrent());
    }

    private CompletableFuture<HostReply> readRuling(
            int shard,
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
                        ? scheduleRead(
                                shard,
                                read.roomId(),
                                Math.min(read.limit(), page.summary().rankedCount()),
                                () -> reader.apply(read),
                                cancellation)
                        : CompletableFuture.completedFuture(reply));
    }

    private CompletableFuture<HostReply> readFeed(int shard, HostRequest.GetFeed read, Cancellation cancellation) {
        int shortLimit = Math.min(read.limit(), MAX_SMALL_ITEM_COUNT);
        return cancellation
                .registerFuture(client.sendRequest(
                        shard,
                        new HostRequest.GetFeed(read.after(), shortLimit, read.waitMillis(), read.rulingsOnly())))
                .thenCompose(reply -> reply instanceof HostReply.FeedPage page
                                && shortLimit < read.limit()
                                && page.cursor() - read.after() >= shortLimit
                        ? scheduleRead(
                                shard,
                                Integer.toString(shard),
                                read.limit(),
                                () -> client.sendRequest(shard, read),
                                cancellation)
                        : CompletableFuture.completedFuture(reply));
    }

    /** A stored body may have 1 MiB and has no short form, so these reads are limited by their count. */
    private CompletableFuture<HostReply> readQuestions(
            int shard, String roomId, Supplier<CompletableFuture<HostReply>> read, Cancellation cancellation) {
        return questionScheduler.submitRead(shard, roomId, 0, read, cancellation);
    }

    private CompletableFuture<HostReply> scheduleRead(
            int shard,
            String key,
            int itemCount,
            Supplier<CompletableFuture<HostReply>> read,
            Cancellation cancellation) {
        return itemCount <= MAX_SMALL_ITEM_COUNT
                ? read.get()
                : listScheduler.submitRead(shard, key, itemCount * ALLOCATION_PER_ITEM, read, cancellation);
    }
}
