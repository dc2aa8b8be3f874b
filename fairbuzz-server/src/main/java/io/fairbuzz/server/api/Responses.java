package io.fairbuzz.server.api;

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

/** Builds responses. Their bodies are unpooled heap buffers, so a response that is never written leaks nothing. */
final class Responses {
    private static final AsciiString CONTENT_TYPE_OPTIONS = AsciiString.cached("x-content-type-options");

    private Responses() {}

    static FullHttpResponse createJson(HttpResponseStatus status, Object document) {
        return createResponse(status, HttpHeaderValues.APPLICATION_JSON, HostJson.encode(document));
    }

    static FullHttpResponse createResponse(HttpResponseStatus status, CharSequence contentType, byte[] body) {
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

    static String getPublicName(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT);
    }
}
