package io.fairbuzz.core.primary.room;

import io.fairbuzz.core.log.PlayerMap;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.Seat;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Passes each seat that a new primary inherits to its roster once: in steps, or earlier if its player is needed. Only
 * the roster changes a seat, so one that has not been passed is still as it was inherited.
 */
final class SeatRecovery {
    private final Room committed;
    private final Consumer<Seat> addSeat;
    private final List<Seat> seats;
    private final PlayerMap<Boolean> visitedPlayers = new PlayerMap<>();
    private int nextIndex;

    SeatRecovery(Room committed, Consumer<Seat> addSeat) {
        this.committed = committed;
        this.addSeat = addSeat;
        this.seats = new ArrayList<>(committed.getSeats());
    }

    /** Call before the roster is asked for {@code playerId}. */
    void recoverSeat(String playerId) {
        Seat seat = markVisited(playerId) ? committed.findSeat(playerId) : null;
        if (seat != null) {
            addSeat.accept(seat);
        }
    }

    /** Visits up to {@code maxSeatCount} further seats, and returns whether none remains. */
    boolean runStep(int maxSeatCount) {
        for (int count = 0; count < maxSeatCount && nextIndex < seats.size(); count++) {
            Seat seat = seats.get(nextIndex++);
            if (markVisited(seat.playerId())) {
                addSeat.accept(seat);
            }
        }
        return nextIndex == seats.size();
    }

    /** Returns whether this is the first visit. */
    private boolean markVisited(String playerId) {
        int previousCount = visitedPlayers.size();
        visitedPlayers.put(playerId, true);
        return visitedPlayers.size() > previousCount;
    }
}
