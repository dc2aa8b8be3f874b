package io.fairbuzz.core.primary;

import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Participant;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.timing.RemoteReading;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides which session of a player is the first to be sent one question's prompt. That session's timer starts at its
 * prompt, and any later session's at the opening. In doubt, the session that held the seat at the opening was the first.
 */
final class FirstPrompts {
    private final String roomId;
    private final Question decided;
    private final CommitPipeline pipeline;
    /** The players who are known to have been sent no prompt. */
    private final Set<String> unpromptedPlayers = new HashSet<>();
    /** The first session of each player who has left {@link #unpromptedPlayers}. */
    private final Map<String, Long> sessionHashesByPlayer = new HashMap<>();

    /** When each of those players was first sent the prompt, until a later session's timer starts at the opening. */
    private final Map<String, Long> promptTimesByPlayer = new HashMap<>();

    /** The age of each player's earliest display that a gateway has reported. */
    private final Map<String, RemoteReading> displayAgesByPlayer = new HashMap<>();

    FirstPrompts(String roomId, Question decided, CommitPipeline pipeline) {
        this.roomId = roomId;
        this.decided = decided;
        this.pipeline = pipeline;
    }

    /** Records that the opening found no welcomed connection of {@code player}. */
    void recordMissedPrompt(Player player) {
        if (player.removed) {
            return;
        }
        unpromptedPlayers.add(player.id);
        // A pending welcome sends the prompt without a further commit, so the log must not deny that prompt.
        if (player.getAttachments().isEmpty()) {
            proposePromptWithheld(player.id, true);
        }
    }

    /** Call before the join's commit is awaited, so that the log stops denying a prompt before one is sent. */
    void recordJoin(Player player) {
        if (proposePromptWithheld(player.id, false)) {
            unpromptedPlayers.add(player.id);
        }
    }

    /** Records a prompt after the opening. Returns whether another session of the player may have been sent one. */
    boolean recordPrompt(Player player, Participant participant, long now) {
        if (unpromptedPlayers.remove(player.id)) {
            sessionHashesByPlayer.put(player.id, player.sessionHash);
            promptTimesByPlayer.put(player.id, now);
        }
        boolean timedFromOpening = followsPromptedSession(player, participant);
        if (timedFromOpening) {
            promptTimesByPlayer.remove(player.id);
        }
        return timedFromOpening;
    }

    /** Returns a time after the opening that precedes every timer of {@code player}, or {@link RemoteReading#NONE}. */
    long getFirstPromptTime(Player player) {
        return promptTimesByPlayer.getOrDefault(player.id, RemoteReading.NONE);
    }

    void recordDisplay(Player player, long ageMicros, long now) {
        long minAgeMicros = ageMicros - ageMicros / RemoteReading.DRIFT_DIVISOR;
        if (minAgeMicros >= getMinElapsedMicros(player, now)) {
            displayAgesByPlayer.put(player.id, new RemoteReading(minAgeMicros, now));
        }
    }

    /** Returns a lower bound on the time since any page of {@code player} displayed the prompt, or 0. */
    long getMinElapsedMicros(Player player, long now) {
        RemoteReading age = displayAgesByPlayer.get(player.id);
        return age == null ? 0 : Math.max(0, age.getMinReading(now));
    }

    boolean followsPromptedSession(Player player, Participant participant) {
        return !unpromptedPlayers.contains(player.id)
                && sessionHashesByPlayer.getOrDefault(player.id, participant.sessionHash()) != player.sessionHash;
    }

    private boolean proposePromptWithheld(String playerId, boolean withheld) {
        boolean changed = decided.setPromptWithheld(playerId, withheld);
        if (changed) {
            pipeline.proposeRecord(new LogRecord.MarkPromptWithheld(roomId, decided.getNumber(), playerId, withheld));
        }
        return changed;
    }
}
