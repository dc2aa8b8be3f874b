package io.fairbuzz.client.host;

import io.fairbuzz.protocol.host.HostJson;
import java.time.Duration;

/** An HTTP response with its exact body. {@code retryAfter} is zero without a valid {@code Retry-After} header. */
@SuppressWarnings("ArrayRecordComponent") // Never compared as a record.
public record HostResponse(int status, byte[] body, Duration retryAfter) {
    public HostResponse(int status, byte[] body) {
        this(status, body, Duration.ZERO);
    }

    /** 408, 502 and 504 come from a proxy. */
    public boolean isRetryable() {
        return isRetryable(status);
    }

    static boolean isRetryable(int status) {
        return status == 408 || status == 429 || status == 502 || status == 503 || status == 504;
    }

    /** Returns this response if its status is 2xx, and throws {@link HostApiException} otherwise. */
    public HostResponse requireSuccess() {
        if (status / 100 != 2) {
            throw new HostApiException(this);
        }
        return this;
    }

    public <T> T decodeBody(Class<T> type) {
        return HostJson.decode(requireSuccess().body(), type);
    }
}
