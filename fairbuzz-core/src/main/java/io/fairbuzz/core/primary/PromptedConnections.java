package io.fairbuzz.core.primary;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The connections that were sent one question's prompt, closed ones included. A player may have read it on any of them. */
final class PromptedConnections {
    private final Map<String, List<Attachment>> attachmentsByPlayer = new HashMap<>();

    /** Replaces the closed connections, so that repeated joins take no memory. */
    private final Map<String, Long> closedRoundTripsByPlayer = new HashMap<>();

    void recordPrompt(String playerId, Attachment attachment) {
        List<Attachment> attachments = attachmentsByPlayer.computeIfAbsent(playerId, _ -> new ArrayList<>(1));
        for (int index = attachments.size() - 1; index >= 0; index--) {
            if (attachments.get(index).detached) {
                closedRoundTripsByPlayer.merge(playerId, attachments.remove(index).roundTripMicros, Math::min);
            }
        }
        attachments.add(attachment);
    }

    /** Returns the shortest round trip of the player's connections other than {@code answering}, or {@link Long#MAX_VALUE}. */
    long findOtherRoundTripMicros(String playerId, Attachment answering) {
        long micros = closedRoundTripsByPlayer.getOrDefault(playerId, Long.MAX_VALUE);
        for (Attachment attachment : attachmentsByPlayer.getOrDefault(playerId, List.of())) {
            micros = attachment == answering ? micros : Math.min(micros, attachment.roundTripMicros);
        }
        return micros;
    }
}
