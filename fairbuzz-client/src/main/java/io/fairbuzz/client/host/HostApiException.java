package io.fairbuzz.client.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.Problem;

/** An error response that was not retryable, or that lasted until the retry timeout. */
public final class HostApiException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient HostResponse response;

    HostApiException(HostResponse response) {
        super("HTTP " + response.status() + ": " + new String(response.body(), UTF_8));
        this.response = response;
    }

    public int getStatus() {
        return response.status();
    }

    /** Decodes the body. Throws {@link java.io.UncheckedIOException} if a proxy sent another format. */
    public Problem getProblem() {
        return HostJson.decode(response.body(), Problem.class);
    }
}
