package io.fairbuzz.core.log;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.PendingShowQuestion;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.ShowStore;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.codec.MalformedDataException;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.ShowVerdict;
import io.fairbuzz.core.model.Withholding;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The questions of the shows whose roots are on this shard. A question is scheduled, then open, then ruled. It is pending until every
 * room has its verdict, and again after each release or judgement. For the shard's thread.
 */
public final class ShowRoots {
    private static final RoomSettings ROOT_SETTINGS = new RoomSettings(0, 0);

    private final Archive archive;
    private final ShowStore store;
    private final RoomLifecycle lifecycle;
    private final WithheldRulings withheldRulings;
    private final Map<String, NavigableMap<Integer, PendingShowQuestion>> pendingByShow = new TreeMap<>();
    private @Nullable Consumer<String> listener;

    ShowRoots(Archive archive, RoomLifecycle lifecycle, WithheldRulings withheldRulings) {
        this.archive = archive;
        this.store = archive.getShows();
        this.lifecycle = lifecycle;
        this.withheldRulings = withheldRulings;
        store.listPendingQuestions().forEach(this::indexQuestion);
    }

    /** {@code newListener} gets the ID of a show whose pending questions change. It is called while a record is being applied. */
    public void setListener(@Nullable Consumer<String> newListener) {
        listener = newListener;
    }

    public List<String> listPendingShows() {
        return List.copyOf(pendingByShow.keySet());
    }

    /** Returns the show's pending questions by number. */
    public NavigableMap<Integer, PendingShowQuestion> getPendingQuestions(String showId) {
        return Collections.unmodifiableNavigableMap(
                pendingByShow.getOrDefault(showId, Collections.emptyNavigableMap()));
    }

    /** Returns the number of the last question, which may be scheduled, or 0. */
    public int getLastQuestion(Room root) {
        NavigableMap<Integer, PendingShowQuestion> pending = getPendingQuestions(root.getId());
        return Math.max(root.getLastQuestion(), pending.isEmpty() ? 0 : pending.lastKey());
    }

    /** Returns whether some room may lack the latest verdict of a ruled question. */
    public boolean hasUndeliveredVerdict(Room root) {
        return getPendingQuestions(root.getId()).floorKey(root.getLastRuled()) != null;
    }

    /** Returns whether {@code link} names the next question, and that is either scheduled or can open now. */
    public boolean canSchedule(Room root, ShowLink link) {
        return link.question() == getLastQuestion(root) + 1
                && link.qualifyingQuestion() < link.question()
                && (link.openAtEpochMillis() != 0
                        || (root.getLastRuled() == link.question() - 1
                                && withheldRulings.findQuestion(root.getId()) == 0));
    }

    public boolean canCancel(Room root, int question) {
        return question > root.getLastQuestion() && question == getLastQuestion(root);
    }

    /** Requires that {@code question} is ruled. */
    public ShowVerdict readVerdict(String showId, int question) {
        return readVerdict(showId, question, archive.listJudgements(showId, question));
    }

    /** Returns whether the rooms must keep their verdict of {@code question}, because the open question admits its survivors. */
    public boolean isDeliveryDeferred(Room root, int question) {
        Question open = root.getOpenQuestion();
        return open != null
                && question <= requireNonNull(open.getSettings().getShowLink()).qualifyingQuestion();
    }

    /** Returns the verdict that every room had when a later question opened. */
    private ShowVerdict readDeliveredVerdict(String showId, int question) {
        List<StoredJudgement> judgements = archive.listJudgements(showId, question);
        PendingShowQuestion pending = getPendingQuestions(showId).get(question);
        return readVerdict(
                showId,
                question,
                pending == null ? judgements : judgements.subList(0, pending.deliveredJudgementCount()));
    }

    private ShowVerdict readVerdict(String showId, int question, List<StoredJudgement> judgements) {
        RulingHeader header = requireNonNull(archive.findRuling(showId, question));
        QuestionOutcome outcome = archive.readOutcome(header, judgements);
        return new ShowVerdict(
                store.readRuling(header),
                judgements.size(),
                outcome.voided(),
                outcome.winner(),
                outcome.winnerVerified(),
                judgements.stream()
                        .map(StoredJudgement::playerId)
                        .filter(Objects::nonNull)
                        .toList(),
                withheldRulings.findQuestion(showId) != question,
                StoredJudgement.findRegradedKey(judgements));
    }

    /**
     * Returns the body that the rooms open. A qualifying question that was voided, has no ranking or awaits the host's grading eliminates nobody, so its own rule of
     * admission replaces it. That also covers the players who had no seat at its opening.
     */
    public QuestionSettings readOpeningBody(String showId, int question) {
        QuestionSettings body = requireNonNull(archive.findStoredBody(showId, question));
        ShowLink link = requireNonNull(body.getShowLink());
        Set<String> excluded = new LinkedHashSet<>(body.excludedPlayers());
        Set<String> allowed = new LinkedHashSet<>();
        QuestionSettings rule = body;
        int qualifyingQuestion = link.qualifyingQuestion();
        while (true) {
            allowed.addAll(Objects.requireNonNullElse(rule.allowedPlayers(), List.of()));
            ShowVerdict verdict = qualifyingQuestion == 0 ? null : readDeliveredVerdict(showId, qualifyingQuestion);
            if (verdict == null || eliminatesPlayers(verdict)) {
                break;
            }
            rule = requireNonNull(archive.findStoredBody(showId, qualifyingQuestion));
            Stream.concat(rule.excludedPlayers().stream(), verdict.disqualified().stream())
                    .filter(playerId -> !allowed.contains(playerId))
                    .forEach(excluded::add);
            qualifyingQuestion = requireNonNull(rule.getShowLink()).qualifyingQuestion();
        }
        boolean admitsEverybody = qualifyingQuestion == 0 && rule.allowedPlayers() == null;
        return body.withPlayerLists(
                        List.copyOf(excluded), admitsEverybody ? null : List.copyOf(allowed), body.bodyHash())
                .withWithholding(Withholding.createForShow(new ShowLink(
                        showId, question, link.onRelease(), link.openAtEpochMillis(), qualifyingQuestion)));
    }

    private boolean eliminatesPlayers(ShowVerdict verdict) {
        QuestionSettings body = requireNonNull(archive.findStoredBody(verdict.getShowId(), verdict.getQuestion()));
        return verdict.ruling().hasRanking()
                && !verdict.voided()
                && (!body.isGradedByHost() || verdict.regradedKey() != null);
    }

    boolean createShow(LogRecord.CreateShow create) {
        boolean created = lifecycle.createRoom(
                new LogRecord.CreateRoom(create.show().showId(), ROOT_SETTINGS, create.metadata()));
        if (created) {
            store.putShow(create.show());
        }
        return created;
    }

    boolean scheduleQuestion(Room root, QuestionSettings settings) {
        ShowLink link = requireNonNull(settings.getShowLink());
        boolean accepted = canSchedule(root, link);
        if (accepted) {
            archive.putQuestionBody(root.getId(), link.question(), settings);
            putQuestion(new PendingShowQuestion(root.getId(), link.question(), false));
        }
        return accepted;
    }

    boolean cancelQuestion(Room root, int question) {
        boolean accepted = canCancel(root, question);
        if (accepted) {
            archive.deleteQuestionBody(root.getId(), question);
            removeQuestion(root.getId(), question);
        }
        return accepted;
    }

    /**
     * Returns the stored body, from which players may have been erased. Returns null if the question of {@code open} was cancelled, or if an
     * earlier one was judged since the proposal, so that the rooms' verdicts may differ.
     */
    @Nullable
    QuestionSettings findScheduledBody(LogRecord.OpenQuestion open) {
        NavigableMap<Integer, PendingShowQuestion> pending = getPendingQuestions(open.roomId());
        QuestionSettings stored = !pending.isEmpty() && pending.firstKey() == open.question()
                ? archive.findStoredBody(open.roomId(), open.question())
                : null;
        return stored != null && stored.bodyHash().equals(open.settings().bodyHash()) ? stored : null;
    }

    boolean closeQuestion(Room root, int question) {
        boolean open = root.findOpenQuestion(question) != null;
        if (open) {
            putQuestion(new PendingShowQuestion(root.getId(), question, true));
        }
        return open;
    }

    /** Call after the opening, the ruling, the release or a judgement of any room's question. */
    void observeChange(String roomId, int question) {
        if (RoomIds.isShow(roomId)) {
            markPending(roomId, question, 1);
        }
    }

    /** The rooms lack at most the last {@code newJudgementCount} judgements, unless the question is already pending. */
    private void markPending(String showId, int question, int newJudgementCount) {
        int deliveredCount =
                Math.max(0, archive.listJudgements(showId, question).size() - newJudgementCount);
        putQuestion(getPendingQuestions(showId)
                .getOrDefault(question, new PendingShowQuestion(showId, question, false, deliveredCount)));
    }

    boolean markDelivered(Room root, LogRecord.MarkShowDelivered mark) {
        boolean current = mark.question() <= root.getLastRuled()
                && getPendingQuestions(root.getId()).containsKey(mark.question())
                && readVerdict(root.getId(), mark.question()).getRevision() == mark.revision();
        if (current) {
            removeQuestion(root.getId(), mark.question());
        }
        return current;
    }

    boolean repeatDelivery(Room root, int question) {
        boolean ruled = question <= root.getLastRuled();
        if (ruled) {
            markPending(root.getId(), question, 0);
        }
        return ruled;
    }

    /** Call at the end of an import. No backup holds the pending questions, so a restored room may lack any judgement of an open show. */
    void repeatJudgedDeliveries(Function<String, @Nullable Room> findRoom) {
        List<String> showIds = new ArrayList<>();
        try {
            store.scanShows("", show -> showIds.add(show.showId()));
        } catch (MalformedDataException _) {
            // An imported value is arbitrary input, and must not stop the replicas that apply it.
        }
        for (String showId : showIds) {
            Room root = findRoom.apply(showId);
            int lastRuled = root == null || root.isClosed() ? 0 : root.getLastRuled();
            for (int question = 1; question <= lastRuled; question++) {
                if (!archive.listJudgements(showId, question).isEmpty()) {
                    markPending(showId, question, 0);
                }
            }
        }
    }

    /** Drops the pending questions after {@code lastKept}. Does nothing for a room. */
    void dropQuestions(String roomId, int lastKept) {
        List.copyOf(getPendingQuestions(roomId).tailMap(lastKept, false).keySet())
                .forEach(question -> removeQuestion(roomId, question));
    }

    private void indexQuestion(PendingShowQuestion pending) {
        pendingByShow.computeIfAbsent(pending.showId(), _ -> new TreeMap<>()).put(pending.question(), pending);
    }

    private void putQuestion(PendingShowQuestion pending) {
        indexQuestion(pending);
        store.putPendingQuestion(pending);
        notifyListener(pending.showId());
    }

    private void removeQuestion(String showId, int question) {
        NavigableMap<Integer, PendingShowQuestion> pending = requireNonNull(pendingByShow.get(showId));
        pending.remove(question);
        if (pending.isEmpty()) {
            pendingByShow.remove(showId);
        }
        store.deletePendingQuestion(showId, question);
        notifyListener(showId);
    }

    private void notifyListener(String showId) {
        if (listener != null) {
            listener.accept(showId);
        }
    }
}
