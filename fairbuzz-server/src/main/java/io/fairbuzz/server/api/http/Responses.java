package io.fairbuzz.server.api.http;

import io.fairbuzz.protocol.host.HostJson;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import java.time.Instant;
import java.util.Date;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds responses. Their bodies are unpooled heap buffers, so a response that is never written leaks nothing. */
public final class Responses {
    private static final AsciiString CONTENT_TYPE_OPTIONS = AsciiString.cached("x-content-type-options");

    private Responses() {}

    public static FullHttpResponse createJson(HttpResponseStatus status, Object document) {
        return createResponse(status, HttpHeaderValues.APPLICATION_JSON, HostJson.encode(document));
    }

    public static FullHttpResponse createResponse(HttpResponseStatus status, CharSequence contentType, byte[] body) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, contentType)
                .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length)
                .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                .set(HttpHeaderNames.DATE, Date.from(Instant.now()))
                .set(CONTENT_TYPE_OPTIONS, "nosniff");
        return response;
    }

    /** Returns null for 0, which is an unknown time. */
    public static @Nullable String formatTime(long epochMillis) {
        return epochMillis == 0 ? null : Instant.ofEpochMilli(epochMillis).toString();
    }

    public static FullHttpResponse createNoContent() {
        return new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT, Unpooled.EMPTY_BUFFER);
    }

    /** The response to a read that needs a ruling, before that ruling. */
    public static FullHttpResponse createCollecting() {
        return createJson(HttpResponseStatus.ACCEPTED, Map.of("status", "collecting"));
    }

    public static HttpResponseStatus getCreationStatus(boolean retry) {
        return retry ? HttpResponseStatus.OK : HttpResponseStatus.CREATED;
    }

    public static String getPublicName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
