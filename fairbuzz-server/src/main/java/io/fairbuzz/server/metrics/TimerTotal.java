package io.fairbuzz.server.metrics;

import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;

/** One reading of a cumulative timer. */
record TimerTotal(long count, double millis) {
    static TimerTotal readTotal(Timer timer) {
        return new TimerTotal(timer.count(), timer.totalTime(TimeUnit.MILLISECONDS));
    }

    /** Returns 0 if nothing was recorded after {@code earlier}. */
    double computeMeanMillisSince(TimerTotal earlier) {
        return count == earlier.count ? 0 : (millis - earlier.millis) / (count - earlier.count);
    }
}
