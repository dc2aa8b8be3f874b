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
 */
public record RoomHeader(
        RoomSettings settings,
        int lastRuled,
        RoomMetadata metadata,
        boolean closed,
        long activeTick,
        int lastJudgedWhileOpen)
        implements Encodable {
    public RoomHeader withLastRuled(int question) {
        return new RoomHeader(settings, question, metadata, closed, activeTick, lastJudgedWhileOpen);
    }

    public RoomHeader withClosed() {
        return new RoomHeader(settings, lastRuled, metadata, true, activeTick, lastJudgedWhileOpen);
    }

    public RoomHeader withActiveTick(long tick) {
        return new RoomHeader(settings, lastRuled, metadata, closed, tick, lastJudgedWhileOpen);
    }

    public RoomHeader withLastJudgedWhileOpen(int question) {
        return new RoomHeader(settings, lastRuled, metadata, closed, activeTick, question);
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
                        reader.readInt())
                : new RoomHeader(settings, lastRuled, RoomMetadata.NONE, false, 0, 0);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(settings)
                .writeNumber(lastRuled)
                .writeValue(metadata)
                .writeBoolean(closed)
                .writeNumber(activeTick)
                .writeNumber(lastJudgedWhileOpen);
    }
}
