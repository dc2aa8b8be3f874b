package io.fairbuzz.server.gateway;

import io.fairbuzz.core.gateway.SharedPrompt;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.protocol.player.JsonBuffer;
import io.fairbuzz.protocol.player.ServerMessage.TopEntry;
import io.fairbuzz.protocol.player.ServerMessageCodec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes the shared part of a prompt or ruling once. One entry suffices, because a room's players are served consecutively. */
final class FramePrefixCache {
    private final JsonBuffer buffer = new JsonBuffer();
    private @Nullable Object source;
    private byte[] prefix = new byte[0];

    byte[] getPromptPrefix(SharedPrompt prompt) {
        if (source != prompt) {
            ServerMessageCodec.appendPromptPrefix(
                    prompt.question(),
                    prompt.promptJson().getBytes(StandardCharsets.UTF_8),
                    (int) Durations.toMillis(prompt.answerWindowMicros()),
                    buffer.clear());
            source = prompt;
            prefix = buffer.toByteArray();
        }
        return prefix;
    }

    byte[] getRulingPrefix(SharedRuling ruling) {
        if (source != ruling) {
            List<TopEntry> top = new ArrayList<>(ruling.top().size());
            for (RankingEntry entry : ruling.top()) {
                top.add(new TopEntry(entry.rank(), entry.playerId(), entry.reactionMicros()));
            }
            RulingSummary summary = ruling.summary();
            ServerMessageCodec.appendRulingPrefix(
                    summary.question(), summary.digest(), summary.winner(), summary.rankedCount(), top, buffer.clear());
            source = ruling;
            prefix = buffer.toByteArray();
        }
        return prefix;
    }
}
