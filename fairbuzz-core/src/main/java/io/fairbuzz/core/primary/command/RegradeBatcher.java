package io.fairbuzz.core.primary.command;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.ShowPart;
import io.fairbuzz.core.model.ShowVerdict;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Commits a regraded verdict for a few rooms at a time, because each room stores and applies the key's choices. The shard's other
 * records are committed between the batches. Any other verdict takes one record.
 */
final class RegradeBatcher {
    /** Storing this many characters costs about as much as one player of a step. */
    private static final int CHARACTERS_PER_COST = 64;

    interface VerdictCommitter {
        void commitVerdict(ShowPart part, ShowVerdict verdict, Runnable onCommitted);
    }

    private record Delivery(ShowPart part, int revision) {}

    private final ReplicaEnvironment environment;
    private final VerdictCommitter committer;

    /** A coordinator repeats its request after a timeout, which must not start the batches again. */
    private final Map<Delivery, List<Runnable>> callbacksByDelivery = new HashMap<>();

    RegradeBatcher(ReplicaEnvironment environment, VerdictCommitter committer) {
        this.environment = environment;
        this.committer = committer;
    }

    void applyVerdict(ShowPart part, ShowVerdict verdict, Runnable onCommitted) {
        AnswerKey key = verdict.regradedKey();
        if (key == null) {
            committer.commitVerdict(part, verdict, onCommitted);
            return;
        }
        Delivery delivery = new Delivery(part, verdict.getRevision());
        List<Runnable> callbacks = callbacksByDelivery.computeIfAbsent(delivery, _ -> new ArrayList<>());
        callbacks.add(onCommitted);
        if (callbacks.size() == 1) {
            commitBatch(delivery, verdict, 0, computeBatchRoomCount(key));
        }
    }

    private int computeBatchRoomCount(AnswerKey key) {
        int roomCost = PartRound.ROOM_COST
                + key.correctChoices().size() / 4
                + key.correctChoices().stream().mapToInt(String::length).sum() / CHARACTERS_PER_COST;
        return Math.max(1, PartRound.STEP_FACTOR * environment.getStepPlayerCount() / roomCost);
    }

    private void commitBatch(Delivery delivery, ShowVerdict verdict, int startIndex, int batchRoomCount) {
        ShowPart part = delivery.part();
        int endIndex = Math.min(startIndex + batchRoomCount, part.roomIds().size());
        ShowPart batch =
                new ShowPart(part.showId(), part.question(), part.roomIds().subList(startIndex, endIndex));
        committer.commitVerdict(batch, verdict, () -> {
            if (endIndex < part.roomIds().size()) {
                commitBatch(delivery, verdict, endIndex, batchRoomCount);
            } else {
                requireNonNull(callbacksByDelivery.remove(delivery)).forEach(Runnable::run);
            }
        });
    }
}
