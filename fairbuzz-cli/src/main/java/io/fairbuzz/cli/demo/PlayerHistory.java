package io.fairbuzz.cli.demo;

import io.fairbuzz.protocol.player.ServerMessage;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** What one simulated player sent and read for one question. The client thread appends, and any thread reads. */
public final class PlayerHistory {
    final PlayerProfile profile;
    final AnswerPlan plan;

    /** When each copy of the answer left the simulated link and was written to a node. */
    final List<Long> arrivalMicros = new CopyOnWriteArrayList<>();

    /** Every receipt and refusal, copies included. */
    final List<ServerMessage> replies = new CopyOnWriteArrayList<>();

    /** Every ruling frame, copies included. */
    final List<ServerMessage.Ruling> rulings = new CopyOnWriteArrayList<>();

    PlayerHistory(PlayerProfile profile, AnswerPlan plan) {
        this.profile = profile;
        this.plan = plan;
    }

    public boolean hasReply() {
        return !replies.isEmpty();
    }

    public boolean hasRuling() {
        return !rulings.isEmpty();
    }

    @Override
    public String toString() {
        return profile.playerId() + " sent " + arrivalMicros.size() + " answers and read " + replies + " and "
                + rulings;
    }
}
