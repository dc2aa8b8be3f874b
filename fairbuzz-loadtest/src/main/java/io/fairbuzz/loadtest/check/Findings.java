package io.fairbuzz.loadtest.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The counts that checking a history yields. The findings of disjoint histories add up. Not thread-safe. */
public final class Findings {
    private static final int MAX_EXAMPLES_PER_KIND = 10;

    /** Counted for each link class. The report names them in lower case. */
    public enum Counter {
        ANSWERS,
        PASSES,
        /** Honest and within the question's limits. */
        HONEST_ANSWERS,
        ELIGIBLE_ANSWERS,
        /** Includes the honest players on an eligible link who never got the prompt. */
        ELIGIBLE_REFUSED,
        /** Of those, the players who missed a ruling after the generator had held their dials for over 1 s. */
        REFUSED_AFTER_DIAL_LAG,
        /** Like {@link #ELIGIBLE_REFUSED}, in a ruling that reports the wall-time limit. Not a failure. */
        MISSED_AT_WALL_TIME_LIMIT,
        /** Refused, and not eligible only because the generator's own lag added to the injected delay. */
        REFUSED_AFTER_GENERATOR_LAG,
        HONEST_REFUSED,
        /** Flagged {@code unexplained_delay}. */
        HONEST_FLAGGED,
        HONEST_WINNERS,
        HONEST_WINNERS_FLAGGED,
        /** Of those flags, the ones that would be absent if the generator had written the answer on time. */
        WINNER_FLAGS_FROM_GENERATOR_MIN,
        /** Like {@link #WINNER_FLAGS_FROM_GENERATOR_MIN}, if the prompt also waited unread for as long as it can have. */
        WINNER_FLAGS_FROM_GENERATOR_MAX,
        HONEST_WINNERS_VERIFIED,
        /** Accepted answers of {@code under_report} and {@code inflate_rtt} players. */
        UNDER_REPORT_ACCEPTED,
        UNDER_REPORT_FLAGGED,
        /** Wins by such players whose true reaction was slower than the runner-up's. */
        UNDER_REPORT_WINNERS,
        UNDER_REPORT_WINNERS_FLAGGED,
        OVER_REPORT_ACCEPTED,
        UNVERIFIED_ROUND_TRIP,
        /** Players whose seat was refused explicitly under overload, at least once. Not a failure. */
        SEATS_REFUSED,
        /** Connection attempts after each player's first, without those for a standby. */
        RECONNECTIONS,
        STANDBY_DIALS,
        STANDBY_PROMOTIONS,
        DEPARTURES,
        /** Times that a due hedge was postponed by 500 ms because of the generator's own read backlog. */
        POSTPONED_HEDGES
    }

    public Map<Violation, Long> violations = new TreeMap<>();
    public long wrongWinnerCount;
    public long rulingCount;
    public long wallTimeLimitCount;
    public long judgementCount;
    public long deletionCount;

    /** Replicas that did not return a ruling, for example because the node was down. */
    public long unreadReplicaCount;

    public Map<String, Map<Counter, Long>> linkCounts = new TreeMap<>();
    public Map<String, Long> refusalCounts = new TreeMap<>();

    /** Descriptions of the first few failures of each kind. */
    public Map<String, List<String>> examples = new TreeMap<>();

    public void addFindings(Findings other) {
        other.violations.forEach((kind, count) -> violations.merge(kind, count, Long::sum));
        wrongWinnerCount += other.wrongWinnerCount;
        rulingCount += other.rulingCount;
        judgementCount += other.judgementCount;
        deletionCount += other.deletionCount;
        wallTimeLimitCount += other.wallTimeLimitCount;
        unreadReplicaCount += other.unreadReplicaCount;
        other.linkCounts.forEach((link, counts) -> counts.forEach((counter, count) -> addCount(link, counter, count)));
        other.refusalCounts.forEach((reason, count) -> refusalCounts.merge(reason, count, Long::sum));
        other.examples.forEach((kind, texts) -> texts.forEach(text -> addExample(kind, text)));
    }

    public long getCount(String link, Counter counter) {
        return linkCounts.getOrDefault(link, Map.of()).getOrDefault(counter, 0L);
    }

    public long sumCounts(Counter counter) {
        return linkCounts.keySet().stream()
                .mapToLong(link -> getCount(link, counter))
                .sum();
    }

    public boolean hasFailure() {
        return !violations.isEmpty()
                || wrongWinnerCount > 0
                || sumCounts(Counter.ELIGIBLE_REFUSED) > 0
                || sumCounts(Counter.REFUSED_AFTER_GENERATOR_LAG) > 0;
    }

    void addViolation(Violation kind, String description) {
        violations.merge(kind, 1L, Long::sum);
        addExample(kind.name().toLowerCase(Locale.ROOT), description);
    }

    void addCount(String link, Counter counter, long count) {
        linkCounts.computeIfAbsent(link, _ -> new TreeMap<>()).merge(counter, count, Long::sum);
    }

    void addExample(String kind, String description) {
        List<String> texts = examples.computeIfAbsent(kind, _ -> new ArrayList<>());
        if (texts.size() < MAX_EXAMPLES_PER_KIND) {
            texts.add(description);
        }
    }
}
