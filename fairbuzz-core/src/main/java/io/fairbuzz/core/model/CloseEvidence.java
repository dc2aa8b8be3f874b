package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.NodeProtocol;
import java.util.List;

/**
 * When and why a question closed.
 *
 * @param durationMicros from the opening to the decision to close, or {@link Durations#UNKNOWN}
 * @param deadlineMicros the collection limit plus the largest allowance in the room, counted from each player's prompt
 * @param silentCount eligible players with neither an answer nor a pass
 * @param disturbanceMask the shard's {@link Disturbance}s while the question was open; 0 or 1 before protocol version 6
 * @param collectionLimitMicros in buzzer mode, the reaction time up to which every player could answer. It is
 *     {@link Durations#UNKNOWN} in other questions and before protocol version 3; no answer past the cutoff can then win
 * @param missingCount the silent players whom the ruling stopped awaiting; {@link #UNKNOWN_COUNT} before protocol version 5
 * @param sinceVersion6 whether the ruling has the effects of protocol version 6; requires a {@code missingCount}
 */
public record CloseEvidence(
        Reason reason,
        long durationMicros,
        long deadlineMicros,
        int silentCount,
        int disturbanceMask,
        long collectionLimitMicros,
        int missingCount,
        boolean sinceVersion6)
        implements Encodable {
    public static final int UNKNOWN_COUNT = -1;

    private static final List<Reason> REASON_PRECEDENCE = List.of(
            Reason.VOIDED,
            Reason.TIME_LIMIT,
            Reason.CLOSED_BY_HOST,
            Reason.UNCONFIRMED,
            Reason.DEADLINE,
            Reason.PLAYERS_AWAY,
            Reason.ALL_RESPONDED);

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
        VOIDED,
        /** The host closed the question while players were awaited. The accepted answers are ranked. Needs protocol version 5. */
        CLOSED_BY_HOST,
        /** No client traffic arrived after the last players fell silent. The accepted answers are ranked. Needs protocol version 5. */
        UNCONFIRMED;

        /** Returns whether a question that closes for this reason ranks its accepted answers. */
        public boolean hasRanking() {
            return this != TIME_LIMIT && this != VOIDED;
        }

        /** Returns whether the wait ended early, so that a faster answer may be missing and no winner is verified. */
        public boolean mayLackAnswers() {
            return this == TIME_LIMIT || this == CLOSED_BY_HOST || this == UNCONFIRMED;
        }
    }

    /** Creates evidence of protocol version 6, unless {@code missingCount} is {@link #UNKNOWN_COUNT}. */
    public CloseEvidence(
            Reason reason,
            long durationMicros,
            long deadlineMicros,
            int silentCount,
            int disturbanceMask,
            long collectionLimitMicros,
            int missingCount) {
        this(
                reason,
                durationMicros,
                deadlineMicros,
                silentCount,
                disturbanceMask,
                collectionLimitMicros,
                missingCount,
                missingCount != UNKNOWN_COUNT);
    }

    /** Creates evidence without a collection limit or {@code missingCount}. */
    public CloseEvidence(Reason reason, long durationMicros, long deadlineMicros, int silentCount, boolean disturbed) {
        this(
                reason,
                durationMicros,
                deadlineMicros,
                silentCount,
                Disturbance.UNKNOWN.toMask(disturbed),
                Durations.UNKNOWN,
                UNKNOWN_COUNT);
    }

    /** Returns the evidence of a room without a question, which changes no result of {@link #merge} but the reason. */
    public static CloseEvidence createEmpty(Reason reason) {
        return new CloseEvidence(reason, 0, 0, 0, 0, Durations.UNKNOWN, 0);
    }

    /** Returns the evidence of this room and {@code other} as parts of one show. */
    public CloseEvidence merge(CloseEvidence other) {
        return new CloseEvidence(
                REASON_PRECEDENCE.indexOf(reason) <= REASON_PRECEDENCE.indexOf(other.reason) ? reason : other.reason,
                Math.max(durationMicros, other.durationMicros),
                Math.max(deadlineMicros, other.deadlineMicros),
                silentCount + other.silentCount,
                disturbanceMask | other.disturbanceMask,
                Durations.UNKNOWN,
                missingCount + other.missingCount);
    }

    /** Returns this evidence without the fields that {@code protocolVersion} lacks. */
    public CloseEvidence limitToVersion(int protocolVersion) {
        return protocolVersion >= NodeProtocol.VERSION_6
                ? this
                : new CloseEvidence(
                        reason,
                        durationMicros,
                        deadlineMicros,
                        silentCount,
                        Disturbance.UNKNOWN.toMask(disturbanceMask != 0),
                        collectionLimitMicros,
                        protocolVersion >= NodeProtocol.VERSION_5 ? missingCount : UNKNOWN_COUNT,
                        false);
    }

    public boolean hasCollectionLimit() {
        return collectionLimitMicros != Durations.UNKNOWN;
    }

    public boolean hasMissingCount() {
        return missingCount != UNKNOWN_COUNT;
    }

    /** Returns the protocol version that a reader of this evidence needs. */
    public int getProtocolVersion() {
        if (sinceVersion6 || disturbanceMask > Disturbance.UNKNOWN.toMask(true)) {
            return NodeProtocol.VERSION_6;
        }
        return hasMissingCount() || reason.compareTo(Reason.CLOSED_BY_HOST) >= 0
                ? NodeProtocol.VERSION_5
                : NodeProtocol.VERSION_4;
    }

    public static CloseEvidence read(BinaryReader reader) {
        long collectionLimitMicros = reader.skipExtensionMarker() ? reader.readLong() : Durations.UNKNOWN;
        Reason reason = reader.readEnum(Reason.values());
        long durationMicros = reader.readLong();
        long deadlineMicros = reader.readLong();
        boolean hasMissingCount = reader.skipExtensionMarker();
        boolean sinceVersion6 = hasMissingCount && reader.skipExtensionMarker();
        int missingCount = hasMissingCount ? reader.readInt() : UNKNOWN_COUNT;
        return new CloseEvidence(
                reason,
                durationMicros,
                deadlineMicros,
                reader.readInt(),
                reader.readByte(),
                collectionLimitMicros,
                missingCount,
                sinceVersion6);
    }

    @Override
    public void write(BinaryWriter writer) {
        if (hasCollectionLimit()) {
            writer.writeExtensionMarker().writeNumber(collectionLimitMicros);
        }
        writer.writeEnum(reason).writeNumber(durationMicros).writeNumber(deadlineMicros);
        if (sinceVersion6) {
            writer.writeExtensionMarker();
        }
        if (hasMissingCount()) {
            writer.writeExtensionMarker().writeNumber(missingCount);
        }
        writer.writeNumber(silentCount).writeByte(disturbanceMask);
    }
}
