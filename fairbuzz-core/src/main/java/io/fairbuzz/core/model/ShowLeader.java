package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;

/** One of a show's first counted answers that are neither incorrect nor disqualified. The entry's rank is the answer's position. */
public record ShowLeader(RankingEntry entry, JudgedAnswer judged) implements Encodable {
    /** A winner and the answer that limits its margin. */
    public static final int COUNT = 2;

    public static ShowLeader read(BinaryReader reader) {
        return new ShowLeader(RankingEntry.read(reader), JudgedAnswer.read(reader));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(entry).writeValue(judged);
    }
}
