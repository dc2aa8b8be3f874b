package io.fairbuzz.server.api.http;

import io.fairbuzz.server.auth.Scope;
import io.fairbuzz.server.memory.MemoryLimits;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.handler.codec.http.FullHttpResponse;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs route handlers, and turns every failure into a problem document. Each class of request has its own node-wide
 * limit, so that none can exclude another. Thread-safe.
 */
public final class RequestDispatcher {
    public static final int MAX_LONG_POLL_COUNT = 20_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(RequestDispatcher.class);
    /** A larger body is parsed on a worker thread, because the event loop also timestamps players' answers. */
    private static final int MAX_INLINE_BODY_BYTES = 4_096;

    private static final long ALLOCATION_PER_BODY_BYTE = 30;

    private static final Set<ErrorCode> ABSENCE_CODES =
            Set.of(ErrorCode.ROOM_NOT_FOUND, ErrorCode.SHOW_NOT_FOUND, ErrorCode.FEED_NOT_FOUND);

    private record TimerKey(Route route, int status) {}

    private record RequestClass(String name, int limit, AtomicInteger activeCount) {}

    private final Map<TimerKey, Timer> timers = new ConcurrentHashMap<>();
    private final Executor workers;
    private final BulkScheduler bulkScheduler;
    private final BooleanSupplier isClaimedByOtherCluster;
    private final MeterRegistry registry;
    private final RequestClass healthChecks;
    private final RequestClass publicRequests;
    private final RequestClass longPolls;
    private final RequestClass hostRequests;

    public RequestDispatcher(
            Executor workers,
            BulkScheduler bulkScheduler,
            BooleanSupplier isClaimedByOtherCluster,
            MeterRegistry registry) {
        this.isClaimedByOtherCluster = isClaimedByOtherCluster;
        this.workers = workers;
        this.bulkScheduler = bulkScheduler;
        this.registry = registry;
        // Health checks complete on the calling thread, so they hold nothing.
        healthChecks = createRequestClass("health", Integer.MAX_VALUE, registry);
        publicRequests = createRequestClass("public", 5_000, registry);
        longPolls = createRequestClass("long_poll", MAX_LONG_POLL_COUNT, registry);
        hostRequests = createRequestClass("host", 20_000, registry);
    }

    /** Calls {@code callback} exactly once, on any thread. */
    void dispatchRequest(ApiRequest request, Cancellation cancellation, Consumer<FullHttpResponse> callback) {
        long startNanos = System.nanoTime();
        RequestClass requestClass = classifyRequest(request);
        CompletableFuture<FullHttpResponse> result = requestClass.activeCount().incrementAndGet() > requestClass.limit()
                ? CompletableFuture.failedFuture(new ApiException(
                        ErrorCode.OVERLOADED,
                        "this node already has " + requestClass.limit() + " " + requestClass.name()
                                + " requests in progress"))
                : runHandler(request, cancellation);
        result.whenComplete((success, failure) -> {
            requestClass.activeCount().decrementAndGet();
            FullHttpResponse response = failure == null ? success : createErrorResponse(failure);
            if (failure == null || !(unwrapFailure(failure) instanceof CancellationException)) {
                timers.computeIfAbsent(
                                new TimerKey(request.route(), response.status().code()), this::createTimer)
                        .record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
            }
            callback.accept(response);
        });
    }

    /** Runs on a worker, because many clients may disconnect at once and each cancellation creates exceptions. */
    void cancelRequest(Cancellation cancellation) {
        workers.execute(cancellation::cancelFutures);
    }

    /** Returns the response to a request that reaches no handler. */
    FullHttpResponse rejectRequest(ApiException rejection) {
        FullHttpResponse response = rejection.toResponse();
        Counter.builder("fairbuzz.http.rejections")
                .description("HTTP requests refused for their key, path or size")
                .tag("status", response.status().codeAsText().toString())
                .register(registry)
                .increment();
        return response;
    }

    private static RequestClass createRequestClass(String name, int limit, MeterRegistry registry) {
        AtomicInteger activeCount = new AtomicInteger();
        Gauge.builder("fairbuzz.http.active.requests", activeCount::get)
                .description("HTTP requests in progress")
                .tag("class", name)
                .register(registry);
        return new RequestClass(name, limit, activeCount);
    }

    private RequestClass classifyRequest(ApiRequest request) {
        if (request.route().scope() == Scope.PUBLIC) {
            return request.route().handler() instanceof HealthCheck ? healthChecks : publicRequests;
        }
        List<String> waitValues = request.queryParameters().get("wait_ms");
        return waitValues == null || waitValues.contains("0") ? hostRequests : longPolls;
    }

    private CompletableFuture<FullHttpResponse> runHandler(ApiRequest request, Cancellation cancellation) {
        Supplier<CompletableFuture<FullHttpResponse>> handler =
                () -> cancellation.callAsCurrent(() -> request.route().handler().handleRequest(request));
        if (request.body().length > MemoryLimits.LARGE_ITEM_BYTES) {
            // The bulk work is the parsing, so the operation ends before the handler's future completes.
            return bulkScheduler
                    .submitOperation(
                            request.pathParameters().getOrDefault("room_id", ""),
                            request.body().length * ALLOCATION_PER_BODY_BYTE,
                            () -> CompletableFuture.completedFuture(handler.get()))
                    .thenCompose(Function.identity());
        }
        Executor executor = request.body().length > MAX_INLINE_BODY_BYTES ? workers : Runnable::run;
        return CompletableFuture.completedFuture(handler).thenComposeAsync(Supplier::get, executor);
    }

    private Timer createTimer(TimerKey key) {
        return Timer.builder("fairbuzz.http.requests")
                .description("Duration of handled HTTP requests, long polls included")
                .tag("method", key.route().method().name())
                .tag("route", String.join("/", key.route().segments()))
                .tag("status", Integer.toString(key.status()))
                .register(registry);
    }

    public static Throwable unwrapFailure(Throwable failure) {
        return failure instanceof CompletionException
                ? Objects.requireNonNullElse(failure.getCause(), failure)
                : failure;
    }

    private FullHttpResponse createErrorResponse(Throwable failure) {
        ApiException rejection = switch (unwrapFailure(failure)) {
            case ApiException cause
            when ABSENCE_CODES.contains(cause.getCode()) && isClaimedByOtherCluster.getAsBoolean() ->
                new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "a node of another cluster with the same keys is contacting this node, and that cluster may hold this data;"
                                + " this node's log names both clusters");
            case ApiException cause -> cause;
            case CancellationException _ -> new ApiException(ErrorCode.UNAVAILABLE, "the request was cancelled");
            default -> {
                LOGGER.error("A host API handler failed", failure);
                yield new ApiException(
                        ErrorCode.INTERNAL_ERROR, "the request failed unexpectedly; the node's log has the cause");
            }
        };
        return rejection.toResponse();
    }
}
