package io.fairbuzz.core.host;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.GuestStore;
import io.fairbuzz.core.archive.JoinCode;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;

/** Answers the requests about join codes from committed state. For the shard's thread. */
record JoinQueries(ShardState state) {
    private static final HostReply NOT_FOUND = new HostReply.Failure(HostReply.Reason.JOIN_CODE_NOT_FOUND);

    /** Requires that the room exists. */
    HostReply readCode(String roomId) {
        GuestStore guests = state.getArchive().getGuests();
        JoinCode code = guests.findCode(roomId);
        return code == null ? NOT_FOUND : new HostReply.JoinCodeState(code, guests.readGuestCount(roomId));
    }

    /** The lock and the limit apply only to a device that has not joined. */
    HostReply findAdmission(String codeText, String deviceHash) {
        GuestStore guests = state.getArchive().getGuests();
        String roomId = guests.findRoomId(codeText);
        if (roomId == null) {
            return NOT_FOUND;
        }
        Room room = requireNonNull(state.findRoom(roomId));
        JoinCode code = requireNonNull(guests.findCode(roomId));
        String playerId = guests.findPlayerId(roomId, deviceHash);
        int guestCount = guests.readGuestCount(roomId);
        if (!state.isPlayable(room)) {
            return new HostReply.Failure(HostReply.Reason.ROOM_CLOSED);
        }
        if (playerId != null && state.getArchive().getRoster().isBanned(roomId, playerId)) {
            return new HostReply.Failure(HostReply.Reason.PLAYER_BANNED);
        }
        if (playerId == null && (code.locked() || guestCount >= code.maxGuestCount())) {
            return new HostReply.Failure(code.locked() ? HostReply.Reason.ROOM_LOCKED : HostReply.Reason.ROOM_FULL);
        }
        return new HostReply.Admission(roomId, room.getMetadata().name(), code.nameSuffix(), guestCount, playerId);
    }
}
