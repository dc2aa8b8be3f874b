package io.fairbuzz.client.host;

import io.fairbuzz.protocol.host.FeedPage;
import io.fairbuzz.protocol.host.HostLimits;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows every feed partition, including those that a growing cluster adds. Each partition's pages arrive in commit
 * order without gaps. A handler that saves {@link FeedPage#cursor()} in the transaction that processes the page sees
 * each ruling exactly once across restarts.
 */
public final class FeedConsumer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(FeedConsumer.class);
    private static final Duration DISCOVERY_INTERVAL = Duration.ofSeconds(5);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    private static final int LONG_POLL_MS = 10_000;

    /** Called serially for one partition and concurrently for different ones. It may block. */
    @FunctionalInterface
    public interface PageHandler {
        /** Processes a non-empty page. After an exception, the partition is read again from the previous cursor. */
        void handlePage(String partition, FeedPage page) throws Exception;
    }

    private final ExecutorService executor =
            Executors.newCachedThreadPool(new DefaultThreadFactory("feed-consumer", true));
    private final HostClient client;
    private final Map<String, String> cursors;
    private final PageHandler handler;

    private FeedConsumer(HostClient client, Map<String, String> savedCursors, PageHandler handler) {
        this.client = client;
        this.cursors = new ConcurrentHashMap<>(savedCursors);
        this.handler = handler;
    }

    /** Starts consuming. A partition that is absent from {@code savedCursors} is read from its start. */
    public static FeedConsumer start(HostClient client, Map<String, String> savedCursors, PageHandler handler) {
        FeedConsumer consumer = new FeedConsumer(client, savedCursors, handler);
        Set<String> startedPartitions = new HashSet<>();
        consumer.startLoop("list feed partitions", () -> consumer.discoverPartitions(startedPartitions));
        return consumer;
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
        FeedPage page = client.readFeed(
                        partition, cursors.get(partition), LONG_POLL_MS, HostLimits.DEFAULT_FEED_PAGE_SIZE)
                .get();
        if (!page.rulings().isEmpty()) {
            handler.handlePage(partition, page);
        }
        cursors.put(partition, page.cursor());
        return Duration.ZERO;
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
