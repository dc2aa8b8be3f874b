package io.fairbuzz.client.host;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Sends calls to the nodes in rotation and retries them on other nodes. One event loop owns all mutable state. */
final class RetryingTransport implements AutoCloseable {
    private static final long BACKOFF_STEP_MS = 50;
    private static final long MAX_BACKOFF_MS = 500;

    private final EventLoopGroup group = new NioEventLoopGroup(1, new DefaultThreadFactory("host-client", true));
    private final EventLoop eventLoop = group.next();
    private final List<NodePool> pools = new ArrayList<>();
    private final Set<CompletableFuture<HostResponse>> unfinishedResults = ConcurrentHashMap.newKeySet();
    private final Duration retryTimeout;
    private final long hedgeDelayMs;
    private final int stride;
    private int rotationIndex;
    private volatile boolean isClosed;

    RetryingTransport(HostClientOptions options, long hedgeDelayMs) {
        retryTimeout = options.retryTimeout();
        this.hedgeDelayMs = hedgeDelayMs;
        stride = computeStride(options.nodeUrls().size());
        // Otherwise a backend's instances, which make the same calls, would all send each batch to the same node.
        rotationIndex = ThreadLocalRandom.current().nextInt(options.nodeUrls().size());
        SslContext tlsContext = options.nodeUrls().stream().anyMatch(RetryingTransport::isHttps)
                ? createTlsContext(options.trustedCertificatesFile())
                : null;
        for (URI url : options.nodeUrls()) {
            pools.add(new NodePool(eventLoop, url, options, isHttps(url) ? tlsContext : null));
        }
    }

    CompletableFuture<HostResponse> sendOnce(int nodeIndex, HostCall call) {
        NodePool pool = pools.get(nodeIndex);
        return registerResult(CompletableFuture.completedFuture(call)
                .thenComposeAsync(unused -> pool.sendCall(call, call.isPipelined()), eventLoop));
    }

    CompletableFuture<HostResponse> sendWithRetry(HostCall call) {
        return sendWithRetry(call, computeDeadlineNanos());
    }

    CompletableFuture<HostResponse> sendWithRetry(HostCall call, long deadlineNanos) {
        return startRetryLoop(call, deadlineNanos, () -> {
            rotationIndex = selectNodeAfter(rotationIndex);
            return rotationIndex;
        });
    }

    CompletableFuture<HostResponse> sendWithRetry(int firstNodeIndex, HostCall call) {
        NodePool pool = pools.get(firstNodeIndex);
        return startRetryLoop(
                call,
                computeDeadlineNanos(),
                () -> pool.hasRecentFailure() ? selectNodeAfter(firstNodeIndex) : firstNodeIndex);
    }

    private long computeDeadlineNanos() {
        return System.nanoTime() + retryTimeout.toNanos();
    }

    /** Completes with the first response that is not retryable, or with the last outcome at the retry timeout. */
    private CompletableFuture<HostResponse> startRetryLoop(
            HostCall call, long deadlineNanos, IntSupplier firstNodeSelector) {
        RetryLoop retryLoop = new RetryLoop(call, deadlineNanos);
        registerResult(retryLoop.result);
        try {
            eventLoop.execute(() -> retryLoop.startAttempt(1, firstNodeSelector.getAsInt()));
        } catch (RejectedExecutionException e) {
            failAsClosed(retryLoop.result);
        }
        return retryLoop.result;
    }

    /** Either {@link #close} sees {@code result} in the set, or this method sees {@code isClosed}. */
    @SuppressWarnings("UndefinedEquals") // CompletableFuture compares by identity.
    private CompletableFuture<HostResponse> registerResult(CompletableFuture<HostResponse> result) {
        unfinishedResults.add(result);
        result.whenComplete((response, failure) -> unfinishedResults.remove(result));
        if (isClosed) {
            failAsClosed(result);
        }
        return result;
    }

    private static void failAsClosed(CompletableFuture<HostResponse> result) {
        result.completeExceptionally(new IOException("the client is closed"));
    }

    @Override
    public void close() {
        isClosed = true;
        unfinishedResults.forEach(RetryingTransport::failAsClosed);
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    /**
     * Returns a step of about a third of the list that visits every node. Adjacent URLs often share a machine, and so
     * fail together.
     */
    private static int computeStride(int nodeCount) {
        int stride = Math.max(1, nodeCount / 3);
        while (!BigInteger.valueOf(stride).gcd(BigInteger.valueOf(nodeCount)).equals(BigInteger.ONE)) {
            stride++;
        }
        return stride;
    }

    /** Prefers nodes without a recent failure. Returns {@code nodeIndex} itself only if it is the only node. */
    private int selectNodeAfter(int nodeIndex) {
        for (int step = 1; step < pools.size(); step++) {
            int candidateIndex = (nodeIndex + step * stride) % pools.size();
            if (!pools.get(candidateIndex).hasRecentFailure()) {
                return candidateIndex;
            }
        }
        return (nodeIndex + stride) % pools.size();
    }

    private static boolean isCertificateFailure(@Nullable Throwable failure) {
        return failure != null && streamCauses(failure).anyMatch(CertificateException.class::isInstance);
    }

    private static Stream<Throwable> streamCauses(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause);
    }

    private static boolean isHttps(URI url) {
        return url.getScheme().equalsIgnoreCase("https");
    }

    private static SslContext createTlsContext(@Nullable Path trustedCertificatesFile) {
        SslContextBuilder builder = SslContextBuilder.forClient();
        if (trustedCertificatesFile != null) {
            builder.trustManager(trustedCertificatesFile.toFile());
        }
        try {
            return builder.build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    private record Refusal(HostResponse response, long receivedAtNanos) {
        boolean permitsRetry() {
            return Duration.ofNanos(System.nanoTime() - receivedAtNanos).compareTo(response.retryAfter()) >= 0;
        }
    }

    private final class RetryLoop {
        private final CompletableFuture<HostResponse> result = new CompletableFuture<>();
        private final long deadlineNanos;
        private final HostCall call;

        /** The indexes of the URLs at which an attempt is pending or has timed out. */
        private final BitSet unresponsiveIndexes = new BitSet();

        /** The indexes of the URLs whose certificate this client rejected. */
        private final BitSet untrustedIndexes = new BitSet();

        /** The latest retryable response, by the index of its URL. */
        private final Map<Integer, Refusal> refusals = new HashMap<>();

        private int attemptCount;

        RetryLoop(HostCall call, long deadlineNanos) {
            this.deadlineNanos = deadlineNanos;
            this.call = call;
        }

        /** Both the failure and the hedge timer of an attempt schedule its successor; the earlier one starts it. */
        void startAttempt(int attempt, int nodeIndex) {
            if (result.isDone() || attempt <= attemptCount) {
                return;
            }
            attemptCount = attempt;
            sendAttempt(nodeIndex).whenComplete((response, failure) -> {
                if (failure instanceof CancellationException) {
                    return;
                }
                unresponsiveIndexes.set(nodeIndex, failure instanceof SocketTimeoutException);
                untrustedIndexes.set(nodeIndex, isCertificateFailure(failure));
                if (failure != null) {
                    pools.get(nodeIndex).recordFailure();
                }
                if (failure == null && (!response.isRetryable() || isExpired())) {
                    result.complete(response);
                } else if (failure != null && untrustedIndexes.cardinality() == pools.size()) {
                    Throwable rootCause = streamCauses(failure).reduce(failure, (outer, inner) -> inner);
                    result.completeExceptionally(new SSLException(
                            "rejected the certificate of "
                                    + pools.get(nodeIndex).getUrl() + ": " + rootCause.getMessage(),
                            failure));
                } else if (failure != null && isExpired()) {
                    result.completeExceptionally(failure);
                } else {
                    if (failure == null) {
                        refusals.put(nodeIndex, new Refusal(response, System.nanoTime()));
                    }
                    long maxDelayMs = Math.min(MAX_BACKOFF_MS, BACKOFF_STEP_MS * (attempt - 1));
                    scheduleSuccessor(
                            attempt, nodeIndex, ThreadLocalRandom.current().nextLong(maxDelayMs + 1));
                }
            });
            if (call.isHedged() && !isExpired()) {
                scheduleSuccessor(attempt, nodeIndex, hedgeDelayMs * Math.min(attempt, pools.size() + 1));
            }
        }

        /**
         * An unresponsive URL may be a proxy that serves pipelined requests in sequence and sends some to a paused node.
         * So another attempt there has its own connection, where no other request can block it.
         */
        private CompletableFuture<HostResponse> sendAttempt(int nodeIndex) {
            boolean isPipelined = call.isPipelined() && !unresponsiveIndexes.get(nodeIndex);
            unresponsiveIndexes.set(nodeIndex);
            try {
                CompletableFuture<HostResponse> attempt = pools.get(nodeIndex).sendCall(call, isPipelined);
                if (!isPipelined) {
                    result.whenCompleteAsync((response, failure) -> attempt.cancel(false), eventLoop);
                }
                return attempt;
            } catch (IllegalArgumentException e) {
                // Netty rejected a character of the target or of a header, so every attempt would fail.
                result.completeExceptionally(e);
                return result;
            }
        }

        private void scheduleSuccessor(int attempt, int nodeIndex, long delayMs) {
            if (!result.isDone()) {
                Future<?> timer = eventLoop.schedule(
                        () -> startSuccessor(attempt, selectNodeAfter(nodeIndex)), delayMs, TimeUnit.MILLISECONDS);
                result.whenComplete((response, failure) -> timer.cancel(false));
            }
        }

        /** Skips a URL until its {@code Retry-After} has passed. */
        private void startSuccessor(int attempt, int nodeIndex) {
            if (attempt < attemptCount) {
                return;
            }
            Refusal refusal = refusals.get(nodeIndex);
            if (refusal == null || refusal.permitsRetry()) {
                startAttempt(attempt + 1, nodeIndex);
            } else if (isExpired()) {
                result.complete(refusal.response());
            } else {
                scheduleSuccessor(attempt, nodeIndex, BACKOFF_STEP_MS);
            }
        }

        private boolean isExpired() {
            return System.nanoTime() - deadlineNanos >= 0;
        }
    }
}
