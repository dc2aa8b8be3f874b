package io.fairbuzz.server.api;

import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.protocol.host.BulkOpenResult;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.stream.Collectors;

/**
 * The questions that a bulk opening on this node has failed to open although other rooms opened, each with that opening's
 * {@code RevealBound}. It covers a retry that names only the failed rooms. Thread-safe.
 */
final class UnopenedQuestions {
    private static final int MAX_QUESTION_COUNT = 20_000;
    private static final int MAX_SAMPLE_COUNT = 8;

    private record Key(QuestionId id, String bodyHash) {}

    /** {@code openedSample} has some of the questions that did open. */
    private record Attempt(long earliestRevealAt, List<QuestionId> openedSample) {}

    /** Oldest first. */
    private final SequencedMap<Key, Attempt> attempts = new LinkedHashMap<>();

    /** A retry names the rooms whose result is unknown, so only the rooms that are known to be open can be missing from it. */
    synchronized void recordResults(List<BulkOpenResult> results, String bodyHash, long earliestRevealAt) {
        Map<Boolean, List<QuestionId>> questionsByOpened = results.stream()
                .collect(Collectors.partitioningBy(
                        result -> result.code() == null,
                        Collectors.mapping(
                                result -> new QuestionId(result.roomId(), result.question()), Collectors.toList())));
        List<QuestionId> opened = Objects.requireNonNull(questionsByOpened.get(true));
        if (opened.isEmpty()) {
            return;
        }
        Attempt attempt = new Attempt(
                earliestRevealAt, opened.stream().limit(MAX_SAMPLE_COUNT).toList());
        for (QuestionId id : Objects.requireNonNull(questionsByOpened.get(false))) {
            attempts.putLast(new Key(id, bodyHash), attempt);
        }
        while (attempts.size() > MAX_QUESTION_COUNT) {
            attempts.pollFirstEntry();
        }
    }

    synchronized boolean containsAll(List<QuestionId> questions, String bodyHash) {
        return questions.stream().allMatch(id -> attempts.containsKey(new Key(id, bodyHash)));
    }

    /**
     * Returns {@link Long#MAX_VALUE} unless a request that names {@code questions} is the retry of a known attempt. One that names
     * a later question of a room which that attempt opened is none: it has an equal body, and a room that skipped the first.
     */
    synchronized long findEarliestReveal(List<QuestionId> questions, String bodyHash) {
        Map<String, Integer> questionsByRoom =
                questions.stream().collect(Collectors.toMap(QuestionId::roomId, QuestionId::question, Math::min));
        return questions.stream()
                .map(id -> attempts.get(new Key(id, bodyHash)))
                .filter(Objects::nonNull)
                .filter(attempt -> attempt.openedSample().stream()
                        .noneMatch(id -> questionsByRoom.getOrDefault(id.roomId(), 0) > id.question()))
                .mapToLong(Attempt::earliestRevealAt)
                .min()
                .orElse(Long.MAX_VALUE);
    }
}
