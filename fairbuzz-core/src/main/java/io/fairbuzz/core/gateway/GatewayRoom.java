package io.fairbuzz.core.gateway;

import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One room's connections on one gateway. */
final class GatewayRoom {
    final Set<PlayerSession> sessions = new LinkedHashSet<>();
    /** The last question, which may be closed. */
    @Nullable
    GatewayQuestion question;

    /** The prompt of {@link #question}, only during the batch that brings it. No budget covers a gateway's prompts. */
    @Nullable
    SharedPrompt prompt;

    void lowerCutoff(int number, long cutoffMicros, long holdMicros) {
        GatewayQuestion current = question;
        if (current != null && current.getNumber() == number && cutoffMicros < current.cutoffMicros) {
            current.cutoffMicros = cutoffMicros;
            current.cutoffHoldMicros = holdMicros;
            sessions.forEach(session -> session.deliverCutoff(current));
        }
    }
}
