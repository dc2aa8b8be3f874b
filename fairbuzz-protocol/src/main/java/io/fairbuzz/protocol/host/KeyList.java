package io.fairbuzz.protocol.host;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The API keys in the answering node's key file, without their secrets. */
public record KeyList(List<Key> keys) {
    /**
     * One API key.
     *
     * @param namespace null if the key reaches every room
     */
    public record Key(
            String keyId, List<String> scopes, @Nullable String namespace, boolean revoked) {}
}
