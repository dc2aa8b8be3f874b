package io.fairbuzz.client.host;

import io.fairbuzz.protocol.host.FeedEventPage;
import io.fairbuzz.protocol.host.FeedPage;
import io.fairbuzz.protocol.host.HostLimits;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Collection;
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
 * order without gaps. A {@link TransactionHandler} sees each entry exactly once, across errors and restarts. Only {@link #close}
 * ends a partition: after any {@link Throwable}, the consumer calls {@link Handler#handleError} and retries.
 */
public final class FeedConsumer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FeedConsumer.class);
    private static final Duration DISCOVERY_INTERVAL = Duration.ofSeconds(5);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final Duration RESTORE_CHECK_INTERVAL = Duration.ofMinutes(1);
    private static final int LONG_POLL_MS = 10_000;

    /** Called serially for one partition and concurrently for different ones. It may block. */
    public interface Handler {
        /** Called before each retry. {@code action} is what failed, such as {@code consume feed partition 3}. */
        default void handleError(String action, Throwable failure) {
            LOGGER.warn("Failed to {}; retrying in {} ms", action, RETRY_DELAY.toMillis(), failure);
        }

        /**
         * Called once for each {@code cursor} that is newer than a restored backup: the cluster has lost entries
         * that this consumer has processed. The consumer then continues with the entries since the restore, which
         * may close a room a second time. After an exception, the call is repeated.
         */
        default void handleRestore(String partition, String cursor) throws Exception {
            LOGGER.warn(
                    "Feed partition {} was restored from a backup older than cursor={}; the entries in between are lost",
                    partition,
                    cursor);
        }
    }

    @FunctionalInterface
    public interface TransactionHandler<P> extends Handler {
        /** Processes a non-empty page in a transaction that replaces {@code previousCursor} with the page's cursor, and fails if the saved cursor is another. */
        void commitPage(String partition, @Nullable String previousCursor, P page) throws Exception;
    }

    @FunctionalInterface
    public interface CursorLoader {
        /** Returns the saved cursor, or null. Called before the first page, and after each failed transaction, which may have committed. */
        @Nullable
        String loadCursor(String partition) throws Exception;

        /**
         * Returns the partitions that have a saved cursor. Unless this is overridden, {@link Handler#handleRestore} misses a
         * partition that a restore lost before the consumer's start.
         */
        default Collection<String> listSavedPartitions() throws Exception {
            return Set.of();
        }
    }

    @FunctionalInterface
    private interface PageReader {
        Page readPage(String partition, @Nullable String cursor) throws Exception;
    }

    @FunctionalInterface
    private interface EventSource {
        Future<FeedEventPage> readEvents(String partition, @Nullable String cursor, int waitMs, int limit);
    }

    @FunctionalInterface
    private interface Delivery {
        void deliverPage(@Nullable String previousCursor) throws Exception;
    }

    private record Page(String cursor, boolean isEmpty, Delivery delivery) {}

    /** The cursors differ after an empty page. */
    private record Position(
            @Nullable String readCursor, @Nullable String savedCursor) {}

    private final ExecutorService executor =
            Executors.newCachedThreadPool(new DefaultThreadFactory("feed-consumer", true));
    private final HostClient client;
    private final CursorLoader cursorLoader;
    /** Lacks a partition whose saved cursor is unknown. */
    private final Map<String, Position> positions = new ConcurrentHashMap<>();

    /** Each partition and cursor that {@link Handler#handleRestore} has had. */
    private final Set<String> reportedPositions = ConcurrentHashMap.newKeySet();

    private final Handler handler;
    private final PageReader reader;

    private FeedConsumer(HostClient client, CursorLoader cursorLoader, Handler handler, PageReader reader) {
        this.client = client;
        this.cursorLoader = cursorLoader;
        this.handler = handler;
        this.reader = reader;
        Set<String> startedPartitions = new HashSet<>();
        startLoop("list feed partitions", () -> discoverPartitions(startedPartitions));
    }

    /** Starts consuming all events: rulings, judgements and the end of rooms. */
    public static FeedConsumer startEvents(
            HostClient client, CursorLoader cursorLoader, TransactionHandler<FeedEventPage> handler) {
        return new FeedConsumer(client, cursorLoader, handler, createEventReader(client::readFeedEvents, handler));
    }

    /** Like {@link #startEvents}, but delivers an event only once a continuous backup holds it, so that no restore loses it. */
    public static FeedConsumer startArchivedEvents(
            HostClient client, CursorLoader cursorLoader, TransactionHandler<FeedEventPage> handler) {
        return new FeedConsumer(
                client, cursorLoader, handler, createEventReader(client::readArchivedFeedEvents, handler));
    }

    /** Starts consuming only the rulings, with the same cursors as for all events. */
    public static FeedConsumer start(
            HostClient client, CursorLoader cursorLoader, TransactionHandler<FeedPage> handler) {
        return new FeedConsumer(client, cursorLoader, handler, createRulingReader(client, handler));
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

    private static PageReader createEventReader(EventSource source, TransactionHandler<FeedEventPage> handler) {
        return (partition, cursor) -> {
            FeedEventPage page =
                    awaitPage(source.readEvents(partition, cursor, LONG_POLL_MS, HostLimits.DEFAULT_FEED_PAGE_SIZE));
            return new Page(
                    page.cursor(), page.events().isEmpty(), previous -> handler.commitPage(partition, previous, page));
        };
    }

    private static PageReader createRulingReader(HostClient client, TransactionHandler<FeedPage> handler) {
        return (partition, cursor) -> {
            FeedPage page =
                    awaitPage(client.readFeed(partition, cursor, LONG_POLL_MS, HostLimits.DEFAULT_FEED_PAGE_SIZE));
            return new Page(
                    page.cursor(), page.rulings().isEmpty(), previous -> handler.commitPage(partition, previous, page));
        };
    }

    private Duration discoverPartitions(Set<String> startedPartitions) throws Exception {
        Set<String> partitions = new HashSet<>(client.listFeedPartitions().get());
        if (startedPartitions.isEmpty()) {
            // A restored cluster does not list a partition that its backup lacks.
            partitions.addAll(cursorLoader.listSavedPartitions());
        }
        for (String partition : partitions) {
            if (startedPartitions.add(partition)) {
                startLoop("consume feed partition " + partition, () -> consumePage(partition));
            }
        }
        return DISCOVERY_INTERVAL;
    }

    private Duration consumePage(String partition) throws Exception {
        Position position = positions.get(partition);
        if (position == null) {
            String savedCursor = cursorLoader.loadCursor(partition);
            position = new Position(savedCursor, savedCursor);
        }
        String cursor = position.readCursor();
        try {
            Page page = reader.readPage(partition, cursor);
            if (!page.isEmpty()) {
                positions.remove(partition);
                page.delivery().deliverPage(position.savedCursor());
            }
            positions.put(
                    partition, new Position(page.cursor(), page.isEmpty() ? position.savedCursor() : page.cursor()));
            return Duration.ZERO;
        } catch (CursorNotInBackupException e) {
            String lostPosition = partition + "/" + cursor;
            if (cursor != null && !reportedPositions.contains(lostPosition)) {
                handler.handleRestore(partition, cursor);
                reportedPositions.add(lostPosition);
            }
            if (e.resumeCursor == null) {
                // A cluster of release 0.2.0 appends nothing to a restored partition.
                return RESTORE_CHECK_INTERVAL;
            }
            positions.put(partition, new Position(e.resumeCursor, position.savedCursor()));
            return Duration.ZERO;
        }
    }

    private static <T> T awaitPage(Future<T> page) throws Exception {
        try {
            return page.get();
        } catch (ExecutionException e) {
            if (e.getCause() instanceof HostApiException failure
                    && failure.getStatus() == 410
                    && "not_in_backup".equals(failure.getProblem().code())) {
                throw new CursorNotInBackupException(failure.getProblem().resumeCursor());
            }
            throw e;
        }
    }

    /** Distinguishes the feed's own 410 from one that a handler receives and rethrows. */
    private static final class CursorNotInBackupException extends Exception {
        private static final long serialVersionUID = 1;

        final @Nullable String resumeCursor;

        CursorNotInBackupException(@Nullable String resumeCursor) {
            this.resumeCursor = resumeCursor;
        }
    }

    /** Repeats {@code step}, which returns the delay before its next run, until this consumer is closed. */
    private void startLoop(String description, Callable<Duration> step) {
        executor.execute(() -> {
            Duration delay = Duration.ZERO;
            while (!executor.isShutdown()) {
                try {
                    Thread.sleep(delay.toMillis());
                    delay = step.call();
                } catch (Throwable failure) {
                    reportFailure(description, failure);
                    delay = RETRY_DELAY;
                }
            }
        });
    }

    private void reportFailure(String action, Throwable failure) {
        try {
            if (!executor.isShutdown()) {
                handler.handleError(action, failure);
            }
        } catch (Throwable reportFailure) {
            LOGGER.error("handleError failed for {}", failure.toString(), reportFailure);
        }
    }
}
