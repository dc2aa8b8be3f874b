package io.fairbuzz.server.metrics;

import io.fairbuzz.server.metrics.RoundStages.Stage;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures a node's lag in each burst of answers: the sum of the mean delays of the {@link RoundStages}. It only reads
 * their totals, so it adds nothing to a round. Thread-safe.
 */
public final class LagMeter {
    /** From a burst's first answers to beyond its rulings. */
    private static final long WINDOW_MILLIS = 3_500;

    private static final long MAX_SAMPLE_AGE_MILLIS = 60_000;

    /** A window with fewer sampled answers, about 128 real ones, is discarded. */
    private static final int MIN_ANSWER_SAMPLE_COUNT = 8;

    /** So is one that is this many times smaller than the current sample's. It holds the late answers of that burst, and shows no load. */
    private static final int MIN_SAMPLE_DIVISOR = 4;

    /** One burst's lag. {@code sequence} counts a process's bursts from 1. */
    public record Sample(long sequence, int lagMillis) {}

    /** {@link Stage#SOCKET}, which counts answers, is first. */
    private final List<Timer> timers;

    private List<TimerTotal> windowStartTotals;
    private long windowStartMillis;
    private long sampledAtMillis;
    private long sampledAnswerCount;
    private @Nullable Sample sample;

    public LagMeter(MeterRegistry registry) {
        // PRIMARY_QUEUE is left out, because it includes the probes that a follower deliberately answers late.
        timers = Stream.of(Stage.SOCKET, Stage.PRIMARY, Stage.COMMIT, Stage.GATEWAY_QUEUE, Stage.FAN_OUT)
                .map(new RoundStages(registry)::getTimer)
                .toList();
        windowStartTotals = readTotals();
    }

    /** Returns the latest burst, or null if there was none in the last minute. Call it about once a second. */
    public synchronized @Nullable Sample measureLag(long nowMillis) {
        long answerCount =
                timers.getFirst().count() - windowStartTotals.getFirst().count();
        if (answerCount == 0 || nowMillis - windowStartMillis >= WINDOW_MILLIS) {
            List<TimerTotal> totals = readTotals();
            boolean hasOnlyStragglers =
                    hasCurrentSample(nowMillis) && MIN_SAMPLE_DIVISOR * answerCount < sampledAnswerCount;
            if (answerCount >= MIN_ANSWER_SAMPLE_COUNT && !hasOnlyStragglers) {
                double lagMillis = IntStream.range(0, totals.size())
                        .mapToDouble(index -> totals.get(index).computeMeanMillisSince(windowStartTotals.get(index)))
                        .sum();
                sample = new Sample(sample == null ? 1 : sample.sequence + 1, (int) Math.round(lagMillis));
                sampledAtMillis = nowMillis;
                sampledAnswerCount = answerCount;
            }
            windowStartTotals = totals;
            windowStartMillis = nowMillis;
        }
        return hasCurrentSample(nowMillis) ? sample : null;
    }

    private boolean hasCurrentSample(long nowMillis) {
        return nowMillis - sampledAtMillis <= MAX_SAMPLE_AGE_MILLIS;
    }

    private List<TimerTotal> readTotals() {
        return timers.stream().map(TimerTotal::readTotal).toList();
    }
}
