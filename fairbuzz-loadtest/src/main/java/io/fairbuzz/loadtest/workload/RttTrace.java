package io.fairbuzz.loadtest.workload;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** A measured round-trip time as a periodic step function of time. */
public final class RttTrace {
    private static final double RETRANSMISSION_MILLIS = 200;

    private final long[] timesMicros;
    private final long[] rttsMicros;
    private final long periodMicros;

    private RttTrace(long[] timesMicros, long[] rttsMicros) {
        this.timesMicros = timesMicros;
        this.rttsMicros = rttsMicros;
        // The last sample lasts for the mean sampling interval.
        int lastIndex = timesMicros.length - 1;
        this.periodMicros = lastIndex == 0 ? 1 : Math.max(1, timesMicros[lastIndex] * (lastIndex + 1) / lastIndex);
    }

    /** Reads a {@code time_ms,rtt_ms} file. A lost probe costs twice the last measured RTT plus 200 ms. */
    public static RttTrace readFile(Path file) throws IOException {
        List<double[]> rows = CsvFile.readRows(file, "time_ms", "rtt_ms");
        // The trace loops, so a loss in the first row follows the last measurement.
        double previousMillis = rows.reversed().stream()
                .mapToDouble(row -> row[1])
                .filter(rtt -> !Double.isNaN(rtt))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(file + ": every rtt_ms is empty"));
        long[] times = new long[rows.size()];
        long[] rtts = new long[rows.size()];
        for (int index = 0; index < rows.size(); index++) {
            double[] row = rows.get(index);
            times[index] = Math.round((row[0] - rows.getFirst()[0]) * 1000);
            if (index > 0 && times[index] < times[index - 1]) {
                throw new IllegalArgumentException(file + ": time_ms " + row[0] + " is less than in the row before");
            }
            boolean lost = Double.isNaN(row[1]);
            previousMillis = lost ? previousMillis : row[1];
            rtts[index] = Math.round((lost ? 2 * previousMillis + RETRANSMISSION_MILLIS : previousMillis) * 1000);
        }
        return new RttTrace(times, rtts);
    }

    public long getPeriodMicros() {
        return periodMicros;
    }

    public long getRttMicros(long timeMicros) {
        int index = Arrays.binarySearch(timesMicros, Math.floorMod(timeMicros, periodMicros));
        return rttsMicros[index >= 0 ? index : -index - 2];
    }
}
