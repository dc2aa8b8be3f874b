package io.fairbuzz.core.archive;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.WinMargin;
import org.jspecify.annotations.Nullable;

/**
 * The stored part of a closed question, apart from its {@code resultCount} player results.
 *
 * @param incomplete whether nobody is ranked because a faster answer may be missing; false before protocol version 4
 * @param show null unless the question belongs to a show
 * @param margin null without a winner, and unless {@link #recordsMargins}
 */
public record RulingHeader(
        RulingSummary summary,
        CloseEvidence evidence,
        String bodyHash,
        int resultCount,
        boolean incomplete,
        @Nullable ShowLink show,
        @Nullable WinMargin margin)
        implements Encodable {
    public RulingHeader(
            RulingSummary summary, CloseEvidence evidence, String bodyHash, int resultCount, boolean incomplete) {
        this(summary, evidence, bodyHash, resultCount, incomplete, null, null);
    }

    /** Returns false for a ruling before protocol version 6, whose header and judgements must keep their stored form. */
    public static boolean recordsMargins(CloseEvidence evidence) {
        return evidence.sinceVersion6();
    }

    /** Returns whether this is the ruling of a whole show, which has no results of its own. */
    public boolean isShowRoot() {
        return show != null && show.showId().equals(summary.roomId());
    }

    /** Returns whether this is one room's ruling of a show's question. */
    public boolean isSeal() {
        return show != null && !isShowRoot();
    }

    public static RulingHeader read(BinaryReader reader) {
        RulingSummary summary = RulingSummary.read(reader);
        CloseEvidence evidence = CloseEvidence.read(reader);
        ShowLink show = reader.skipExtensionMarker() ? ShowLink.read(reader) : null;
        String bodyHash = reader.readHex();
        boolean incomplete = reader.skipExtensionMarker();
        return new RulingHeader(
                summary,
                evidence,
                bodyHash,
                reader.readInt(),
                incomplete,
                show,
                recordsMargins(evidence) ? reader.readOptional(WinMargin::read) : null);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(summary).writeValue(evidence);
        if (show != null) {
            writer.writeExtensionMarker().writeValue(show);
        }
        writer.writeHex(bodyHash);
        if (incomplete) {
            writer.writeExtensionMarker();
        }
        writer.writeNumber(resultCount);
        if (recordsMargins(evidence)) {
            writer.writeOptional(margin);
        }
    }
}
