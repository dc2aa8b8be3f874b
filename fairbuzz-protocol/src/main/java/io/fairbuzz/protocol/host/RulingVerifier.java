package io.fairbuzz.protocol.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** Checks an exported ruling without contacting a node. */
public final class RulingVerifier {
    private RulingVerifier() {}

    /**
     * Joins consecutive {@code pages} of one ruling, and checks its completeness, order, cutoff, winner and digest.
     *
     * @return the first defect, or an empty value if the ruling is consistent
     */
    public static Optional<String> findDefect(List<Ruling> pages) {
        Ruling header = pages.get(0).withRanking(List.of());
        if (!pages.stream().allMatch(page -> page.withRanking(List.of()).equals(header))) {
            return Optional.of("the pages differ in cutoff_us, winner, ranked_count or digest");
        }
        Ruling ruling = header.withRanking(
                pages.stream().flatMap(page -> page.ranking().stream()).toList());
        return findDefect(ruling, RulingDigest::computeDigest);
    }

    /** Like {@link #findDefect(List)}, for one whole {@code ruling} whose digest {@code computeDigest} defines. */
    public static Optional<String> findDefect(Ruling ruling, Function<Ruling, String> computeDigest) {
        if (ruling.ranking().size() != ruling.rankedCount()) {
            return Optional.of("ranking has " + ruling.ranking().size() + " entries, but ranked_count="
                    + ruling.rankedCount() + "; pass every page once");
        }
        return findOrderDefect(ruling)
                .or(() -> findWinnerDefect(ruling))
                .or(() -> findDigestDefect(ruling, computeDigest.apply(ruling)));
    }

    private static Optional<String> findOrderDefect(Ruling ruling) {
        MessageDigest sha256 = RulingDigest.createSha256();
        String tiePrefix = ruling.showId() == null
                ? ruling.roomId() + ":" + ruling.question() + ":"
                : ruling.showId() + ":" + ruling.showQuestion() + ":";
        int tieByteCount = ruling.showId() == null ? sha256.getDigestLength() : Long.BYTES;
        Comparator<RankingEntry> order = Comparator.comparingLong(RankingEntry::reactionUs)
                .thenComparing(
                        entry -> Arrays.copyOf(
                                sha256.digest((tiePrefix + entry.playerId()).getBytes(UTF_8)), tieByteCount),
                        Arrays::compareUnsigned);
        Set<String> playerIds = new HashSet<>();
        for (int index = 0; index < ruling.rankedCount(); index++) {
            RankingEntry entry = ruling.ranking().get(index);
            if (entry.rank() != index + 1) {
                return Optional.of("ranking[" + index + "] has rank=" + entry.rank() + ", expected " + (index + 1));
            }
            if (!playerIds.add(entry.playerId())) {
                return Optional.of("rank " + entry.rank() + " repeats player_id=" + entry.playerId());
            }
            if (entry.reactionUs() < 0 || entry.reactionUs() > ruling.cutoffUs()) {
                return Optional.of("rank " + entry.rank() + " has reaction_us=" + entry.reactionUs()
                        + ", outside 0 to cutoff_us=" + ruling.cutoffUs());
            }
            if (index > 0 && order.compare(ruling.ranking().get(index - 1), entry) > 0) {
                return Optional.of("wrong order: rank " + entry.rank() + " must precede rank " + index);
            }
        }
        return Optional.empty();
    }

    private static Optional<String> findWinnerDefect(Ruling ruling) {
        String expectedWinner = ruling.ranking().stream()
                .filter(entry -> entry.correct() == null || entry.correct())
                .map(RankingEntry::playerId)
                .findFirst()
                .orElse(null);
        return Objects.equals(ruling.winner(), expectedWinner)
                ? Optional.empty()
                : Optional.of("winner=" + ruling.winner() + ", expected " + expectedWinner);
    }

    private static Optional<String> findDigestDefect(Ruling ruling, String expectedDigest) {
        return ruling.digest().equalsIgnoreCase(expectedDigest)
                ? Optional.empty()
                : Optional.of("digest=" + ruling.digest() + ", but the content hashes to " + expectedDigest);
    }
}
