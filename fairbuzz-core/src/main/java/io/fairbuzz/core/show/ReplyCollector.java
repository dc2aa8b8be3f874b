package io.fairbuzz.core.show;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Awaits one reply of type {@code R} to each of several requests. It calls either {@code onReplies} or {@code onFailure}, once. */
final class ReplyCollector<R extends PartReply> {
    private final Class<R> replyType;
    private final int requestCount;
    private final Consumer<List<R>> onReplies;
    private final Runnable onFailure;
    private final SortedMap<Integer, R> repliesByIndex = new TreeMap<>();
    private boolean failed;

    ReplyCollector(Class<R> replyType, int requestCount, Consumer<List<R>> onReplies, Runnable onFailure) {
        this.replyType = replyType;
        this.requestCount = requestCount;
        this.onReplies = onReplies;
        this.onFailure = onFailure;
    }

    /** Sends one request to each element of {@code shards}, which must not be empty. {@code createRequest} takes its index. */
    static <R extends PartReply> void sendRequests(
            ShowEnvironment environment,
            List<Integer> shards,
            IntFunction<PartRequest> createRequest,
            Class<R> replyType,
            Consumer<List<R>> onReplies,
            Runnable onFailure) {
        ReplyCollector<R> collector = new ReplyCollector<>(replyType, shards.size(), onReplies, onFailure);
        for (int index = 0; index < shards.size(); index++) {
            environment.sendRequest(shards.get(index), createRequest.apply(index), collector.createCallback(index));
        }
    }

    Consumer<PartReply> createCallback(int index) {
        return reply -> {
            if (replyType.isInstance(reply)) {
                repliesByIndex.put(index, replyType.cast(reply));
                if (repliesByIndex.size() == requestCount) {
                    onReplies.accept(List.copyOf(repliesByIndex.values()));
                }
            } else if (!failed) {
                failed = true;
                onFailure.run();
            }
        };
    }
}
