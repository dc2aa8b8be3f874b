package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.RoomSettings;

/**
 * The stored part of a room.
 *
 * @param lastRuled the number of its last question with a ruling, or 0
 * @param activeTick the retention clock at its last activity; maintained only with a retention period
 * @param lastJudgedWhileOpen the number of the last question that got a judgement before its ruling, or 0
 * @param closedAfterRestore whether the room was open in a restored backup or at a loss of history, and is now closed
 * @param epoch the shard's {@link HistoryLossStore#readEpoch} at the creation
 * @param lastWithheld the number of its last ruled question that a bulk opening withheld, or 0
 */
public record RoomHeader(
        RoomSettings settings,
        int lastRuled,
        RoomMetadata metadata,
        boolean closed,
        long activeTick,
        int lastJudgedWhileOpen,
        boolean closedAfterRestore,
        long epoch,
        int lastWithheld)
        implements Encodable {
    public static RoomHeader create(RoomSettings settings, RoomMetadata metadata, long tick, long epoch) {
        return new RoomHeader(settings, 0, metadata, false, tick, 0, false, epoch, 0);
    }

    /** Returns whether the room was still open when a restore or a loss of history cut off its records. Requires that one did. */
    public boolean wasInterrupted() {
        return !closed || closedAfterRestore;
    }

    public RoomHeader withLastRuled(int question) {
        return new RoomHeader(
                settings,
                question,
                metadata,
                closed,
                activeTick,
                lastJudgedWhileOpen,
                closedAfterRestore,
                epoch,
                lastWithheld);
    }

    public RoomHeader withLastWithheld(int question) {
        return new RoomHeader(
                settings,
                lastRuled,
                metadata,
                closed,
                activeTick,
                lastJudgedWhileOpen,
                closedAfterRestore,
                epoch,
                question);
    }

    public RoomHeader withClosed(boolean afterRestore) {
        return new RoomHeader(
                settings,
                lastRuled,
                metadata,
                true,
                activeTick,
                lastJudgedWhileOpen,
                afterRestore,
                epoch,
                lastWithheld);
    }

    public RoomHeader withActiveTick(long tick) {
        return new RoomHeader(
                settings,
                lastRuled,
                metadata,
                closed,
                tick,
                lastJudgedWhileOpen,
                closedAfterRestore,
                epoch,
                lastWithheld);
    }

    public RoomHeader withLastJudgedWhileOpen(int question) {
        return new RoomHeader(
                settings, lastRuled, metadata, closed, activeTick, question, closedAfterRestore, epoch, lastWithheld);
    }

    /** Reads a whole stored value, which ends after {@code lastRuled} in format 1. */
    static RoomHeader read(BinaryReader reader) {
        RoomSettings settings = RoomSettings.read(reader);
        int lastRuled = reader.readInt();
        return reader.hasRemaining()
                ? new RoomHeader(
                        settings,
                        lastRuled,
                        RoomMetadata.read(reader),
                        reader.readBoolean(),
                        reader.readLong(),
                        reader.readInt(),
                        reader.hasRemaining() && reader.readBoolean(),
                        reader.hasRemaining() ? reader.readLong() : 0,
                        reader.hasRemaining() ? reader.readInt() : 0)
                : create(settings, RoomMetadata.NONE, 0, 0).withLastRuled(lastRuled);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(settings)
                .writeNumber(lastRuled)
                .writeValue(metadata)
                .writeBoolean(closed)
                .writeNumber(activeTick)
                .writeNumber(lastJudgedWhileOpen);
        if (closedAfterRestore || epoch > 0 || lastWithheld > 0) {
            writer.writeBoolean(closedAfterRestore);
        }
        if (epoch > 0 || lastWithheld > 0) {
            writer.writeNumber(epoch);
        }
        if (lastWithheld > 0) {
            writer.writeNumber(lastWithheld);
        }
    }
}
