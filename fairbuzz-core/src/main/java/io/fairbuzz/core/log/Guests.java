package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.GuestStore;
import io.fairbuzz.core.archive.JoinCode;

/** Applies the records of join codes and guests to a playable room. */
final class Guests {
    private Guests() {}

    static boolean setCode(Archive archive, LogRecord.SetJoinCode record) {
        if (record.code() == null) {
            archive.getGuests().deleteCode(record.roomId());
            return true;
        }
        return archive.getGuests().putCode(record.roomId(), record.code());
    }

    /** Refuses the ID of a player whom the room knows, because its token would take that player's seat. An unfinished erasure may yet reserve its ID. */
    static boolean addGuest(Archive archive, LogRecord.AddGuest record) {
        String roomId = record.roomId();
        GuestStore guests = archive.getGuests();
        JoinCode code = guests.findCode(roomId);
        boolean added = code != null
                && code.code().equals(record.code())
                && !code.locked()
                && guests.readGuestCount(roomId) < code.maxGuestCount()
                && !archive.getRoster().hasRecordOf(roomId, record.guest().playerId())
                && archive.getPlayerErasures()
                                .findErasure(roomId, record.guest().playerId())
                        == null
                && guests.addGuest(roomId, record.guest());
        if (added) {
            archive.getRoster().addInvitation(roomId, record.guest().playerId());
        }
        return added;
    }
}
