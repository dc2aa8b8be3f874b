package io.fairbuzz.core.primary.room;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The inputs of one room that wait for the age of its open question. Each player's inputs keep their order. */
final class HeldInputs {
    private final Set<String> playerIds = new HashSet<>();
    private final List<Runnable> handlers = new ArrayList<>();

    /** Holds {@code handler} if it {@code needsAge} or follows a held input of {@code playerId}, and returns whether it did. */
    boolean holdInput(String playerId, boolean needsAge, Runnable handler) {
        if (!needsAge && !playerIds.contains(playerId)) {
            return false;
        }
        playerIds.add(playerId);
        handlers.add(handler);
        return true;
    }

    boolean isEmpty() {
        return handlers.isEmpty();
    }

    void runHandlers() {
        handlers.forEach(Runnable::run);
    }
}
