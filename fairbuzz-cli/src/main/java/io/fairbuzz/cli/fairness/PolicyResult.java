package io.fairbuzz.cli.fairness;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** One policy's totals. A ruling is unfair if it lacks an honest answer, however long that answer was delayed. */
final class PolicyResult {
    static final String TABLE_HEADER = """
            | Policy | Wait mean / p50 / p99, ms | Unfair rulings | Wrong winners | Mobile answers refused \
            | Eligible answers refused | Pings per player and minute | Winners flagged / verified |
            |---|---|---|---|---|---|---|---|
            """;

    private static final long MAX_ELIGIBLE_DELAY_MICROS = 1_000_000;

    private final Histogram waitMicros = new Histogram(3);
    private long rulingCount;
    private long unfairRulingCount;
    private long wrongWinnerCount;
    private long mobileAnswerCount;
    private long mobileRefusedCount;
    private long eligibleRefusedCount;
    private long winnerCount;
    private long flaggedWinnerCount;
    private long verifiedWinnerCount;
    private long probeCount;
    private double playerMinutes;

    /** A ruling that precedes the room's last input counts as a wait of 0, as in the load generator's report. */
    void addWait(long micros) {
        waitMicros.recordValue(Math.max(0, micros));
    }

    void addAnswer(boolean mobile, long linkDelayMicros, boolean refused) {
        mobileAnswerCount += mobile ? 1 : 0;
        mobileRefusedCount += mobile && refused ? 1 : 0;
        eligibleRefusedCount += refused && linkDelayMicros <= MAX_ELIGIBLE_DELAY_MICROS ? 1 : 0;
    }

    void addRuling(boolean unfair, boolean wrongWinner) {
        rulingCount++;
        unfairRulingCount += unfair ? 1 : 0;
        wrongWinnerCount += wrongWinner ? 1 : 0;
    }

    void addWinner(boolean flagged, boolean verified) {
        winnerCount++;
        flaggedWinnerCount += flagged ? 1 : 0;
        verifiedWinnerCount += verified ? 1 : 0;
    }

    void addProbes(long count, long durationMicros) {
        probeCount += count;
        playerMinutes += durationMicros / 60e6;
    }

    double getMeanWaitMillis() {
        return waitMicros.getMean() / 1000;
    }

    double getUnfairPercent() {
        return 100.0 * unfairRulingCount / rulingCount;
    }

    long getWrongWinnerCount() {
        return wrongWinnerCount;
    }

    String formatRow(String policyName) {
        return String.format(
                Locale.ROOT,
                "| %s | %.0f / %d / %d | %.2f%% | %d | %.3f%% | %d | %.1f | %s |\n",
                policyName,
                getMeanWaitMillis(),
                waitMicros.getValueAtPercentile(50) / 1000,
                waitMicros.getValueAtPercentile(99) / 1000,
                getUnfairPercent(),
                getWrongWinnerCount(),
                100.0 * mobileRefusedCount / Math.max(1, mobileAnswerCount),
                eligibleRefusedCount,
                probeCount / playerMinutes,
                winnerCount == 0
                        ? ""
                        : String.format(
                                Locale.ROOT,
                                "%.1f%% / %.0f%%",
                                100.0 * flaggedWinnerCount / winnerCount,
                                100.0 * verifiedWinnerCount / winnerCount));
    }
}
