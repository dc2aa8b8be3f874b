package io.fairbuzz.core.timing;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Lower bounds on the time of one question's first prompts. The logged delays count from its proposal, and are valid on any clock. */
public final class FirstPromptDelays {
    private final Map<String, Long> delaysByPlayer = new HashMap<>();
    private long roomDelayMicros;
    /** Null unless this replica has seen every logged rejoin. */
    private @Nullable Set<String> rejoinedPlayers;
    /** Precedes every prompt, on this replica's clock. */
    private long firstPromptTime = RemoteReading.NONE;

    /** A null {@code playerId} stands for every player. */
    public void recordDelay(@Nullable String playerId, long delayMicros) {
        long minMicros = delayMicros - delayMicros / RemoteReading.DRIFT_DIVISOR;
        if (playerId == null) {
            roomDelayMicros = minMicros;
        } else {
            delaysByPlayer.put(playerId, minMicros);
        }
    }

    /** Call when the player has a new session, whose timer may start at the opening. */
    public void removePlayer(String playerId) {
        delaysByPlayer.remove(playerId);
    }

    /** Call at the opening, if primaries log the rejoins. */
    public void startRejoinTracking() {
        rejoinedPlayers = new HashSet<>();
    }

    public void recordRejoin(String playerId) {
        if (rejoinedPlayers != null) {
            rejoinedPlayers.add(playerId);
        }
    }

    /** Returns whether the player cannot have got the prompt sooner by joining again. */
    public boolean excludesRejoin(String playerId) {
        return rejoinedPlayers != null && !rejoinedPlayers.contains(playerId);
    }

    public void recordFirstPromptTime(long time) {
        firstPromptTime = Math.max(firstPromptTime, time);
    }

    /** Returns a time from {@code proposedEarliest} within which nobody was prompted. */
    long getRoomDelayMicros(@Nullable Long proposedEarliest) {
        return proposedEarliest == null || firstPromptTime == RemoteReading.NONE
                ? roomDelayMicros
                : Math.max(roomDelayMicros, firstPromptTime - proposedEarliest);
    }

    @Nullable
    Long findPlayerDelayMicros(String playerId) {
        return delaysByPlayer.get(playerId);
    }
}
