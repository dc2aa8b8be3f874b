package io.fairbuzz.core.show;

import io.fairbuzz.core.model.ChoiceCount;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Counts choices, and lists the most frequent ones. */
final class ChoiceTally {
    private static final int MAX_LISTED_COUNT = 256;

    private final Map<String, int[]> countsByChoice = new HashMap<>();

    static List<ChoiceCount> sumCounts(Stream<List<ChoiceCount>> partCounts) {
        ChoiceTally tally = new ChoiceTally();
        partCounts.flatMap(List::stream).forEach(listed -> tally.addChoice(listed.choice(), listed.count()));
        return tally.listMostFrequent();
    }

    static List<ChoiceCount> countCandidates(List<@Nullable String> choices, List<String> candidates) {
        Set<String> candidateSet = new HashSet<>(candidates);
        ChoiceTally tally = new ChoiceTally();
        choices.stream().filter(candidateSet::contains).forEach(choice -> tally.addChoice(choice, 1));
        return tally.listMostFrequent();
    }

    void addChoice(@Nullable String choice, int count) {
        if (choice != null) {
            countsByChoice.computeIfAbsent(choice, _ -> new int[1])[0] += count;
        }
    }

    List<ChoiceCount> listMostFrequent() {
        return countsByChoice.entrySet().stream()
                .map(entry -> new ChoiceCount(entry.getKey(), entry.getValue()[0]))
                .sorted(ChoiceCount.MOST_FREQUENT_FIRST)
                .limit(MAX_LISTED_COUNT)
                .toList();
    }

    boolean isTruncated() {
        return countsByChoice.size() > MAX_LISTED_COUNT;
    }
}
