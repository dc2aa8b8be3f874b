package io.fairbuzz.server.shard;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.primary.ShardReplica;
import io.fairbuzz.server.memory.MemoryLimits;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Limits the heap of one shard's open and proposed questions. A follower cannot refuse a committed question, so the
 * primary enforces the limit for every replica. Owned by the shard thread.
 */
final class OpenQuestionBudget {
    private final LongSupplier limitBytes;
    private long proposedBytes;

    OpenQuestionBudget(LongSupplier limitBytes) {
        this.limitBytes = limitBytes;
    }

    /** Like {@link ShardReplica#submitRequest}. The retry of an opened question is never refused. */
    boolean submitRequest(ShardReplica replica, HostRequest request, Consumer<HostReply> reply) {
        List<HostRequest.OpenQuestion> openings = request.unwrapCommand().listOpenings();
        if (openings.isEmpty() || !replica.isLeading()) {
            return replica.submitRequest(request, reply);
        }
        ShardState state = replica.getState();
        LongSummaryStatistics newBytes = measureNewQuestions(state, openings);
        long addedBytes = newBytes.getSum();
        long usableBytes = MemoryLimits.computeUsableBytes(limitBytes.getAsLong(), newBytes.getMax());
        if (addedBytes > 0 && state.getOpenQuestionBytes() + proposedBytes + addedBytes > usableBytes) {
            reply.accept(new HostReply.Failure(HostReply.Reason.QUESTION_MEMORY_FULL));
            return true;
        }
        boolean submitted = replica.submitRequest(request, result -> {
            proposedBytes -= addedBytes;
            reply.accept(result);
        });
        proposedBytes += submitted ? addedBytes : 0;
        return submitted;
    }

    private static LongSummaryStatistics measureNewQuestions(
            ShardState state, List<HostRequest.OpenQuestion> openings) {
        LongSummaryStatistics heapBytes = new LongSummaryStatistics();
        for (HostRequest.OpenQuestion opening : openings) {
            Room room = state.findRoom(opening.roomId());
            boolean isNew = room != null && opening.question() > room.getLastQuestion();
            heapBytes.accept(isNew ? opening.settings().estimateHeapBytes() : 0);
        }
        return heapBytes;
    }
}
