package io.fairbuzz.core.log;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.RoomHeader;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.archive.RoomStore;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.RoomSettings;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The committed state of a room. Only {@link ShardState} changes it. */
public final class Room {
    final PlayerMap<Seat> seats = new PlayerMap<>();
    RoomHeader header;

    @Nullable
    Question openQuestion;

    private final String id;

    Room(String id, RoomHeader header) {
        this.id = id;
        this.header = header;
    }

    public String getId() {
        return id;
    }

    public RoomSettings getSettings() {
        return header.settings();
    }

    public RoomMetadata getMetadata() {
        return header.metadata();
    }

    public boolean isClosed() {
        return header.closed();
    }

    public boolean wasJudgedWhileOpen(int question) {
        return header.lastJudgedWhileOpen() == question;
    }

    public int getLastRuled() {
        return header.lastRuled();
    }

    /** Returns the number of the last opened question, or 0. */
    public int getLastQuestion() {
        return openQuestion == null ? header.lastRuled() : openQuestion.getNumber();
    }

    public @Nullable Question getOpenQuestion() {
        return openQuestion;
    }

    public @Nullable Question findOpenQuestion(int number) {
        return openQuestion != null && openQuestion.getNumber() == number ? openQuestion : null;
    }

    public Collection<Seat> getSeats() {
        return Collections.unmodifiableCollection(seats);
    }

    public @Nullable Seat findSeat(String playerId) {
        return seats.get(playerId);
    }

    /** Requires a retention period. Returns whether it has ended at {@code tick} of the retention clock. */
    public boolean isExpired(long tick) {
        return isIdle() && computeDueTick(header) <= tick;
    }

    /** The activity may have been at the end of its tick, so that tick does not count. */
    static long computeDueTick(RoomHeader header) {
        return header.activeTick()
                + 1
                + Math.ceilDiv(header.metadata().retentionSeconds(), LogRecord.AdvanceRetentionClock.TICK_SECONDS);
    }

    boolean isIdle() {
        return seats.isEmpty() && openQuestion == null;
    }

    static Room read(BinaryReader reader, int formatVersion, RoomStore rooms) {
        String id = reader.readString();
        if (formatVersion == 1) {
            // Format 1 repeats the stored header.
            RoomSettings.read(reader);
            reader.readInt();
        }
        Room room = new Room(id, requireNonNull(rooms.findHeader(id), id));
        reader.readList(Seat::read).forEach(seat -> room.seats.put(seat.playerId(), seat));
        room.openQuestion = reader.readOptional(Question::read);
        return room;
    }

    /** Returns the present state, which any thread may encode. */
    Encodable captureState() {
        List<Seat> capturedSeats = new ArrayList<>(seats);
        Question capturedQuestion = openQuestion == null ? null : openQuestion.copy();
        return writer -> writer.writeString(id).writeList(capturedSeats).writeOptional(capturedQuestion);
    }
}
