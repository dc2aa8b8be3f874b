package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/**
 * The two durations that decide whether a win is verified.
 *
 * @param maxGainMicros the most by which the winner can have understated their reaction time, or {@link Durations#UNKNOWN}
 * @param marginMicros to the next correct answer; negative for a successor past the collection limit
 */
public record WinMargin(long maxGainMicros, long marginMicros) implements Encodable {
    /** An answer that may follow another room's reveal has no bound, because its player may have been told the correct choice. */
    public static WinMargin of(JudgedAnswer winner, long nextReactionMicros) {
        long reactionMicros = winner.answer().reactionMicros();
        long roundTripMicros = winner.evidence().getRoomRoundTripMicros();
        boolean unknown =
                roundTripMicros == Durations.UNKNOWN || winner.evidence().isErased() || winner.mayFollowReveal();
        return new WinMargin(
                unknown ? Durations.UNKNOWN : Math.max(0, roundTripMicros - reactionMicros),
                nextReactionMicros - reactionMicros);
    }

    public static WinMargin read(BinaryReader reader) {
        return new WinMargin(reader.readLong(), reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(maxGainMicros).writeNumber(marginMicros);
    }
}
