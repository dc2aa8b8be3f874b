package io.fairbuzz.loadtest.link;

import io.fairbuzz.protocol.player.PlayerProtocol;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the WebSocket URLs that a cluster announces. */
public final class Endpoints {
    private Endpoints() {}

    /** Returns the node that {@code endpoint} names. Only a URL that several nodes share names one. */
    public static @Nullable String findNodeId(URI endpoint) {
        List<String> nodeIds = new QueryStringDecoder(endpoint).parameters().get(PlayerProtocol.NODE_PARAMETER);
        return nodeIds == null ? null : nodeIds.getFirst();
    }
}
