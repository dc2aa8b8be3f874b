package io.fairbuzz.loadtest.report;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.PackedHistogram;
import org.jspecify.annotations.Nullable;

/** A histogram of durations with three significant digits. */
public final class Distribution {
    private final Histogram histogram = new PackedHistogram(3);

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Distribution decodeBytes(byte[] bytes) {
        Distribution distribution = new Distribution();
        distribution.histogram.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(bytes), 0));
        return distribution;
    }

    @JsonValue
    byte[] encodeBytes() {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        return Arrays.copyOf(buffer.array(), histogram.encodeIntoByteBuffer(buffer));
    }

    /** A negative duration counts as 0. */
    void recordMicros(long micros) {
        histogram.recordValue(Math.max(0, micros));
    }

    void addDistribution(Distribution other) {
        histogram.add(other.histogram);
    }

    long getCount() {
        return histogram.getTotalCount();
    }

    /** Returns null without samples. */
    @Nullable
    Double getPercentileMillis(double percentile) {
        return getCount() == 0 ? null : histogram.getValueAtPercentile(percentile) / 1000.0;
    }

    /** Returns null without samples. */
    @Nullable
    Double getMeanMillis() {
        return getCount() == 0 ? null : Math.rint(histogram.getMean()) / 1000;
    }
}
