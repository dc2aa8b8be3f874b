package io.fairbuzz.client.host;

import io.fairbuzz.protocol.host.FeedEventPage;
import io.fairbuzz.protocol.host.FeedPage;
import io.fairbuzz.protocol.host.HostLimits;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows every feed partition, including those that a growing cluster adds. Each partition's pages arrive in commit
 * order without gaps. A handler that saves {@link FeedPage#cursor()} in the transaction that processes the page sees
 * each entry exactly once across restarts.
 */
public final class FeedConsumer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FeedConsumer.class);
    private static final Duration DISCOVERY_INTERVAL = Duration.ofSeconds(5);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration RESTORE_CHECK_INTERVAL = Duration.ofMinutes(1);
    private static final int LONG_POLL_MS = 10_000;

    /** Called serially for one partition and concurrently for different ones. It may block. */
    public interface Handler {
        /**
         * Called once if the cluster was restored from a backup that is older than {@code cursor}: it has lost entries
         * that this consumer has processed. Keep {@code cursor}, because an earlier one would repeat entries. The
         * consumer continues with the other partitions. After an exception, the call is repeated.
         */
        default void handleRestore(String partition, String cursor) throws Exception {
            LOGGER.warn(
                    "Feed partition {} was restored from a backup older than cursor={}; it has no unprocessed entry",
                    partition,
                    cursor);
        }
    }

    @FunctionalInterface
    public interface PageHandler extends Handler {
        /** Processes a non-empty page. After an exception, the partition is read again from the previous cursor. */
        void handlePage(String partition, FeedPage page) throws Exception;
    }

    @FunctionalInterface
    public interface EventHandler extends Handler {
        /** See {@link PageHandler#handlePage}. */
        void handleEvents(String partition, FeedEventPage page) throws Exception;
    }

    @FunctionalInterface
    private interface PageProcessor {
        /** Reads and handles the page after {@code cursor}, and returns its cursor. */
        String processPage(String partition, @Nullable String cursor) throws Exception;
    }

    private final ExecutorService executor =
            Executors.newCachedThreadPool(new DefaultThreadFactory("feed-consumer", true));
    private final HostClient client;
    private final Map<String, String> cursors;
    private final Set<String> restoredPartitions = ConcurrentHashMap.newKeySet();
    private final Handler handler;
    private final PageProcessor processor;

    private FeedConsumer(
            HostClient client, Map<String, String> savedCursors, Handler handler, PageProcessor processor) {
        this.client = client;
        this.cursors = new ConcurrentHashMap<>(savedCursors);
        this.handler = handler;
        this.processor = processor;
        Set<String> startedPartitions = new HashSet<>();
        startLoop("list feed partitions", () -> discoverPartitions(startedPartitions));
    }

    /** Starts consuming rulings. A partition that is absent from {@code savedCursors} is read from its start. */
    public static FeedConsumer start(HostClient client, Map<String, String> savedCursors, PageHandler handler) {
        return new FeedConsumer(client, savedCursors, handler, (partition, cursor) -> {
            FeedPage page =
                    awaitPage(client.readFeed(partition, cursor, LONG_POLL_MS, HostLimits.DEFAULT_FEED_PAGE_SIZE));
            if (!page.rulings().isEmpty()) {
                handler.handlePage(partition, page);
            }
            return page.cursor();
        });
    }

    /** Like {@link #start}, and with the same cursors, for all events: rulings, judgements and the end of rooms. */
    public static FeedConsumer startEvents(HostClient client, Map<String, String> savedCursors, EventHandler handler) {
        return new FeedConsumer(client, savedCursors, handler, (partition, cursor) -> {
            FeedEventPage page = awaitPage(
                    client.readFeedEvents(partition, cursor, LONG_POLL_MS, HostLimits.DEFAULT_FEED_PAGE_SIZE));
            if (!page.events().isEmpty()) {
                handler.handleEvents(partition, page);
            }
            return page.cursor();
        });
    }

    /** Interrupts the handlers and waits for them. Leaves the client open. Must not be called from a handler. */
    @Override
    public void close() {
        executor.shutdownNow();
        try {
            executor.awaitTermination(Long.MAX_VALUE, TimeUnit.DAYS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private Duration discoverPartitions(Set<String> startedPartitions) throws Exception {
        for (String partition : client.listFeedPartitions().get()) {
            if (startedPartitions.add(partition)) {
                startLoop("consume feed partition " + partition, () -> consumePage(partition));
            }
        }
        return DISCOVERY_INTERVAL;
    }

    private Duration consumePage(String partition) throws Exception {
        String cursor = cursors.get(partition);
        try {
            cursors.put(partition, processor.processPage(partition, cursor));
            return Duration.ZERO;
        } catch (CursorNotInBackupException e) {
            if (cursor != null && !restoredPartitions.contains(partition)) {
                handler.handleRestore(partition, cursor);
                restoredPartitions.add(partition);
            }
            // A restore that is still in progress may reach the cursor later.
            return RESTORE_CHECK_INTERVAL;
        }
    }

    private static <T> T awaitPage(Future<T> page) throws Exception {
        try {
            return page.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof HostApiException failure
                    && failure.getStatus() == 410
                    && "not_in_backup".equals(failure.getProblem().code())) {
                throw new CursorNotInBackupException();
            }
            throw e;
        }
    }

    /** Distinguishes the feed's own 410 from one that a handler receives and rethrows. */
    private static final class CursorNotInBackupException extends Exception {
        private static final long serialVersionUID = 1;
    }

    /** Repeats {@code step}, which returns the delay before its next run, until this consumer is closed. */
    private void startLoop(String description, Callable<Duration> step) {
        executor.execute(() -> {
            Duration delay = Duration.ZERO;
            while (!executor.isShutdown()) {
                try {
                    Thread.sleep(delay.toMillis());
                    delay = step.call();
                } catch (InterruptedException e) {
                    return;
                } catch (Exception e) {
                    LOGGER.warn("Failed to {}; retrying in {} ms", description, RETRY_DELAY.toMillis(), e);
                    delay = RETRY_DELAY;
                }
            }
        });
    }
}
