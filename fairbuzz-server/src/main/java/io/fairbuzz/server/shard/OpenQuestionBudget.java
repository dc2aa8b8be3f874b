package io.fairbuzz.server.shard;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.primary.ShardReplica;
import io.fairbuzz.server.memory.MemoryLimits;
import java.util.List;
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
        HostRequest.OpenQuestions opening = switch (request) {
            case HostRequest.OpenQuestion open ->
                new HostRequest.OpenQuestions(List.of(new QuestionId(open.roomId(), open.question())), open.settings());
            case HostRequest.OpenQuestions open -> open;
            default -> null;
        };
        if (opening == null || !replica.isLeading()) {
            return replica.submitRequest(request, reply);
        }
        ShardState state = replica.getState();
        long questionBytes = opening.settings().estimateHeapBytes();
        long addedBytes = questionBytes * countNewQuestions(state, opening.questions());
        long usableBytes = MemoryLimits.computeUsableBytes(limitBytes.getAsLong(), questionBytes);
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

    private static int countNewQuestions(ShardState state, List<QuestionId> questions) {
        int count = 0;
        for (QuestionId id : questions) {
            Room room = state.findRoom(id.roomId());
            count += room != null && id.question() > room.getLastQuestion() ? 1 : 0;
        }
        return count;
    }
}
