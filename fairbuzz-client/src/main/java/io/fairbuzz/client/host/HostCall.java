package io.fairbuzz.client.host;

import io.netty.handler.codec.http.HttpMethod;
import java.util.UUID;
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
    /** Writes share pipelined connections. A read can be slow or large, so it has a connection to itself. */
    boolean isPipelined() {
        return !method.equals(HttpMethod.GET);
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
