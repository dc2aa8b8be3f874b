package io.fairbuzz.client.player;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A session's endpoints, and the recent results of connecting to each. */
final class EndpointList {
    private static final int FAILURE_COUNT_THRESHOLD = 3;
    private static final long EXCLUSION_MICROS = 5_000_000;

    private final Map<String, History> histories = new HashMap<>(4);
    private final List<String> configuredUrls;
    private List<String> urls;
    private long sequence;
    private long welcomeSequence;

    EndpointList(List<String> endpoints) {
        if (endpoints.isEmpty()) {
            throw new IllegalArgumentException("endpoints must not be empty");
        }
        configuredUrls = List.copyOf(new LinkedHashSet<>(endpoints));
        urls = configuredUrls;
    }

    int size() {
        return urls.size();
    }

    void setAnnouncedUrls(List<String> announcedUrls) {
        if (!announcedUrls.isEmpty() && !announcedUrls.equals(urls)) {
            Set<String> mergedUrls = new LinkedHashSet<>(announcedUrls);
            mergedUrls.addAll(configuredUrls);
            urls = List.copyOf(mergedUrls);
        }
    }

    /** Returns a mutable list of the endpoints that are not excluded, least recently used first. */
    List<String> listCandidates(long nowMicros) {
        List<String> candidates = new ArrayList<>(urls);
        candidates.removeIf(url -> isExcluded(getHistory(url), nowMicros));
        candidates.sort(Comparator.comparingLong(url -> getHistory(url).useSequence));
        return candidates;
    }

    /** Returns the next time at which an exclusion expires, or {@link Long#MAX_VALUE}. */
    long findNextExpiryMicros(long nowMicros) {
        long expiryMicros = Long.MAX_VALUE;
        for (History history : histories.values()) {
            if (history.excludedUntilMicros > nowMicros) {
                expiryMicros = Math.min(expiryMicros, history.excludedUntilMicros);
            }
        }
        return expiryMicros;
    }

    /** Returns whether joins or probes of {@code url} have failed repeatedly since the session's last completed join. */
    boolean hasFailed(String url) {
        History history = getHistory(url);
        return history.failureSequence > welcomeSequence && history.failureCount >= FAILURE_COUNT_THRESHOLD;
    }

    void recordUse(String url) {
        getHistory(url).useSequence = ++sequence;
    }

    void recordFailure(String url) {
        History history = getHistory(url);
        history.failureCount = history.failureSequence > welcomeSequence ? history.failureCount + 1 : 1;
        history.failureSequence = ++sequence;
    }

    void recordWelcome() {
        welcomeSequence = ++sequence;
    }

    /** Excludes {@code url} for {@link #EXCLUSION_MICROS}, or until every other endpoint fails or is excluded. */
    void excludeEndpoint(String url, long nowMicros) {
        History history = getHistory(url);
        history.exclusionSequence = ++sequence;
        history.excludedUntilMicros = nowMicros + EXCLUSION_MICROS;
    }

    private boolean isExcluded(History history, long nowMicros) {
        return nowMicros < history.excludedUntilMicros
                && urls.stream()
                        .map(this::getHistory)
                        .anyMatch(other ->
                                Math.max(other.failureSequence, other.exclusionSequence) < history.exclusionSequence);
    }

    private History getHistory(String url) {
        return histories.computeIfAbsent(url, unused -> new History());
    }

    /** The sequence numbers order the events of all endpoints; 0 means never. */
    private static final class History {
        int failureCount;
        long useSequence;
        long failureSequence;
        long exclusionSequence;
        long excludedUntilMicros = Long.MIN_VALUE;
    }
}
