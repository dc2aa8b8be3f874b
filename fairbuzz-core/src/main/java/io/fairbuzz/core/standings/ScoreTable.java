package io.fairbuzz.core.standings;

import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.Standing;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The totals of a room's or a show's players. One thread at a time may use it. */
final class ScoreTable {
    private static final Comparator<Total> LIST_ORDER = (first, second) -> first.points == second.points
            ? first.playerId.compareTo(second.playerId)
            : Long.compare(second.points, first.points);

    /** A page that ends within this many entries needs no order of the others. */
    private static final int MAX_TOP_COUNT = 1_000;

    private static final class Total {
        final String playerId;
        long points;
        int winCount;
        int correctCount;
        int answerCount;

        Total(String playerId) {
            this.playerId = playerId;
        }
    }

    private final Map<String, Total> totals = new HashMap<>();

    /** Null after each change. */
    private long @Nullable [] ascendingPoints;

    /** A prefix of the list. Empty after each change. */
    private List<Total> sortedTotals = List.of();

    int getPlayerCount() {
        return totals.size();
    }

    /** {@code awards} are those of all ranked answers. A {@code sign} of -1 undoes an equal call with 1. */
    void addQuestion(ScoredQuestion question, List<Award> awards, int sign) {
        awards.forEach(award -> addAward(award, sign));
        RankingEntry winner = question.winner();
        if (winner != null) {
            if (winner.rank() > question.rankedCount()) {
                addAward(question.createAward(winner.playerId(), winner.reactionMicros()), sign);
            }
            Total total = totals.get(winner.playerId());
            if (total != null) {
                total.points += (long) sign * question.points().win();
                total.winCount += sign;
            }
        }
        ascendingPoints = null;
        sortedTotals = List.of();
    }

    List<Standing> listStandings(int offset, int limit) {
        int end = (int) Math.min(totals.size(), (long) offset + limit);
        if (offset >= end) {
            return List.of();
        }
        if (end > sortedTotals.size()) {
            sortedTotals = end <= MAX_TOP_COUNT
                    ? selectFirst(end)
                    : totals.values().stream().sorted(LIST_ORDER).toList();
        }
        return sortedTotals.subList(offset, end).stream()
                .map(this::describeTotal)
                .toList();
    }

    /** A player who is not listed has 0 points. */
    Standing getStanding(String playerId) {
        Total total = totals.get(playerId);
        return describeTotal(total == null ? new Total(playerId) : total);
    }

    private void addAward(Award award, int sign) {
        Total total = totals.computeIfAbsent(award.playerId(), Total::new);
        total.points += (long) sign * award.points();
        total.correctCount += award.correct() ? sign : 0;
        total.answerCount += sign;
        if (total.answerCount == 0) {
            totals.remove(award.playerId());
        }
    }

    private List<Total> selectFirst(int count) {
        PriorityQueue<Total> lastFirst = new PriorityQueue<>(LIST_ORDER.reversed());
        for (Total total : totals.values()) {
            if (lastFirst.size() < count) {
                lastFirst.add(total);
            } else if (LIST_ORDER.compare(total, lastFirst.element()) < 0) {
                lastFirst.remove();
                lastFirst.add(total);
            }
        }
        return lastFirst.stream().sorted(LIST_ORDER).toList();
    }

    private Standing describeTotal(Total total) {
        return new Standing(
                1 + countPlayersAbove(total.points), total.playerId, total.points, total.winCount, total.correctCount);
    }

    private int countPlayersAbove(long points) {
        if (ascendingPoints == null) {
            ascendingPoints =
                    totals.values().stream().mapToLong(total -> total.points).toArray();
            Arrays.sort(ascendingPoints);
        }
        int low = 0;
        for (int high = ascendingPoints.length; low < high; ) {
            int middle = (low + high) >>> 1;
            if (ascendingPoints[middle] > points) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return ascendingPoints.length - low;
    }
}
