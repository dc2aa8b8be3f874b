package io.fairbuzz.core.log;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.ShowSlot;
import io.fairbuzz.core.archive.ShowStore;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.Regrade;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.ShowVerdict;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Applies what a show decides for its rooms on this shard. For the shard's thread. */
public final class ShowParts {
    /** The reason of a room's copy of a judgement. Only the root stores the host's text. */
    private static final String JUDGEMENT_REASON = "judged in the show";

    private static final int SCAN_RESULT_COUNT = 128;

    /** Is called while a record is being applied, and so must only take note. */
    public interface Listener {
        default void onSealed(String roomId, ShowLink link) {}

        default void onSealsImported() {}

        default void onReleased(String roomId, int question) {}

        default void onJudged(String roomId, int question) {}
    }

    private final Archive archive;
    private final ShowStore store;
    private final Feed feed;
    private final Judgements judgements;
    private Listener listener = new Listener() {};

    ShowParts(Archive archive, Feed feed, Judgements judgements) {
        this.archive = archive;
        this.store = archive.getShows();
        this.feed = feed;
        this.judgements = judgements;
    }

    /** Null removes the listener. */
    public void setListener(@Nullable Listener newListener) {
        listener = newListener == null ? new Listener() {} : newListener;
    }

    /** Adds a room's new {@code question} to its show. Returns false, and changes nothing, if the room has had it or was skipped. */
    boolean addQuestion(String roomId, Question question, ShowLink link) {
        boolean added = addSlot(roomId, link, new ShowSlot(question.getNumber(), null));
        if (added && link.qualifyingQuestion() > 0) {
            question.admitSurvivors(listSurvivors(roomId, link.showId(), link.qualifyingQuestion()));
        }
        return added;
    }

    boolean skipQuestion(LogRecord.SkipShowQuestion skip) {
        return addSlot(skip.roomId(), skip.link(), new ShowSlot(0, skip.reason()));
    }

    void observeRuling(RulingHeader header) {
        if (header.isSeal()) {
            listener.onSealed(header.summary().roomId(), requireNonNull(header.show()));
        }
    }

    void observeImport() {
        listener.onSealsImported();
    }

    boolean storeRanks(LogRecord.StoreShowRanks record) {
        String roomId = record.ranks().roomId();
        RulingHeader header = archive.findRuling(roomId, record.roomQuestion());
        if (header == null
                || header.summary().rankedCount() != record.ranks().positions().length
                || store.findRanks(roomId, record.roomQuestion()) != null) {
            return false;
        }
        store.putRanks(record.roomQuestion(), record.ranks());
        return true;
    }

    boolean applyVerdict(Room room, ShowVerdict verdict) {
        ShowSlot slot = store.findSlot(room.getId(), verdict.getShowId(), verdict.getQuestion());
        RulingHeader header = slot == null ? null : archive.findRuling(room.getId(), slot.roomQuestion());

        if (header == null) {
            return false;
        }
        int question = header.summary().question();
        ShowVerdict earlier = store.findVerdict(room.getId(), question);
        if (earlier != null && earlier.getRevision() >= verdict.getRevision()) {
            return false;
        }
        Predicate<String> isInRoom = createRoomFilter(header, verdict.countListedPlayers());
        ShowVerdict roomVerdict = verdict.filterPlayers(isInRoom);
        store.putVerdict(room.getId(), question, roomVerdict);
        if (!room.isClosed()) {
            AnswerKey key = roomVerdict.regradedKey();
            copyRegrade(room, question, key == null ? null : key.filterPlayers(isInRoom));
            copyJudgements(room, question, verdict.voided(), roomVerdict.disqualified(), earlier);
        }
        if (archive.getLateWinners().hasLateAnswers(room.getId(), question)) {
            LateWinners.load(archive, header).reportStoredAnswers(feed);
        }
        if (verdict.released() && feed.releaseQuestion(room.getId(), question)) {
            listener.onReleased(room.getId(), question);
        }
        if (verdict.judgementCount() > (earlier == null ? 0 : earlier.judgementCount())) {
            listener.onJudged(room.getId(), question);
        }
        return true;
    }

    /** Returns whether a player has a result. A lookup reads one page, so many lookups read each page once instead. */
    private Predicate<String> createRoomFilter(RulingHeader header, int lookupCount) {
        if (lookupCount == 0 || lookupCount * SCAN_RESULT_COUNT < header.resultCount()) {
            return playerId -> archive.findResult(header, playerId) != null;
        }
        Set<String> playerIds = new HashSet<>();
        for (int offset = 0; offset < header.resultCount(); offset += SCAN_RESULT_COUNT) {
            archive.readResults(header, offset, SCAN_RESULT_COUNT).forEach(result -> playerIds.add(result.playerId()));
        }
        return playerIds::contains;
    }

    /** A verdict can skip regrades, so the room numbers its own. */
    private void copyRegrade(Room room, int question, @Nullable AnswerKey key) {
        if (key == null) {
            return;
        }
        List<Regrade> copied = StoredJudgement.listRegrades(archive.listJudgements(room.getId(), question));
        if (copied.isEmpty() || !copied.getLast().key().equals(key)) {
            judgements.addJudgement(
                    room,
                    new LogRecord.Judge(room.getId(), question, null, JUDGEMENT_REASON)
                            .withRegrade(new Regrade(copied.size() + 1, key)));
        }
    }

    private void copyJudgements(
            Room room, int question, boolean voided, List<String> disqualified, @Nullable ShowVerdict earlier) {
        Set<String> copied = earlier == null ? Set.of() : new HashSet<>(earlier.disqualified());
        for (String playerId : disqualified) {
            if (!copied.contains(playerId)) {
                judgements.addJudgement(room, new LogRecord.Judge(room.getId(), question, playerId, JUDGEMENT_REASON));
            }
        }
        if (voided) {
            judgements.addJudgement(room, new LogRecord.Judge(room.getId(), question, null, JUDGEMENT_REASON));
        }
    }

    private boolean addSlot(String roomId, ShowLink link, ShowSlot slot) {
        boolean isNew = store.findSlot(roomId, link.showId(), link.question()) == null;
        if (isNew) {
            store.putSlot(roomId, link.showId(), link.question(), slot);
        }
        return isNew;
    }

    /** The root has replaced a qualifying question that did not count; see {@link ShowRoots#readOpeningBody}. */
    private Set<String> listSurvivors(String roomId, String showId, int showQuestion) {
        ShowSlot slot = store.findSlot(roomId, showId, showQuestion);
        RulingHeader header = slot == null ? null : archive.findRuling(roomId, slot.roomQuestion());
        ShowVerdict verdict = header == null
                ? null
                : store.findVerdict(roomId, header.summary().question());
        return header == null || verdict == null
                ? new HashSet<>()
                : ShowResults.load(archive, header)
                        .listSurvivors(verdict.disqualified(), CurrentGrading.findGrader(archive, header));
    }
}
