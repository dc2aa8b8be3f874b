package io.fairbuzz.core.primary.room;

import io.fairbuzz.core.primary.roster.Attachment;
import io.fairbuzz.core.primary.roster.Player;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The connections that were sent one question's prompt, closed ones included. A player may have read it on any of them.
 * An open connection carries its own mark, so that the usual player, who has one, costs no lookup.
 */
final class PromptedConnections {
    private final int question;
    /** The connections that have closed since their player's last prompt. */
    private final Map<String, List<Attachment>> closedByPlayer = new HashMap<>();
    /** Replaces those that closed earlier, so that repeated joins take no memory. */
    private final Map<String, Long> closedRoundTripsByPlayer = new HashMap<>();

    PromptedConnections(int question) {
        this.question = question;
    }

    void recordPrompt(Player player, Attachment attachment) {
        List<Attachment> closed = closedByPlayer.isEmpty() ? null : closedByPlayer.remove(player.id);
        if (closed != null) {
            closed.forEach(earlier -> closedRoundTripsByPlayer.merge(player.id, earlier.roundTripMicros, Math::min));
        }
        player.promptCount = player.promptedQuestion == question ? player.promptCount + 1 : 1;
        player.promptedQuestion = question;
        attachment.promptedQuestion = question;
    }

    void recordClose(Player player, Attachment attachment) {
        if (attachment.promptedQuestion == question) {
            closedByPlayer.computeIfAbsent(player.id, _ -> new ArrayList<>(1)).add(attachment);
        }
    }

    /** Returns the shortest round trip of the player's connections other than {@code answering}, or {@link Long#MAX_VALUE}. */
    long findOtherRoundTripMicros(Player player, Attachment answering) {
        long micros = closedRoundTripsByPlayer.getOrDefault(player.id, Long.MAX_VALUE);
        List<Attachment> closed = closedByPlayer.get(player.id);
        if (closed != null) {
            micros = Math.min(micros, findMinRoundTripMicros(closed, answering));
        }
        boolean isOnlyOpenPrompt = player.promptCount == 1 && answering.promptedQuestion == question;
        return isOnlyOpenPrompt ? micros : Math.min(micros, findMinRoundTripMicros(player.getAttachments(), answering));
    }

    private long findMinRoundTripMicros(List<Attachment> attachments, Attachment excluded) {
        long micros = Long.MAX_VALUE;
        for (Attachment attachment : attachments) {
            if (attachment != excluded && attachment.promptedQuestion == question) {
                micros = Math.min(micros, attachment.roundTripMicros);
            }
        }
        return micros;
    }
}
