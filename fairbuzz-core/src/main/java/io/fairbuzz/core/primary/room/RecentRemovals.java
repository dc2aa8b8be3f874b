package io.fairbuzz.core.primary.room;

import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.stream.SessionIdentity;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * This primary's removals and bans, which it also applies to the connections that a gateway replays after them. Unlike the stored
 * evictions, they include uncommitted ones and those before protocol version 4.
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

    private record Removal(DisconnectReason reason, Set<JoinKey> laterJoins) {}

    private final LinkedHashMap<Member, Removal> removals = new LinkedHashMap<>();
    private int entryCount;

    public void recordRemoval(String roomId, String playerId, DisconnectReason reason) {
        Member member = new Member(roomId, playerId);
        deleteRemoval(member);
        removals.put(member, new Removal(reason, new HashSet<>()));
        countEntry();
    }

    /** Call for each admitted join. */
    public void recordJoin(long gatewayId, GatewayMessage.Join join) {
        Removal removal = removals.get(new Member(join.identity()));
        if (removal != null && removal.laterJoins().add(JoinKey.of(gatewayId, join))) {
            countEntry();
        }
    }

    /** Returns the reason of a removal that followed the welcome of {@code join}, or null. */
    public @Nullable DisconnectReason findMissedRemoval(long gatewayId, GatewayMessage.Join join) {
        Removal removal = join.welcomed() ? removals.get(new Member(join.identity())) : null;
        return removal == null || removal.laterJoins().contains(JoinKey.of(gatewayId, join)) ? null : removal.reason();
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
