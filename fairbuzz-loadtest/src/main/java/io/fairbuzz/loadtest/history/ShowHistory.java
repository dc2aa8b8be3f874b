package io.fairbuzz.loadtest.history;

import java.util.ArrayList;
import java.util.List;

/** What the host of a show sent and read. The rooms have no other questions, so their question numbers are the show's. */
public final class ShowHistory {
    public String showId = "";

    /** Whether the show is a huge game. */
    public boolean hidesRooms;

    /** The primary of the show's root at the start of the run. */
    public String primary = "";

    public List<ShowQuestionRecord> questions = new ArrayList<>();

    /** Returns the history of one room that has the show's ID, its questions and the players of {@code rooms}. */
    public RoomHistory joinRooms(List<RoomHistory> rooms) {
        RoomHistory joined = new RoomHistory();
        joined.roomId = showId;
        joined.primary = primary;
        questions.forEach(question -> joined.questions.add(question.common));
        for (RoomHistory room : rooms) {
            joined.maxLinkDelayUs = room.maxLinkDelayUs;
            joined.merged |= room.merged;
            joined.gateways.addAll(room.gateways);
            joined.players.addAll(room.players);
        }
        return joined;
    }
}
