package io.fairbuzz.core.host;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;

/** A ruling with all its judgements, and the outcome after them. */
public record JudgedRuling(RulingHeader header, List<StoredJudgement> judgements, QuestionOutcome outcome)
        implements Encodable {
    public static JudgedRuling load(Archive archive, RulingHeader header) {
        List<StoredJudgement> judgements = archive.listJudgements(
                header.summary().roomId(), header.summary().question());
        return new JudgedRuling(
                header,
                judgements,
                judgements.isEmpty()
                        ? archive.readRuledOutcome(header)
                        : requireNonNull(judgements.getLast().outcome()));
    }

    public static JudgedRuling read(BinaryReader reader) {
        return new JudgedRuling(
                RulingHeader.read(reader), reader.readList(StoredJudgement::read), QuestionOutcome.read(reader));
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(header).writeList(judgements).writeValue(outcome);
    }
}
