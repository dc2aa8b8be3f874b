package io.fairbuzz.server.api;

import io.fairbuzz.core.host.QuestionId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * The questions that a bulk opening on this node has failed to open although other rooms opened, each with that opening's
 * {@code RevealBound}. It covers a retry that names only the failed rooms. Thread-safe.
 */
final class UnopenedQuestions {
    private static final int MAX_QUESTION_COUNT = 20_000;

    private record Key(QuestionId id, String bodyHash) {}

    /** Oldest first. */
    private final SequencedMap<Key, Long> revealTimes = new LinkedHashMap<>();

    synchronized void addQuestions(List<QuestionId> questions, String bodyHash, long earliestRevealAt) {
        questions.forEach(id -> revealTimes.merge(new Key(id, bodyHash), earliestRevealAt, Math::min));
        while (revealTimes.size() > MAX_QUESTION_COUNT) {
            revealTimes.pollFirstEntry();
        }
    }

    /** Returns {@link Long#MAX_VALUE} if none of {@code questions} is known. */
    synchronized long findEarliestReveal(List<QuestionId> questions, String bodyHash) {
        return questions.stream()
                .mapToLong(id -> revealTimes.getOrDefault(new Key(id, bodyHash), Long.MAX_VALUE))
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
