package io.fairbuzz.server.api.calls;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.RevealTime;
import io.fairbuzz.core.timing.RemoteReading;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * The earliest time, on this node's clock, at which any room of one bulk opening can reveal the correct choices. Each
 * shard states how soon its rooms can, and then gets the minimum on its own clock. A delay of any message only makes that
 * time earlier. See journal/decisions/withheld-rulings.md. Thread-safe.
 */
public final class RevealBound {
    /** After the first shard's reply, the others are awaited for this long. They can only report an earlier attempt. */
    private static final long REPLY_TIMEOUT_MILLIS = 200;

    /** The same for a shard in which another request opens the question. Without its reply, a reveal is assumed. */
    private static final long LINKED_REPLY_TIMEOUT_MILLIS = 1000;

    private final Set<Integer> pendingLinkedShards = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<Void> linkedCollected = new CompletableFuture<>();
    private final AtomicLong earliestAt;
    private final AtomicInteger pendingShardCount;
    private final CompletableFuture<Void> collected = new CompletableFuture<>();

    /**
     * @param linkedShards those of the request's {@code other_rooms}
     * @param knownEarliestAt that of an earlier attempt, or {@link Long#MAX_VALUE}
     */
    public RevealBound(int shardCount, Set<Integer> linkedShards, long knownEarliestAt) {
        pendingLinkedShards.addAll(linkedShards);
        this.pendingShardCount = new AtomicInteger(shardCount);
        this.earliestAt = new AtomicLong(knownEarliestAt);
    }

    /** Call once for each shard. The result is the time for that shard's opening. */
    public CompletableFuture<RevealTime> prepareShard(
            int shard, WithheldRulingWaiter waiter, Supplier<CompletableFuture<HostReply>> sendPreparation) {
        return waiter.sendAfterReleases(() -> {
                    long sentAt = readClock();
                    return sendPreparation.get().thenApply(reply -> recordReply(reply, sentAt));
                })
                .whenComplete((reply, _) -> {
                    if (reply instanceof HostReply.OpeningsPrepared) {
                        pendingLinkedShards.remove(shard);
                    }
                    if (pendingLinkedShards.isEmpty()) {
                        linkedCollected.complete(null);
                    }
                    if (pendingShardCount.decrementAndGet() == 0) {
                        collected.complete(null);
                    }
                })
                .thenCompose(reply -> {
                    HostReply.OpeningsPrepared prepared = (HostReply.OpeningsPrepared) reply;
                    RemoteReading primaryClock = new RemoteReading(prepared.reading(), readClock());
                    return awaitEarliestTime()
                            .thenApply(time -> new RevealTime(prepared.clockId(), primaryClock.getMinReading(time)));
                });
    }

    private CompletableFuture<Long> awaitEarliestTime() {
        return CompletableFuture.allOf(
                        collected.completeOnTimeout(null, REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS),
                        linkedCollected.completeOnTimeout(null, LINKED_REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
                .thenApply(_ -> pendingLinkedShards.isEmpty()
                        ? earliestAt.get()
                        : earliestAt.accumulateAndGet(readClock(), Math::min));
    }

    public long getEarliestTime() {
        return earliestAt.get();
    }

    private HostReply recordReply(HostReply reply, long sentAt) {
        if (reply instanceof HostReply.OpeningsPrepared prepared) {
            earliestAt.accumulateAndGet(new RemoteReading(sentAt, 0).getMinReading(prepared.secretMicros()), Math::min);
        }
        return reply;
    }

    private static long readClock() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
    }
}
