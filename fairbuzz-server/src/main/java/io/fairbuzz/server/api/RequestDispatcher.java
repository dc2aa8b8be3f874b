package io.fairbuzz.server.api;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs route handlers under a node-wide admission limit, and turns every failure into a problem document. Thread-safe. */
final class RequestDispatcher {
    private static final Logger LOGGER = LoggerFactory.getLogger(RequestDispatcher.class);
    private static final int MAX_ACTIVE_REQUEST_COUNT = 20_000;
    /** A larger body is parsed on a worker thread, because the event loop also timestamps players' answers. */
    private static final int MAX_INLINE_BODY_BYTES = 4_096;

    private record TimerKey(Route route, int status) {}

    private final AtomicInteger activeRequestCount = new AtomicInteger();
    private final Map<TimerKey, Timer> timers = new ConcurrentHashMap<>();
    private final Executor workers;
    private final MeterRegistry registry;

    RequestDispatcher(Executor workers, MeterRegistry registry) {
        this.workers = workers;
        this.registry = registry;
        registry.gauge("fairbuzz.http.active.requests", activeRequestCount);
    }

    /** Calls {@code callback} exactly once, on any thread. */
    void dispatchRequest(ApiRequest request, Consumer<FullHttpResponse> callback) {
        long startNanos = System.nanoTime();
        runHandler(request, activeRequestCount.incrementAndGet())
                .exceptionally(RequestDispatcher::createErrorResponse)
                .thenAccept(response -> {
                    activeRequestCount.decrementAndGet();
                    timers.computeIfAbsent(
                                    new TimerKey(
                                            request.route(), response.status().code()),
                                    this::createTimer)
                            .record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
                    callback.accept(response);
                });
    }

    /** Returns the response to a request that reaches no handler. */
    FullHttpResponse rejectRequest(ApiException rejection) {
        FullHttpResponse response = rejection.toResponse();
        registry.counter(
                        "fairbuzz.http.rejections",
                        "status",
                        response.status().codeAsText().toString())
                .increment();
        return response;
    }

    private CompletableFuture<FullHttpResponse> runHandler(ApiRequest request, int requestCount) {
        if (requestCount > MAX_ACTIVE_REQUEST_COUNT) {
            return CompletableFuture.failedFuture(new ApiException(
                    ErrorCode.OVERLOADED,
                    "this node already has " + MAX_ACTIVE_REQUEST_COUNT + " requests in progress"));
        }
        Executor executor = request.body().length > MAX_INLINE_BODY_BYTES ? workers : Runnable::run;
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(request.route().handler()::handleRequest, executor);
    }

    private Timer createTimer(TimerKey key) {
        return registry.timer(
                "fairbuzz.http.requests",
                "method",
                key.route().method().name(),
                "route",
                String.join("/", key.route().segments()),
                "status",
                Integer.toString(key.status()));
    }

    static Throwable unwrapFailure(Throwable failure) {
        return failure instanceof CompletionException
                ? Objects.requireNonNullElse(failure.getCause(), failure)
                : failure;
    }

    private static FullHttpResponse createErrorResponse(Throwable failure) {
        ApiException rejection = switch (unwrapFailure(failure)) {
            case ApiException cause -> cause;
            case RejectedExecutionException _ ->
                new ApiException(ErrorCode.OVERLOADED, "this node's request queue is full");
            default -> {
                LOGGER.error("A host API handler failed", failure);
                yield new ApiException(
                        ErrorCode.INTERNAL_ERROR, "the request failed unexpectedly; the node's log has the cause");
            }
        };
        return rejection.toResponse();
    }
}
