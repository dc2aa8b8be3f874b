package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/**
 * When and why a question closed.
 *
 * @param durationMicros from the opening to the decision to close, or {@link Durations#UNKNOWN}
 * @param deadlineMicros the collection limit plus the largest allowance in the room, counted from each player's prompt
 * @param silentCount eligible players with neither an answer nor a pass
 * @param failover whether the shard was disturbed while the question was open
 * @param collectionLimitMicros in buzzer mode, the reaction time up to which every player could answer. It is
 *     {@link Durations#UNKNOWN} in other questions and before protocol version 3; no answer past the cutoff can then win
 */
public record CloseEvidence(
        Reason reason,
        long durationMicros,
        long deadlineMicros,
        int silentCount,
        boolean failover,
        long collectionLimitMicros)
        implements Encodable {
    /** The lowercase name is public; the ordinal is stored. */
    public enum Reason {
        /** Every eligible player answered or passed. */
        ALL_RESPONDED,
        /** The deadline of the last silent player passed. */
        DEADLINE,
        /** Every silent player had left or was away. */
        PLAYERS_AWAY,
        /** The wall-time limit ended the wait for a player who may still have had an eligible answer. From protocol version 4, nobody is ranked. */
        TIME_LIMIT,
        /** The host voided the open question. Nobody is ranked. */
        VOIDED
    }

    /** Creates evidence without a collection limit. */
    public CloseEvidence(Reason reason, long durationMicros, long deadlineMicros, int silentCount, boolean failover) {
        this(reason, durationMicros, deadlineMicros, silentCount, failover, Durations.UNKNOWN);
    }

    public boolean hasCollectionLimit() {
        return collectionLimitMicros != Durations.UNKNOWN;
    }

    public static CloseEvidence read(BinaryReader reader) {
        long collectionLimitMicros = reader.skipExtensionMarker() ? reader.readLong() : Durations.UNKNOWN;
        return new CloseEvidence(
                reader.readEnum(Reason.values()),
                reader.readLong(),
                reader.readLong(),
                reader.readInt(),
                reader.readBoolean(),
                collectionLimitMicros);
    }

    @Override
    public void write(BinaryWriter writer) {
        if (hasCollectionLimit()) {
            writer.writeExtensionMarker().writeNumber(collectionLimitMicros);
        }
        writer.writeEnum(reason)
                .writeNumber(durationMicros)
                .writeNumber(deadlineMicros)
                .writeNumber(silentCount)
                .writeBoolean(failover);
    }
}
