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
 */
public record Participant(
        String playerId,
        boolean seated,
        long sessionHash,
        boolean eligible,
        boolean passed,
        @Nullable JudgedAnswer judged)
        implements Encodable {
    /** Returns whether an answer of this player could still be accepted. */
    public boolean isUndecided() {
        return eligible && !passed && judged == null;
    }

    Participant withPass() {
        return new Participant(playerId, seated, sessionHash, eligible, true, judged);
    }

    Participant withAnswer(JudgedAnswer answer) {
        return new Participant(playerId, seated, sessionHash, eligible, passed, answer);
    }

    static Participant read(BinaryReader reader) {
        return new Participant(
                reader.readString(),
                reader.readBoolean(),
                reader.readLong(),
                reader.readBoolean(),
                reader.readBoolean(),
                reader.readOptional(JudgedAnswer::read));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(playerId)
                .writeBoolean(seated)
                .writeNumber(sessionHash)
                .writeBoolean(eligible)
                .writeBoolean(passed)
                .writeOptional(judged);
    }
}
