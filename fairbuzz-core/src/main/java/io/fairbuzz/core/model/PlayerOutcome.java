package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import org.jspecify.annotations.Nullable;

/**
 * The part of a ruling that is addressed to one player.
 *
 * @param rank 0 unless the status is {@code RANKED}
 * @param reactionMicros {@link Durations#UNKNOWN} if the status is {@code NO_ANSWER}
 */
public record PlayerOutcome(
        int rank, long reactionMicros, @Nullable RefusalReason refusal) implements Encodable {
    public static final PlayerOutcome NO_ANSWER = new PlayerOutcome(0, Durations.UNKNOWN, null);

    public PlayerStatus getStatus() {
        if (reactionMicros == Durations.UNKNOWN) {
            return PlayerStatus.NO_ANSWER;
        }
        if (refusal != null) {
            return PlayerStatus.REFUSED;
        }
        return rank > 0 ? PlayerStatus.RANKED : PlayerStatus.UNRANKED;
    }

    public static PlayerOutcome read(BinaryReader reader) {
        return new PlayerOutcome(reader.readInt(), reader.readLong(), reader.readOptionalEnum(RefusalReason.values()));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(rank).writeNumber(reactionMicros).writeEnum(refusal);
    }
}
