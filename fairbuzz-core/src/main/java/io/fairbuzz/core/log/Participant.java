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
 */
public record Participant(
        String playerId,
        boolean seated,
        long sessionHash,
        boolean eligible,
        boolean passed,
        boolean promptWithheld,
        @Nullable JudgedAnswer judged)
        implements Encodable {
    private static final int PASSED_FLAG = 1;
    private static final int PROMPT_WITHHELD_FLAG = 2;

    /** Returns whether an answer of this player could still be accepted. */
    public boolean isUndecided() {
        return eligible && !passed && judged == null;
    }

    Participant withPass() {
        return new Participant(playerId, seated, sessionHash, eligible, true, promptWithheld, judged);
    }

    Participant withPromptWithheld(boolean withheld) {
        return new Participant(playerId, seated, sessionHash, eligible, passed, withheld, judged);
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
                reader.readOptional(JudgedAnswer::read));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(playerId)
                .writeBoolean(seated)
                .writeNumber(sessionHash)
                .writeBoolean(eligible)
                .writeByte((passed ? PASSED_FLAG : 0) | (promptWithheld ? PROMPT_WITHHELD_FLAG : 0))
                .writeOptional(judged);
    }
}
