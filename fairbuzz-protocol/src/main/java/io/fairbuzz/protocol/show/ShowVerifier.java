package io.fairbuzz.protocol.show;

import io.fairbuzz.protocol.host.RankingEntry;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.host.RulingDigest;
import io.fairbuzz.protocol.host.RulingVerifier;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Checks a show's exported ruling without contacting a node. */
public final class ShowVerifier {
    private ShowVerifier() {}

    /**
     * Joins consecutive {@code pages} of one ruling, and checks its completeness, order, cutoff, winner, digest and counts.
     *
     * @return the first defect, or an empty value if the ruling is consistent
     */
    public static Optional<String> findDefect(List<ShowRuling> pages) {
        ShowRuling header = pages.get(0).withRanking(List.of());
        if (!pages.stream().allMatch(page -> page.withRanking(List.of()).equals(header))) {
            return Optional.of("the pages differ in a field other than ranking");
        }
        ShowRuling ruling = header.withRanking(
                pages.stream().flatMap(page -> page.ranking().stream()).toList());
        return RulingVerifier.findDefect(toRoomRuling(ruling), converted -> computeDigest(ruling))
                .or(() -> findWinnerEntryDefect(ruling))
                .or(() -> findCountDefect(ruling));
    }

    /** Returns the digest of {@code ruling}, which must hold its whole ranking. */
    public static String computeDigest(ShowRuling ruling) {
        Map<String, List<RankingEntry>> entriesByRoom = new LinkedHashMap<>();
        for (ShowEntry entry : ruling.ranking()) {
            entriesByRoom
                    .computeIfAbsent(entry.roomId() + ":" + entry.partition(), room -> new ArrayList<>())
                    .add(entry.toRankingEntry());
        }
        return RulingDigest.computeShowDigest(toRoomRuling(ruling.withRanking(List.of())), entriesByRoom.values());
    }

    /** A show orders its entries like one room whose ID is the show's. */
    public static Ruling toRoomRuling(ShowRuling ruling) {
        return new Ruling(
                ruling.showId(),
                ruling.question(),
                ruling.cutoffUs(),
                ruling.winner(),
                ruling.rankedCount(),
                ruling.digest(),
                ruling.winnerVerified(),
                ruling.closeReason(),
                ruling.ranking().stream().map(ShowEntry::toRankingEntry).toList(),
                ruling.showId(),
                ruling.question());
    }

    private static Optional<String> findWinnerEntryDefect(ShowRuling ruling) {
        ShowEntry expected = ruling.ranking().stream()
                .filter(entry -> entry.playerId().equals(ruling.winner()))
                .findFirst()
                .orElse(null);
        return Objects.equals(ruling.winnerEntry(), expected)
                ? Optional.empty()
                : Optional.of("winner_entry differs from the winner's entry in ranking");
    }

    /** The digest does not cover the counts, which follow from the ranking. */
    private static Optional<String> findCountDefect(ShowRuling ruling) {
        Map<String, Integer> countsByChoice = new HashMap<>();
        int correctCount = 0;
        for (ShowEntry entry : ruling.ranking()) {
            if (entry.choice() != null) {
                countsByChoice.merge(entry.choice(), 1, Integer::sum);
            }
            correctCount += Boolean.TRUE.equals(entry.correct()) ? 1 : 0;
        }
        if (Objects.requireNonNullElse(ruling.correctCount(), 0) != correctCount) {
            return Optional.of("correct_count=" + ruling.correctCount() + ", expected " + correctCount);
        }
        int otherCount = ruling.rankedCount();
        for (ChoiceCount listed : ruling.choiceCounts()) {
            int expectedCount = Objects.requireNonNullElse(countsByChoice.remove(listed.choice()), 0);
            if (listed.count() != expectedCount) {
                return Optional.of(
                        "choice=" + listed.choice() + " has count=" + listed.count() + ", expected " + expectedCount);
            }
            otherCount -= expectedCount;
        }
        return ruling.otherChoiceCount() == otherCount
                ? Optional.empty()
                : Optional.of("other_choice_count=" + ruling.otherChoiceCount() + ", expected " + otherCount);
    }
}
