package io.fairbuzz.core.log;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedGap;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.RestoreProgress;
import io.fairbuzz.core.archive.RoomHeader;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.model.Attribution;
import io.fairbuzz.core.model.RoomIds;
import org.jspecify.annotations.Nullable;

/** Appends to a shard's feed, whose positions count from 1. */
final class Feed {
    private final Archive archive;
    private final WithheldRulings withheldRulings;
    private long length;
    private long lateWinnerCount;
    /** New items follow this position; 0 unless the feed has a gap. */
    private long resumePosition;

    private boolean restored;

    /** That of the last loss of history. Any thread may read it. */
    private volatile long epoch;

    /** The {@link LogEntry#epochMillis} of the entry that is being applied. */
    private long entryEpochMillis;

    Feed(Archive archive, WithheldRulings withheldRulings) {
        this.withheldRulings = withheldRulings;
        this.archive = archive;
        epoch = archive.getHistoryLosses().readEpoch();
        loadResumePosition();
    }

    void loadResumePosition() {
        RestoreProgress progress = archive.getRestore().findProgress();
        resumePosition = progress == null ? 0 : progress.resumePosition();
        restored = resumePosition > 0;
        // An unfinished import has no gap of its own, and may hold arbitrary ones.
        if (epoch > 0 && (progress == null || restored)) {
            archive.getRestore()
                    .listGaps()
                    .forEach(gap -> resumePosition = Math.max(resumePosition, gap.resumePosition()));
        }
    }

    void setEntryTime(long epochMillis) {
        entryEpochMillis = epochMillis;
    }

    Attribution createAttribution(@Nullable String actor) {
        return new Attribution(actor, entryEpochMillis);
    }

    boolean isRestored() {
        return restored;
    }

    long getEpoch() {
        return epoch;
    }

    void startEpoch(long newEpoch, boolean addsGap, long feedOffset) {
        if (addsGap) {
            archive.getHistoryLosses().addFeedGap(length, newEpoch - epoch, feedOffset);
        }
        archive.getHistoryLosses().putEpoch(newEpoch);
        epoch = newEpoch;
        loadResumePosition();
    }

    /** Returns whether the lost history may hold later records of the room. */
    boolean mayLackRecords(RoomHeader header) {
        return header.epoch() < epoch && header.wasInterrupted();
    }

    long getLength() {
        return length;
    }

    /** Records that the archive holds the items up to {@code position}. */
    void extendTo(long position) {
        length = Math.max(length, position);
    }

    long getLateWinnerCount() {
        return lateWinnerCount;
    }

    /** Ends the withholding of {@code question}, and appends the events that awaited that. Returns false unless it was withheld. */
    boolean releaseQuestion(String roomId, int question) {
        boolean deferred = withheldRulings.awaitsRelease(roomId, question);
        boolean released = withheldRulings.releaseQuestion(roomId, question);
        if (deferred && archive.findRuling(roomId, question) != null) {
            appendItem(new FeedItem(FeedItem.Type.RULING, roomId, question, 0));
            appendItems(
                    FeedItem.Type.JUDGEMENT,
                    roomId,
                    question,
                    archive.listJudgements(roomId, question).size());
        }
        if (deferred || (released && defersLateWinners(roomId, question))) {
            appendItems(
                    FeedItem.Type.LATE_WINNER,
                    roomId,
                    question,
                    archive.getLateWinners().listWinners(roomId, question).size());
        }
        return released;
    }

    /** Only a correct answer is a late winner, and a read-only key can count the positions of the events that it is not shown. */
    private boolean defersLateWinners(String roomId, int question) {
        RulingHeader header = archive.findRuling(roomId, question);
        return header != null && header.evidence().sinceVersion6();
    }

    private void appendItems(FeedItem.Type type, String roomId, int question, int count) {
        for (int sequence = 1; sequence <= count; sequence++) {
            appendItem(new FeedItem(type, roomId, question, sequence));
        }
    }

    /** A judgement's item copies its actor, which thus outlasts the deletion of the room. */
    void appendItem(FeedItem item) {
        appendItem(
                item,
                item.type() == FeedItem.Type.JUDGEMENT
                        ? archive.readJudgement(item.roomId(), item.question(), item.sequence())
                                .attribution()
                                .actor()
                        : null);
    }

    /** Omits the events of a question that awaits its release, at which a read-only key's cursor would stop for an unlimited time. */
    void appendItem(FeedItem item, @Nullable String actor) {
        if (withheldRulings.awaitsRelease(item.roomId(), item.question())) {
            withheldRulings.countDeferredEvent();
            return;
        }
        if (item.type() == FeedItem.Type.LATE_WINNER
                && withheldRulings.findQuestion(item.roomId()) == item.question()
                && defersLateWinners(item.roomId(), item.question())) {
            return;
        }
        // The show's root reports all other events of a hidden partition.
        if (item.type() != FeedItem.Type.LATE_WINNER && RoomIds.isPartition(item.roomId())) {
            return;
        }
        if (item.type() == FeedItem.Type.LATE_WINNER) {
            lateWinnerCount++;
        }
        length = Math.max(length, resumePosition) + 1;
        archive.putFeedItem(
                length, (epoch == 0 ? item : markRoomHistory(item)).withAttribution(createAttribution(actor)));
    }

    private FeedItem markRoomHistory(FeedItem item) {
        RoomHeader header = archive.getRooms().findHeader(item.roomId());
        boolean followsLoss = header != null && mayLackRecords(header);
        return new FeedItem(
                item.type(),
                item.roomId(),
                item.question(),
                item.sequence(),
                followsLoss,
                !restored && length > FeedGap.MIN_RESUME_POSITION,
                item.attribution());
    }
}
