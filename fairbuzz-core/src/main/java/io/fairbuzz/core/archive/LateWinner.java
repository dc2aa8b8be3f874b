package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.Durations;

/** An answer that arrived after the ruling, and would have won otherwise. */
public record LateWinner(String playerId, long reactionMicros) implements Encodable {
    /** Replaces the answer of an erased player who was disqualified, so that it can never beat a winner again. */
    public static final LateWinner ERASED_AND_DISQUALIFIED = new LateWinner("", Durations.UNKNOWN);

    /** The outcome still lists the result, so that an erasure releases no winner from review. */
    public LateWinner withoutPlayer() {
        return new LateWinner("", reactionMicros);
    }

    public boolean isErased() {
        return playerId.isEmpty();
    }

    public static LateWinner read(BinaryReader reader) {
        return new LateWinner(reader.readString(), reader.readLong());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(playerId).writeNumber(reactionMicros);
    }
}
