package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The sessions whose seats were released. Their clients may be offline, and then miss the close code of a removal, so a removal
 * revokes them. Only protocol version 6 stores any.
 */
public final class SessionStore {
    private static final int MAX_RELEASED_SESSION_COUNT = 16;

    private final KeyValueStore store;

    SessionStore(KeyValueStore store) {
        this.store = store;
    }

    /** {@code sessionHashes} is newest first. */
    public void addReleasedSessions(String roomId, String playerId, List<Long> sessionHashes) {
        List<Long> retained = Stream.concat(sessionHashes.stream(), listReleasedSessions(roomId, playerId).stream())
                .distinct()
                .limit(MAX_RELEASED_SESSION_COUNT)
                .toList();
        BinaryWriter writer = new BinaryWriter().writeNumber(retained.size());
        retained.forEach(writer::writeNumber);
        store.put(ArchiveKeys.createReleasedSessionsKey(roomId, playerId), writer.toByteArray());
    }

    /** Returns the hashes of the player's latest released sessions that are not revoked, newest first. */
    public List<Long> listReleasedSessions(String roomId, String playerId) {
        return Objects.requireNonNullElse(
                store.findValue(
                        ArchiveKeys.createReleasedSessionsKey(roomId, playerId),
                        reader -> reader.readList(BinaryReader::readLong)),
                List.of());
    }

    public boolean isRevoked(String roomId, String playerId, long sessionHash) {
        return store.get(ArchiveKeys.createRevokedSessionKey(roomId, playerId, sessionHash)) != null;
    }

    /** Revokes the player's released sessions, and deletes the only key here that holds {@code playerId}. */
    void revokeSessions(String roomId, String playerId) {
        List<Long> sessionHashes = listReleasedSessions(roomId, playerId);
        for (long sessionHash : sessionHashes) {
            store.put(ArchiveKeys.createRevokedSessionKey(roomId, playerId, sessionHash), new byte[0]);
        }
        if (!sessionHashes.isEmpty()) {
            store.delete(ArchiveKeys.createReleasedSessionsKey(roomId, playerId));
        }
    }
}
