package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/**
 * Makes a question part of a show. The show's root and each of its rooms store it with the question's body.
 *
 * @param question the show's number of the question; a room gives it the room's next number
 * @param onRelease whether the ruling awaits the host's release
 * @param openAtEpochMillis the scheduled wall-clock time, or 0
 * @param qualifyingQuestion the earlier question whose survivors are admitted besides the allowed players, or 0
 * @param openingDelayMicros in a room, the longest possible time from the show's first prompt to the proposal of this opening,
 *     or {@link Durations#UNKNOWN}
 */
public record ShowLink(
        String showId,
        int question,
        boolean onRelease,
        long openAtEpochMillis,
        int qualifyingQuestion,
        long openingDelayMicros)
        implements Encodable {
    /** Creates the link of a host's request. */
    public ShowLink(String showId, int question, boolean onRelease, long openAtEpochMillis, int qualifyingQuestion) {
        this(showId, question, onRelease, openAtEpochMillis, qualifyingQuestion, 0);
    }

    public ShowLink withOpeningDelay(long delayMicros) {
        return new ShowLink(showId, question, onRelease, openAtEpochMillis, qualifyingQuestion, delayMicros);
    }

    public static ShowLink read(BinaryReader reader) {
        return new ShowLink(
                reader.readString(),
                reader.readInt(),
                reader.readBoolean(),
                reader.readLong(),
                reader.readInt(),
                reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(showId)
                .writeNumber(question)
                .writeBoolean(onRelease)
                .writeNumber(openAtEpochMillis)
                .writeNumber(qualifyingQuestion)
                .writeNumber(openingDelayMicros);
    }
}
