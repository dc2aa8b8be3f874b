package io.fairbuzz.core.log;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.JudgedAnswer;
import org.jspecify.annotations.Nullable;

/**
 * A player's state in an open question.
 *
 * @param seated whether the player had a seat at the opening, held by {@code sessionHash}
 * @param promptWithheld whether the player had no connection at the opening, and has not joined since
 * @param timeout whether the question has stopped awaiting the player. Needs protocol version 6
 */
public record Participant(
        String playerId,
        boolean seated,
        long sessionHash,
        boolean eligible,
        boolean passed,
        boolean promptWithheld,
        @Nullable JudgedAnswer judged,
        Timeout timeout)
        implements Encodable {
    /** The ordinal is stored. */
    public enum Timeout {
        NONE,
        EXPIRED,
        /** The timeout ended although a fault was still presumed. */
        CUT_SHORT
    }

    private static final int PASSED_FLAG = 1;
    private static final int PROMPT_WITHHELD_FLAG = 2;
    private static final int TIMEOUT_FLAG = 4;

    /** Creates a participant without a timeout. */
    public Participant(
            String playerId,
            boolean seated,
            long sessionHash,
            boolean eligible,
            boolean passed,
            boolean promptWithheld,
            @Nullable JudgedAnswer judged) {
        this(playerId, seated, sessionHash, eligible, passed, promptWithheld, judged, Timeout.NONE);
    }

    /** Returns whether an answer of this player could still be accepted. */
    public boolean isUndecided() {
        return eligible && !passed && judged == null;
    }

    Participant withPass() {
        return new Participant(playerId, seated, sessionHash, eligible, true, promptWithheld, judged);
    }

    Participant withPromptWithheld(boolean withheld) {
        return new Participant(playerId, seated, sessionHash, eligible, passed, withheld, judged, timeout);
    }

    Participant withTimeout(Timeout newTimeout) {
        return new Participant(playerId, seated, sessionHash, eligible, passed, promptWithheld, judged, newTimeout);
    }

    Participant withAnswer(JudgedAnswer answer) {
        return new Participant(playerId, seated, sessionHash, eligible, passed, promptWithheld, answer);
    }

    static Participant read(BinaryReader reader) {
        String playerId = reader.readString();
        boolean seated = reader.readBoolean();
        long sessionHash = reader.readLong();
        boolean eligible = reader.readBoolean();
        int flags = reader.readByte();
        return new Participant(
                playerId,
                seated,
                sessionHash,
                eligible,
                (flags & PASSED_FLAG) != 0,
                (flags & PROMPT_WITHHELD_FLAG) != 0,
                reader.readOptional(JudgedAnswer::read),
                (flags & TIMEOUT_FLAG) != 0 ? reader.readEnum(Timeout.values()) : Timeout.NONE);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(playerId)
                .writeBoolean(seated)
                .writeNumber(sessionHash)
                .writeBoolean(eligible)
                .writeByte((passed ? PASSED_FLAG : 0)
                        | (promptWithheld ? PROMPT_WITHHELD_FLAG : 0)
                        | (timeout != Timeout.NONE ? TIMEOUT_FLAG : 0))
                .writeOptional(judged);
        if (timeout != Timeout.NONE) {
            writer.writeEnum(timeout);
        }
    }
}
