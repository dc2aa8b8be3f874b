package io.fairbuzz.server.gateway;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Supplies the endpoints of a {@code welcome} or {@code move}. Called on every event loop: must be thread-safe and must not block. */
@FunctionalInterface
public interface EndpointProvider {
    /**
     * A room's WebSocket URLs, best first.
     *
     * @param ownUrl this node's, or null while it is not a member of the cluster
     */
    record Endpoints(List<String> urls, @Nullable String ownUrl) {
        List<String> listOtherUrls() {
            return urls.stream().filter(url -> !url.equals(ownUrl)).toList();
        }
    }

    Endpoints getEndpoints(String roomId);
}
