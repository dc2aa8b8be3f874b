package io.fairbuzz.core.primary.room;

import io.fairbuzz.core.log.Seat;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.stream.SessionIdentity;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This primary's removals and bans, which it also applies to the connections that a gateway replays after them, and to the
 * reconnects of the removed session. Unlike the stored evictions, they include uncommitted ones and those before protocol version 4.
 */
public final class RecentRemovals {
    /** Counts removals and their later joins. Beyond it, the oldest removals are forgotten. */
    private static final int MAX_ENTRY_COUNT = 4_096;

    private record Member(String roomId, String playerId) {
        Member(SessionIdentity identity) {
            this(identity.roomId(), identity.playerId());
        }
    }

    /** Identifies a player's session, or a spectator's connection, which has no session. */
    private record JoinKey(long sessionHash, long gatewayId, int handle) {
        static JoinKey of(long gatewayId, GatewayMessage.Join join) {
            return join.identity().spectator()
                    ? new JoinKey(0, gatewayId, join.handle())
                    : new JoinKey(join.identity().sessionHash(), 0, 0);
        }
    }

    /** {@code seat} is null if the member had none. */
    private record Removal(
            DisconnectReason reason, @Nullable Seat seat, Set<JoinKey> laterJoins) {}

    private final LinkedHashMap<Member, Removal> removals = new LinkedHashMap<>();
    private int entryCount;

    /** {@code seat} is the committed one, if any. */
    void recordRemoval(String roomId, String playerId, @Nullable Seat seat, DisconnectReason reason) {
        Member member = new Member(roomId, playerId);
        Removal previous = removals.get(member);
        // The retry of a removal finds no seat.
        Seat removedSeat = seat == null && previous != null ? previous.seat() : seat;
        deleteRemoval(member);
        removals.put(member, new Removal(reason, removedSeat, new HashSet<>()));
        countEntry();
    }

    /** Call for each admitted join. */
    public void recordJoin(long gatewayId, GatewayMessage.Join join) {
        Removal removal = removals.get(new Member(join.identity()));
        if (removal != null && removal.laterJoins().add(JoinKey.of(gatewayId, join))) {
            countEntry();
        }
    }

    /** Returns the reason of a removal that followed the welcome of {@code join} or of its session, or null. */
    public @Nullable DisconnectReason findMissedRemoval(long gatewayId, GatewayMessage.Join join) {
        Removal removal = removals.get(new Member(join.identity()));
        if (removal == null || removal.laterJoins().contains(JoinKey.of(gatewayId, join))) {
            return null;
        }
        Seat seat = join.identity().spectator() ? null : removal.seat();
        boolean isRemovedSession =
                seat != null && seat.sessionHash() == join.identity().sessionHash();
        return join.welcomed() || isRemovedSession ? removal.reason() : null;
    }

    private void countEntry() {
        if (++entryCount > MAX_ENTRY_COUNT) {
            deleteRemoval(removals.firstEntry().getKey());
        }
    }

    private void deleteRemoval(Member member) {
        Removal removal = removals.remove(member);
        if (removal != null) {
            entryCount -= 1 + removal.laterJoins().size();
        }
    }
}
