package io.fairbuzz.core.host;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.log.LateWinners;
import java.util.List;

/** A ruling with all its judgements, the outcome after them, and the late answers that beat that outcome. */
public record JudgedRuling(
        RulingHeader header, List<StoredJudgement> judgements, QuestionOutcome outcome, List<LateWinner> lateWinners)
        implements Encodable {
    public static JudgedRuling load(Archive archive, RulingHeader header) {
        List<StoredJudgement> judgements = archive.listJudgements(
                header.summary().roomId(), header.summary().question());
        QuestionOutcome outcome = archive.readOutcome(header, judgements);
        LateWinners late = new LateWinners(archive, header, judgements, outcome);
        return new JudgedRuling(header, judgements, outcome, late.listAllUnresolved());
    }

    public static JudgedRuling read(BinaryReader reader) {
        RulingHeader header = RulingHeader.read(reader);
        List<LateWinner> lateWinners = reader.skipExtensionMarker() ? reader.readList(LateWinner::read) : List.of();
        return new JudgedRuling(
                header, reader.readList(StoredJudgement::read), QuestionOutcome.read(reader), lateWinners);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(header);
        if (!lateWinners.isEmpty()) {
            writer.writeExtensionMarker().writeList(lateWinners);
        }
        writer.writeList(judgements).writeValue(outcome);
    }
}
