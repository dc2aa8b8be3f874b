package io.fairbuzz.core.host;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedGap;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredJudgement;
import java.util.ArrayList;
import java.util.List;

/** Reads pages of a shard's feed from the archive. Any thread may call it. */
final class FeedReader {
    /** Bounds the work for a page of rulings, which skips all other positions. */
    private static final int MAX_SKIPPED_COUNT = 50_000;

    private final Archive archive;

    FeedReader(Archive archive) {
        this.archive = archive;
    }

    HostReply readPage(HostRequest.GetFeed request, long lastPosition, long archivedPosition, List<FeedGap> gaps) {
        List<ListedEvent> events = new ArrayList<>();
        long remainingCount = (long) request.limit() + MAX_SKIPPED_COUNT;
        long position = request.after();
        while (position < lastPosition && events.size() < request.limit() && remainingCount-- > 0) {
            position = FeedGap.getNextPosition(gaps, position);
            ListedEvent event = readEvent(position);
            if (!request.rulingsOnly() || (event.item().type() == FeedItem.Type.RULING && event.ruling() != null)) {
                events.add(event);
            }
        }
        return new HostReply.FeedPage(events, position, position > request.after(), archivedPosition);
    }

    private ListedEvent readEvent(long position) {
        FeedItem item = archive.readFeedItem(position);
        if (item.question() == 0 || archive.getRooms().isDeleted(item.roomId())) {
            return new ListedEvent(position, item, null, null, null, null, null);
        }
        RulingHeader header = requireNonNull(archive.findRuling(item.roomId(), item.question()));
        if (item.type() == FeedItem.Type.RULING) {
            return new ListedEvent(position, item, header, archive.readRuledOutcome(header), null, null, null);
        }
        if (item.type() == FeedItem.Type.LATE_WINNER) {
            LateWinner late = archive.getLateWinners().readWinner(item.roomId(), item.question(), item.sequence());
            return late.isErased()
                    ? new ListedEvent(position, item, null, null, null, null, null)
                    : new ListedEvent(position, item, header, null, null, null, late);
        }
        StoredJudgement judgement = archive.readJudgement(item.roomId(), item.question(), item.sequence());
        QuestionOutcome previous = item.sequence() == 1
                ? archive.readRuledOutcome(header)
                : requireNonNull(archive.readJudgement(item.roomId(), item.question(), item.sequence() - 1)
                        .outcome());
        return new ListedEvent(position, item, header, judgement.outcome(), judgement, previous.getWinnerId(), null);
    }
}
