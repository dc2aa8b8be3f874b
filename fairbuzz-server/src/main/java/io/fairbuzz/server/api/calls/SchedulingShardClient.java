package io.fairbuzz.server.api.calls;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.RequestDescriptor;
import io.fairbuzz.server.api.http.BulkScheduler;
import io.fairbuzz.server.api.http.Cancellation;
import io.fairbuzz.server.memory.PageBudget;
import io.fairbuzz.server.shard.ShardClient;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToIntBiFunction;

/**
 * Passes bulk requests through the {@link BulkScheduler}, and cancels a read whose client has disconnected. The size of
 * a ruling or feed page is unknown before the read, so a short page is read first; for most rooms it is the whole reply.
 *
 * <p>Short pages are read at once while the largest possible replies fit a {@link PageBudget}. Past it they are read a
 * few at a time, and a long poll first waits for a single entry, because one ruling can wake all polls together.
 */
public final class SchedulingShardClient implements ShardClient {

    /** The approximate garbage of reading and encoding one entry. */
    private static final long ALLOCATION_PER_ITEM = 1_024;

    private static final int MAX_RUNNING_SHORT_READ_COUNT = 16;

    private final ShardClient client;
    private final Executor workers;
    private final PageBudget pageBudget;
    private final ShardReadScheduler shortReadScheduler;
    private final BulkScheduler scheduler;
    private final ShardReadScheduler listScheduler;
    private final ShardReadScheduler questionScheduler;

    public SchedulingShardClient(
            ShardClient client,
            BulkScheduler scheduler,
            BulkScheduler questionScheduler,
            PageBudget pageBudget,
            Executor workers) {
        this.workers = workers;
        this.pageBudget = pageBudget;
        // RequestDispatcher's limits bound the waiting reads.
        this.shortReadScheduler = new ShardReadScheduler(
                new BulkScheduler(workers, MAX_RUNNING_SHORT_READ_COUNT, Integer.MAX_VALUE, Long.MAX_VALUE));
        this.client = client;
        this.scheduler = scheduler;
        this.listScheduler = new ShardReadScheduler(scheduler);
        this.questionScheduler = new ShardReadScheduler(questionScheduler);
    }

    @Override
    public CompletableFuture<HostReply> sendRequest(int shard, HostRequest request) {
        Cancellation cancellation = Cancellation.getCurrent();
        Supplier<CompletableFuture<HostReply>> send = () -> client.sendRequest(shard, request);
        RequestDescriptor descriptor = RequestDescriptor.of(request);
        String key = Objects.requireNonNullElseGet(descriptor.roomId(), () -> Integer.toString(shard));
        int itemCount = descriptor.itemCount();
        return switch (descriptor.cost()) {
            case SMALL, UPLOAD -> send.get();
            case PAGE ->
                request instanceof HostRequest.GetRuling read
                        ? readRuling(shard, read, page -> client.sendRequest(shard, page), cancellation)
                        : readFeed(shard, (HostRequest.GetFeed) request, cancellation);
            case LIST -> scheduleRead(shard, key, itemCount, send, cancellation);
            case BODIES -> readQuestions(shard, key, send, cancellation);
            // The bulk work is the signing, which follows the reply.
            case TOKENS ->
                itemCount <= MAX_SMALL_ITEM_COUNT * RequestDescriptor.LARGE_ITEM_WEIGHT
                        ? send.get()
                        : send.get()
                                .thenCompose(reply -> scheduler.submitOperation(
                                        key,
                                        ALLOCATION_PER_ITEM * itemCount,
                                        () -> CompletableFuture.completedFuture(reply)));
        };
    }

    @Override
    public CompletableFuture<HostReply> readLocalRuling(int shard, HostRequest.GetRuling request) {
        return readRuling(shard, request, page -> client.readLocalRuling(shard, page), Cancellation.getCurrent());
    }

    @Override
    public CompletableFuture<Boolean> hasLocalJoinCode(int shard, String code) {
        return client.hasLocalJoinCode(shard, code);
    }

    private CompletableFuture<HostReply> readRuling(
            int shard,
            HostRequest.GetRuling read,
            Function<HostRequest.GetRuling, CompletableFuture<HostReply>> reader,
            Cancellation cancellation) {
        return readPage(
                shard,
                read.roomId(),
                read.limit(),
                read.waitMillis(),
                limit -> reader.apply(new HostRequest.GetRuling(
                        read.roomId(), read.question(), read.offset(), limit, read.waitMillis())),
                (reply, limit) -> reply instanceof HostReply.RulingPage page
                        ? page.summary().rankedCount() - read.offset()
                        : 0,
                cancellation);
    }

    private CompletableFuture<HostReply> readFeed(int shard, HostRequest.GetFeed read, Cancellation cancellation) {
        return readPage(
                shard,
                Integer.toString(shard),
                read.limit(),
                read.waitMillis(),
                limit -> client.sendRequest(
                        shard,
                        new HostRequest.GetFeed(
                                read.after(), limit, read.waitMillis(), read.rulingsOnly(), read.archivedOnly())),
                (reply, limit) -> reply instanceof HostReply.FeedPage page && page.cursor() - read.after() >= limit
                        ? read.limit()
                        : 0,
                cancellation);
    }

    /**
     * Reads a short page, and then the whole one if that is longer. {@code reader} takes a limit. {@code countItems} takes
     * a reply and its limit, and returns how many items may be available.
     */
    private CompletableFuture<HostReply> readPage(
            int shard,
            String key,
            int limit,
            int waitMillis,
            IntFunction<CompletableFuture<HostReply>> reader,
            ToIntBiFunction<HostReply, Integer> countItems,
            Cancellation cancellation) {
        int shortLimit = Math.min(limit, MAX_SMALL_ITEM_COUNT);
        BiFunction<HostReply, Integer, CompletableFuture<HostReply>> extendPage = (reply, readLimit) -> {
            int nextLimit = readLimit < shortLimit ? shortLimit : limit;
            int itemCount = Math.min(nextLimit, countItems.applyAsInt(reply, readLimit));
            return itemCount > readLimit
                    ? scheduleRead(shard, key, itemCount, () -> reader.apply(nextLimit), cancellation)
                    : CompletableFuture.completedFuture(reply);
        };
        Supplier<CompletableFuture<HostReply>> shortRead = () -> cancellation.registerFuture(reader.apply(shortLimit));
        CompletableFuture<HostReply> shortPage;
        if (waitMillis == 0) {
            shortPage = scheduleRead(shard, key, shortLimit, shortRead, cancellation);
        } else if (pageBudget.tryAcquireItems(shortLimit)) {
            shortPage = readAndRelease(shortRead, shortLimit);
        } else {
            shortPage = cancellation.registerFuture(reader.apply(1)).thenCompose(reply -> extendPage.apply(reply, 1));
        }
        return shortPage.thenCompose(reply -> extendPage.apply(reply, shortLimit));
    }

    /** Releases {@code itemCount} once the worker tasks that the result triggers have started. */
    private CompletableFuture<HostReply> readAndRelease(Supplier<CompletableFuture<HostReply>> read, int itemCount) {
        CompletableFuture<HostReply> result = new CompletableFuture<>();
        CompletableFuture.completedFuture(read).thenCompose(Supplier::get).whenComplete((reply, failure) -> {
            if (failure == null) {
                result.complete(reply);
            } else {
                result.completeExceptionally(failure);
            }
            workers.execute(() -> pageBudget.releaseItems(itemCount));
        });
        return result;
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
        if (itemCount > MAX_SMALL_ITEM_COUNT) {
            return listScheduler.submitRead(shard, key, itemCount * ALLOCATION_PER_ITEM, read, cancellation);
        }
        return pageBudget.tryAcquireItems(itemCount)
                ? readAndRelease(read, itemCount)
                : shortReadScheduler.submitRead(shard, key, 0, read, cancellation);
    }
}
