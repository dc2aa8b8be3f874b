package io.fairbuzz.cli.fairness;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** One policy's totals. A ruling is unfair if it lacks an honest answer, however long that answer was delayed. */
final class PolicyResult {
    static final String TABLE_HEADER = """
            | Policy | Wait mean / p50 / p99, ms | Unfair rulings | Wrong winners | Mobile answers refused \
            | Eligible answers refused | Probes per player and minute |
            |---|---|---|---|---|---|---|
            """;

    private static final long MAX_ELIGIBLE_DELAY_MICROS = 1_000_000;

    private final Histogram waitMicros = new Histogram(3);
    private long rulingCount;
    private long unfairRulingCount;
    private long wrongWinnerCount;
    private long mobileAnswerCount;
    private long mobileRefusedCount;
    private long eligibleRefusedCount;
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

    void addProbes(long count, long durationMicros) {
        probeCount += count;
        playerMinutes += durationMicros / 60e6;
    }

    void addResult(PolicyResult other) {
        waitMicros.add(other.waitMicros);
        rulingCount += other.rulingCount;
        unfairRulingCount += other.unfairRulingCount;
        wrongWinnerCount += other.wrongWinnerCount;
        mobileAnswerCount += other.mobileAnswerCount;
        mobileRefusedCount += other.mobileRefusedCount;
        eligibleRefusedCount += other.eligibleRefusedCount;
        probeCount += other.probeCount;
        playerMinutes += other.playerMinutes;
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
                "| %s | %.0f / %d / %d | %.2f%% | %d | %.3f%% | %d | %.1f |\n",
                policyName,
                getMeanWaitMillis(),
                waitMicros.getValueAtPercentile(50) / 1000,
                waitMicros.getValueAtPercentile(99) / 1000,
                getUnfairPercent(),
                getWrongWinnerCount(),
                100.0 * mobileRefusedCount / Math.max(1, mobileAnswerCount),
                eligibleRefusedCount,
                probeCount / playerMinutes);
    }
}
