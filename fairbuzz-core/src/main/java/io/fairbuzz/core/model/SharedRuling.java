package io.fairbuzz.core.model;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of a ruling frame that is equal for all players of a room.
 *
 * @param show null unless the question belongs to a show. The other fields are then the show's, except the room ID and the
 *     question number of {@code summary}
 * @param awaitsGrading whether the host grades the answers, so that players are not told that theirs is incorrect
 */
public record SharedRuling(
        RulingSummary summary,
        List<RankingEntry> top,
        @Nullable RankingEntry winner,
        @Nullable ShowNotice show,
        @Nullable Reveal reveal,
        boolean awaitsGrading)
        implements Encodable {
    /** The standings of a larger show take longer than a ruling may wait. */
    private static final int MAX_TIMELY_STANDINGS_COUNT = 100_000;

    public SharedRuling(RulingSummary summary, List<RankingEntry> top, @Nullable RankingEntry winner) {
        this(summary, top, winner, null, null, false);
    }

    /** Returns whether a show's standings follow soon. Those of a small room are sent with its ruling. */
    public boolean isFollowedByStandings() {
        return show != null && show.hasPoints() && summary.rankedCount() <= MAX_TIMELY_STANDINGS_COUNT;
    }

    public static SharedRuling read(BinaryReader reader) {
        RulingSummary summary = RulingSummary.read(reader);
        boolean extended = reader.skipExtensionMarker();
        ShowNotice show = extended ? reader.readOptional(ShowNotice::read) : null;
        Reveal reveal = extended ? reader.readOptional(Reveal::read) : null;
        boolean awaitsGrading = extended && reader.readBoolean();
        return new SharedRuling(
                summary,
                reader.readList(RankingEntry::read),
                reader.readOptional(RankingEntry::read),
                show,
                reveal,
                awaitsGrading);
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeValue(summary);
        if (show != null || reveal != null || awaitsGrading) {
            writer.writeExtensionMarker()
                    .writeOptional(show)
                    .writeOptional(reveal)
                    .writeBoolean(awaitsGrading);
        }
        writer.writeList(top).writeOptional(winner);
    }
}
