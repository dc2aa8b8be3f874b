package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/**
 * A show's question that is scheduled or open, or whose latest verdict some room may lack. No backup holds it.
 *
 * @param deliveredJudgementCount how many judgements the question had before it became pending
 */
public record PendingShowQuestion(String showId, int question, boolean closedByHost, int deliveredJudgementCount)
        implements Encodable {
    public PendingShowQuestion(String showId, int question, boolean closedByHost) {
        this(showId, question, closedByHost, 0);
    }

    static PendingShowQuestion read(BinaryReader reader) {
        return new PendingShowQuestion(
                reader.readString(),
                reader.readInt(),
                reader.readBoolean(),
                reader.hasRemaining() ? reader.readInt() : 0);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeString(showId).writeNumber(question).writeBoolean(closedByHost);
        if (deliveredJudgementCount > 0) {
            writer.writeNumber(deliveredJudgementCount);
        }
    }
}
