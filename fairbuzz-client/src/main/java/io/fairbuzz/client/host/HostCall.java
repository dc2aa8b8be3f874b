package io.fairbuzz.client.host;

import io.netty.handler.codec.http.HttpMethod;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One logical request, which may take several attempts.
 *
 * @param target the encoded path and query
 * @param waitMs how long the server may hold the request as a long poll
 * @param isHedged whether another attempt may overlap a slow one. Opening a question is urgent and idempotent
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared as a record.
record HostCall(HttpMethod method, String target, byte[] body, int waitMs, boolean isHedged) {
    /** The writes that the server holds while a ruling is withheld. */
    private static final Pattern HELD_WRITE = Pattern.compile("(?:DELETE /v1/(?:rooms|shows)/[^/?]+"
            + "|PUT /v1/shows/[^/?]+/questions/[^/?]+"
            + "|POST /v1/(?:questions|releases|(?:rooms|shows)/[^/?]+/(?:close|questions/[^/?]+/release)))(?:\\?.*)?");

    private static final Pattern OPENING_TARGET = Pattern.compile("/v1/rooms/[^/?]+/questions/[^/?]+(?:\\?.*)?");

    /** Calls of different kinds never share a connection. */
    enum Kind {
        /** A long poll, or a write that can wait for a withheld ruling. */
        WAITING,
        /** Can wait too, but comes in bursts of thousands, and so is pipelined. One behind a waiting one is hedged. */
        OPENING,
        OTHER
    }

    Kind getKind() {
        if (waitMs > 0 || HELD_WRITE.matcher(method + " " + target).matches()) {
            return Kind.WAITING;
        }
        return method.equals(HttpMethod.PUT) && OPENING_TARGET.matcher(target).matches() ? Kind.OPENING : Kind.OTHER;
    }

    /** Writes that do not wait share pipelined connections. A read can be slow or large, so it has a connection to itself. */
    boolean isPipelined() {
        return !method.equals(HttpMethod.GET) && getKind() != Kind.WAITING;
    }

    /** Returns this call with a new key, which gives all its attempts one outcome. */
    HostCall withIdempotencyKey() {
        return withParameter("idempotency_key", UUID.randomUUID().toString());
    }

    /** Returns this call itself if {@code encodedValue} is null. */
    HostCall withParameter(String name, @Nullable String encodedValue) {
        String separator = target.contains("?") ? "&" : "?";
        return encodedValue == null
                ? this
                : new HostCall(method, target + separator + name + "=" + encodedValue, body, waitMs, isHedged);
    }
}
