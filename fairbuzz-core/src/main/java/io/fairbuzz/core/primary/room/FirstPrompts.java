package io.fairbuzz.core.primary.room;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Participant;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.log.Seat;
import io.fairbuzz.core.model.EarlierSessions;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.roster.Player;
import io.fairbuzz.core.timing.QuestionAge;
import io.fairbuzz.core.timing.RemoteReading;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides which session of a player is the first to be sent one question's prompt. That session's timer starts at its
 * prompt, and any later session's at the opening. In doubt, the session that held the seat at the opening was the first.
 */
final class FirstPrompts {
    /** A prompt that follows the proposal sooner is not logged, because its delay is within the tolerance of a flag. */
    private static final long MIN_LOGGED_DELAY_MICROS = 25_000;

    private final String roomId;
    private final Question decided;
    private final CommitPipeline pipeline;

    /** Follows the clock readings that were logged for the opening. */
    private final long proposedLatest;
    /** The players who are known to have been sent no prompt. */
    private final Set<String> unpromptedPlayers = new HashSet<>();
    /** The first session of each player who has left {@link #unpromptedPlayers}. */
    private final Map<String, Long> sessionHashesByPlayer = new HashMap<>();

    /** When each of those players was first sent the prompt, until a later session's timer starts at the opening. */
    private final Map<String, Long> promptTimesByPlayer = new HashMap<>();

    /** The age of each player's earliest display that a gateway has reported. */
    private final Map<String, RemoteReading> displayAgesByPlayer = new HashMap<>();

    FirstPrompts(String roomId, Question decided, QuestionAge age, CommitPipeline pipeline) {
        this.roomId = roomId;
        this.decided = decided;
        this.pipeline = pipeline;
        this.proposedLatest = age.inherited() ? age.openedLatest() : requireNonNull(age.openedEarliest());
    }

    void recordFanOut(long now) {
        proposeFirstPrompt(null, now);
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
    void recordJoin(Player player, long now) {
        if (proposePromptWithheld(player.id, false)) {
            unpromptedPlayers.add(player.id);
            // A later primary may start the timer of any other session at the opening.
            if (player.sessionHash
                    == requireNonNull(decided.findParticipant(player.id)).sessionHash()) {
                proposeFirstPrompt(player.id, now);
            }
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

    /** {@code seat} is the committed seat of {@code player}. */
    EarlierSessions describeEarlierSessions(
            Player player, Participant participant, @Nullable Seat seat, QuestionAge age, long now) {
        if (!followsPromptedSession(player, participant)) {
            return EarlierSessions.UNKNOWN;
        }
        List<Long> replaced =
                seat != null && seat.sessionHash() == player.sessionHash ? seat.replacedSessions() : List.of();
        // The seat lacks the first session after a leave or many reloads, which leaves the list empty.
        int sessionCount = replaced.lastIndexOf(getFirstSessionHash(player, participant)) + 1;
        return new EarlierSessions(
                getMinElapsedMicros(player, now),
                Math.max(0, age.getMaxMicros(now)),
                replaced.subList(0, sessionCount));
    }

    /** Returns a lower bound on the time since any page of {@code player} displayed the prompt, or 0. */
    private long getMinElapsedMicros(Player player, long now) {
        RemoteReading age = displayAgesByPlayer.get(player.id);
        return age == null ? 0 : Math.max(0, age.getMinReading(now));
    }

    boolean followsPromptedSession(Player player, Participant participant) {
        return !unpromptedPlayers.contains(player.id) && getFirstSessionHash(player, participant) != player.sessionHash;
    }

    private long getFirstSessionHash(Player player, Participant participant) {
        return sessionHashesByPlayer.getOrDefault(player.id, participant.sessionHash());
    }

    private void proposeFirstPrompt(@Nullable String playerId, long now) {
        var mark = new LogRecord.MarkFirstPrompt(roomId, decided.getNumber(), playerId, now - proposedLatest);
        if (mark.delayMicros() >= MIN_LOGGED_DELAY_MICROS) {
            pipeline.proposeRecord(mark);
            // Without this record, a successor counts the delay as unexplained.
            pipeline.requestPacedCommit();
        }
    }

    private boolean proposePromptWithheld(String playerId, boolean withheld) {
        boolean changed = decided.setPromptWithheld(playerId, withheld);
        if (changed) {
            pipeline.proposeRecord(new LogRecord.MarkPromptWithheld(roomId, decided.getNumber(), playerId, withheld));
        }
        return changed;
    }
}
