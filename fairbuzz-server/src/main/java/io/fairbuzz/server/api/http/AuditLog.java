package io.fairbuzz.server.api.http;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.server.auth.ApiKey;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Logs one line of JSON for each write with a valid key, whether or not it is refused. A line holds no body and no player ID, because
 * an erasure cannot reach the log. Thread-safe.
 */
public final class AuditLog implements AutoCloseable {
    private static final int MAX_QUEUED_LINE_COUNT = 16_384;
    private static final int MAX_LISTED_ROOM_COUNT = 100;
    private static final Pattern TRACEPARENT = Pattern.compile("[0-9a-f]{2}-[0-9a-f]{32}-[0-9a-f]{16}-[0-9a-f]{2}");

    /** Too short for a secret, which a caller may put into a path by mistake. */
    private static final Pattern LOGGED_PARAMETER = Pattern.compile("[!-~]{1,31}");

    private static final List<String> LOGGED_PARAMETER_NAMES = List.of("question", "node_id", "shard", "key_id");

    /** A write in progress. It retains no body. */
    record PendingWrite(
            ApiRequest request,
            @Nullable String traceparent,
            @Nullable SocketAddress peer) {}

    @JsonInclude(JsonInclude.Include.NON_EMPTY)
    private record Line(
            String time,
            String actor,
            @Nullable String namespace,
            String method,
            String route,
            List<String> roomIds,
            @Nullable Integer roomCount,
            Map<String, String> parameters,
            int status,
            @Nullable String location,
            @Nullable String peer,
            @Nullable String traceparent) {}

    /** The logger waits for its output, which an event loop must not. With a full queue, it does so instead of losing a line. */
    private final ExecutorService writer = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(MAX_QUEUED_LINE_COUNT),
            Thread.ofPlatform().name("audit-log").daemon().factory(),
            (task, _) -> task.run());

    private volatile Consumer<String> output = LoggerFactory.getLogger(AuditLog.class)::info;

    public void setOutput(Consumer<String> newOutput) {
        output = newOutput;
    }

    /** Returns null unless {@code request} is a write. */
    static @Nullable PendingWrite startWrite(ApiRequest request, HttpRequest head, @Nullable SocketAddress peer) {
        if (!request.route().scope().isWrite() || request.route().method().equals(HttpMethod.GET)) {
            return null;
        }
        String traceparent = head.headers().get("traceparent", "");
        return new PendingWrite(request, TRACEPARENT.matcher(traceparent).matches() ? traceparent : null, peer);
    }

    void finishWrite(PendingWrite write, FullHttpResponse response) {
        ApiRequest request = write.request();
        ApiKey key = request.getKey();
        List<String> roomIds = List.copyOf(request.namedRoomIds());
        Map<String, String> parameters = new HashMap<>(request.pathParameters());
        parameters
                .entrySet()
                .removeIf(entry -> !LOGGED_PARAMETER_NAMES.contains(entry.getKey())
                        || !LOGGED_PARAMETER.matcher(entry.getValue()).matches());
        Line line = new Line(
                Instant.ofEpochMilli(System.currentTimeMillis()).toString(),
                key.id(),
                key.namespace(),
                request.route().method().name(),
                String.join("/", request.route().segments()),
                roomIds.stream()
                        .limit(MAX_LISTED_ROOM_COUNT)
                        .filter(roomId -> RoomIds.parseShard(roomId) >= 0)
                        .toList(),
                roomIds.size() > MAX_LISTED_ROOM_COUNT ? roomIds.size() : null,
                parameters,
                response.status().code(),
                response.headers().get(HttpHeaderNames.LOCATION),
                write.peer() instanceof InetSocketAddress address ? address.getHostString() : null,
                write.traceparent());
        writer.execute(() -> output.accept(new String(HostJson.encode(line), StandardCharsets.UTF_8)));
    }

    /** Writes the queued lines first. */
    @Override
    public void close() {
        writer.close();
    }
}
