package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** What a question adds to the standings. Each correct answer gets {@code correct} and a share of {@code speed}, and the winner also {@code win}. */
public record Points(int win, int correct, int speed) implements Encodable {
    /** Returns the points of a correct answer, without {@code win}. Requires {@code reactionMicros <= answerWindowMicros}. */
    public int scoreAnswer(long reactionMicros, long answerWindowMicros) {
        return correct + (int) (speed * (answerWindowMicros - reactionMicros) / answerWindowMicros);
    }

    public static Points read(BinaryReader reader) {
        return new Points(reader.readInt(), reader.readInt(), reader.readInt());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(win).writeNumber(correct).writeNumber(speed);
    }
}
