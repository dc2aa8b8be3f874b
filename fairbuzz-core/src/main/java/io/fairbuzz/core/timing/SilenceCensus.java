package io.fairbuzz.core.timing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Counts a node's long silences, which have lasted for {@link Timeouts#ALARM_SILENCE_MICROS}. Only that count raises an
 * alarm. It is incomplete until every connection has been probed, so {@link #rulesOutAlarm} decides whether a
 * single silence may be judged before that. See journal/decisions/alarm-census.md. Not thread-safe.
 */
public final class SilenceCensus {
    static final int MIN_SILENT_COUNT = 2;
    /** Fewer than one in this many connections are in a handoff at any time. */
    private static final int CONNECTIONS_PER_USUAL_SILENCE = 50;

    /** A prompt also counts as a probe for silences that begin this much later, because no ping follows the last prompts of a burst. */
    static final long PROMPT_CREDIT_MICROS = 400_000;

    /** The silence after a probe is counted within this time. */
    private static final long OUTCOME_MICROS = Timeouts.ALARM_SILENCE_MICROS + 50_000;

    /** A stall that just suffices for an alarm is overlooked less than once in 100 times, and a larger one far less often. */
    private static final int STANDARD_DEVIATION_COUNT = 3;

    /** Exceeds the longest census. */
    private static final long RETENTION_MICROS = 20_000_000;

    /** {@code probedAt} is the sending of the first unanswered probe. */
    record Silence(String playerKey, long probedAt, boolean main) {}

    private final List<ProbeCoverage> coverages = new ArrayList<>();

    // The number of long silences of each player who has one.
    private final Map<String, Integer> countsByPlayer = new HashMap<>();
    private final Map<String, Integer> mainCountsByPlayer = new HashMap<>();

    /** The number of main connections with a long silence, by {@link Silence#probedAt}, rounded down. */
    private final NavigableMap<Long, Integer> mainCountsByProbeTime = new TreeMap<>();

    /** The same for those that a frame has ended. If a stall ends during the census, its connections resume one by one. */
    private final NavigableMap<Long, Integer> recoveredCountsByProbeTime = new TreeMap<>();

    /** Returns how many of {@code count} players must fail together to raise an alarm. */
    public static int getAlarmThreshold(int count) {
        return MIN_SILENT_COUNT + count / CONNECTIONS_PER_USUAL_SILENCE;
    }

    void addCoverage(ProbeCoverage coverage) {
        coverages.add(coverage);
    }

    /** {@code count} is 1 at the start of a long silence, and -1 at its end. */
    void addSilence(Silence silence, int count) {
        addCount(countsByPlayer, silence.playerKey(), count);
        if (silence.main()) {
            addCount(mainCountsByPlayer, silence.playerKey(), count);
            addCount(mainCountsByProbeTime, ProbeCoverage.roundDown(silence.probedAt()), count);
        }
    }

    /** Call if a frame ends {@code silence}. */
    void addRecovery(Silence silence) {
        if (silence.main()) {
            addCount(recoveredCountsByProbeTime, ProbeCoverage.roundDown(silence.probedAt()), 1);
            recoveredCountsByProbeTime
                    .headMap(silence.probedAt() - RETENTION_MICROS)
                    .clear();
        }
    }

    /** A standby is probed mostly when its player is silent, so main connections are also counted on their own. */
    boolean hasAlarm(int connectionCount, int mainCount) {
        return countsByPlayer.size() >= getAlarmThreshold(connectionCount)
                || mainCountsByPlayer.size() >= getAlarmThreshold(mainCount);
    }

    /** Returns when the first silence of a main connection from {@code since} began, or {@link Timeouts#NEVER}. */
    long findFirstSilence(long since) {
        Long probedAt = mainCountsByProbeTime.ceilingKey(since);
        return probedAt == null ? Timeouts.NEVER : probedAt;
    }

    /**
     * Returns whether the probes since {@code probedAt} have found too few silences for a stall that began then and
     * would raise an alarm. Requires that there is none.
     */
    boolean rulesOutAlarm(long probedAt, int mainCount, long now) {
        long since = ProbeCoverage.roundDown(probedAt - PROMPT_CREDIT_MICROS);
        int responsiveCount = 0;
        int probedCount = 0;
        for (ProbeCoverage coverage : coverages) {
            ProbeCoverage.Snapshot snapshot = coverage.findSnapshot(now - OUTCOME_MICROS);
            responsiveCount += snapshot.connectionCount();
            probedCount += snapshot.countProbedAfter(probedAt);
        }
        int ongoingCount = Math.min(mainCountsByPlayer.size(), sumCountsSince(mainCountsByProbeTime, since));
        int foundCount = ongoingCount + sumCountsSince(recoveredCountsByProbeTime, since);
        // The connections that such a stall would have added to the older silences. Each is found with probability
        // share.
        int stalledCount = getAlarmThreshold(mainCount) - (mainCountsByPlayer.size() - ongoingCount);
        double share = (double) (probedCount + ongoingCount) / (responsiveCount + ongoingCount);
        double expectedCount = stalledCount * share;
        return probedCount == responsiveCount
                || foundCount < expectedCount - STANDARD_DEVIATION_COUNT * Math.sqrt(expectedCount * (1 - share));
    }

    private static int sumCountsSince(NavigableMap<Long, Integer> countsByProbeTime, long since) {
        return countsByProbeTime.tailMap(since).values().stream()
                .mapToInt(Integer::intValue)
                .sum();
    }

    static <K> void addCount(Map<K, Integer> counts, K key, int count) {
        counts.merge(key, count, (first, second) -> first + second == 0 ? null : first + second);
    }
}
