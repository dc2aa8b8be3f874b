package io.fairbuzz.loadtest.faults;

import java.io.IOException;
import java.time.Duration;

/** Waits for a state of another process. */
public final class Polling {
    private static final Duration INTERVAL = Duration.ofMillis(20);

    @FunctionalInterface
    public interface Condition {
        boolean isMet() throws IOException, InterruptedException;
    }

    private Polling() {}

    /** Polls {@code condition}, and throws an {@link IOException} with {@code description} after {@code timeout}. */
    public static void waitUntil(Condition condition, String description, Duration timeout)
            throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        while (!condition.isMet()) {
            if (System.nanoTime() - startNanos > timeout.toNanos()) {
                throw new IOException("timeout after " + timeout.toMillis() + " ms waiting for " + description);
            }
            Thread.sleep(INTERVAL);
        }
    }
}
