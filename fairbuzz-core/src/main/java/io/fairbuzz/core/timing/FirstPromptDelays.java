package io.fairbuzz.core.timing;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The logged lower bounds on the time from one question's proposal to its first prompts, valid on any clock. */
public final class FirstPromptDelays {
    private final Map<String, Long> delaysByPlayer = new HashMap<>();
    private long roomDelayMicros;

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

    long getRoomDelayMicros() {
        return roomDelayMicros;
    }

    @Nullable
    Long findPlayerDelayMicros(String playerId) {
        return delaysByPlayer.get(playerId);
    }
}
