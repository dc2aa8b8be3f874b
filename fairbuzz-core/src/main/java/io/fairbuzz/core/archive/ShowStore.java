package io.fairbuzz.core.archive;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.model.RoomRanks;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.core.model.ShowRuling;
import io.fairbuzz.core.model.ShowVerdict;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What shows add to the data of their roots and rooms, and is deleted with those. One thread writes, and any may read. */
public final class ShowStore {
    private final KeyValueStore store;

    ShowStore(KeyValueStore store) {
        this.store = store;
    }

    public void putShow(ShowDefinition show) {
        store.put(ArchiveKeys.createShowKey(show.showId()), show.encode());
    }

    public @Nullable ShowDefinition findShow(String showId) {
        return store.findValue(ArchiveKeys.createShowKey(showId), ShowDefinition::read);
    }

    /** Passes the shows after {@code afterShowId}, which may be empty, to {@code visitor} until it returns false. Some may be deleted. */
    public void scanShows(String afterShowId, Predicate<ShowDefinition> visitor) {
        store.scan(
                ArchiveKeys.SHOWS.startAfter(ArchiveKeys.createShowKey(afterShowId)),
                stored -> visitor.test(ShowDefinition.read(new BinaryReader(stored.value()))));
    }

    public void putRuling(ShowRuling ruling) {
        store.put(
                ArchiveKeys.createShowRulingKey(
                        ruling.summary().roomId(), ruling.summary().question()),
                ruling.encode());
    }

    /** Requires the header of a show's root. */
    public ShowRuling readRuling(RulingHeader header) {
        return requireNonNull(store.findValue(
                ArchiveKeys.createShowRulingKey(
                        header.summary().roomId(), header.summary().question()),
                ShowRuling::read));
    }

    public void putPendingQuestion(PendingShowQuestion pending) {
        store.put(ArchiveKeys.createPendingShowQuestionKey(pending.showId(), pending.question()), pending.encode());
    }

    public void deletePendingQuestion(String showId, int question) {
        store.delete(ArchiveKeys.createPendingShowQuestionKey(showId, question));
    }

    public List<PendingShowQuestion> listPendingQuestions() {
        return store.listValues(ArchiveKeys.PENDING_SHOW_QUESTIONS, Integer.MAX_VALUE, PendingShowQuestion::read);
    }

    public void putSlot(String roomId, String showId, int showQuestion, ShowSlot slot) {
        store.put(ArchiveKeys.createShowSlotKey(roomId, showId, showQuestion), slot.encode());
    }

    public @Nullable ShowSlot findSlot(String roomId, String showId, int showQuestion) {
        return store.findValue(ArchiveKeys.createShowSlotKey(roomId, showId, showQuestion), ShowSlot::read);
    }

    /** Returns the shows of which the room has had a question. */
    public Set<String> listShowIds(String roomId) {
        Set<String> showIds = new LinkedHashSet<>();
        store.scan(ArchiveKeys.createShowSlotRange(roomId), stored -> {
            if (ShowSlot.read(new BinaryReader(stored.value())).skipReason() == null) {
                showIds.add(ArchiveKeys.parseSlotShowId(stored.key()));
            }
            return true;
        });
        return showIds;
    }

    public void putRanks(int roomQuestion, RoomRanks ranks) {
        store.put(ArchiveKeys.createShowRanksKey(ranks.roomId(), roomQuestion), ranks.encode());
    }

    public @Nullable RoomRanks findRanks(String roomId, int roomQuestion) {
        return store.findValue(ArchiveKeys.createShowRanksKey(roomId, roomQuestion), RoomRanks::read);
    }

    public void putVerdict(String roomId, int roomQuestion, ShowVerdict verdict) {
        store.put(ArchiveKeys.createShowVerdictKey(roomId, roomQuestion), verdict.encode());
    }

    /** The result names only the disqualified and regraded players who are in the room or in its frames. */
    public @Nullable ShowVerdict findVerdict(String roomId, int roomQuestion) {
        return store.findValue(ArchiveKeys.createShowVerdictKey(roomId, roomQuestion), ShowVerdict::read);
    }
}
