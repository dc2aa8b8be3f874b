package io.fairbuzz.core.primary.command;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.PendingShowQuestion;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.log.ShowRoots;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.ShowRuling;
import io.fairbuzz.core.model.ShowVerdict;
import io.fairbuzz.core.primary.age.QuestionAges;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.show.ShowRoot;
import io.fairbuzz.core.show.ShowTask;
import io.fairbuzz.core.timing.ServiceClock;
import io.fairbuzz.core.timing.TimerQueue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens the scheduled questions of a primary's shows, and turns their replicated state into the coordinator's tasks. */
final class ShowRootDriver implements ShowRoot {
    /** The wall clock can step, so a scheduled time is checked again at this interval. */
    private static final long MAX_SCHEDULE_DELAY_MILLIS = 1_000;

    /** A command's reply awaits the delivery of its effect to the rooms, unless a part takes longer than this. */
    private static final long DELIVERY_TIMEOUT_MICROS = 1_000_000;

    /** The fields of a {@link ShowTask} that can change. {@code revision} is -1 without a verdict. */
    private record TaskVersion(CloseEvidence.@Nullable Reason stopReason, int revision) {}

    /** A show with pending questions. */
    private final class ActiveShow {
        final String showId;
        final TimerQueue.Timer timer;
        final Map<Integer, TaskVersion> versionsByQuestion = new HashMap<>();
        final List<Runnable> deliveryActions = new ArrayList<>();
        boolean openingProposed;

        ActiveShow(String showId) {
            this.showId = showId;
            this.timer = timers.createTimer(() -> advanceShow(this));
        }
    }

    private final ShardState state;
    private final ShowRoots roots;
    private final CommitPipeline pipeline;
    private final ServiceClock clock;
    private final TimerQueue timers;
    private final QuestionAges ages;
    private final ReplicaEnvironment environment;
    private final Map<String, ActiveShow> activeShows = new HashMap<>();
    private Consumer<ShowTask> listener = _ -> {};

    ShowRootDriver(
            ShardState state,
            CommitPipeline pipeline,
            ServiceClock clock,
            TimerQueue timers,
            QuestionAges ages,
            ReplicaEnvironment environment) {
        this.state = state;
        this.roots = state.getShowRoots();
        this.pipeline = pipeline;
        this.clock = clock;
        this.timers = timers;
        this.ages = ages;
        this.environment = environment;
        roots.setListener(this::activateShow);
        roots.listPendingShows().forEach(this::activateShow);
    }

    @Override
    public void setListener(Consumer<ShowTask> newListener) {
        listener = newListener;
        roots.listPendingShows()
                .forEach(showId -> activateShow(showId).versionsByQuestion.clear());
    }

    @Override
    public void commitRuling(ShowRuling ruling) {
        pipeline.proposeRecord(new LogRecord.RuleShow(ruling));
        pipeline.expediteCommit();
    }

    @Override
    public void markDelivered(ShowVerdict verdict) {
        pipeline.proposeRecord(
                new LogRecord.MarkShowDelivered(verdict.getShowId(), verdict.getQuestion(), verdict.getRevision()));
        pipeline.expediteCommit();
    }

    boolean hasUndeliveredVerdict(String showId) {
        Room root = state.findRoom(showId);
        return root != null && roots.hasUndeliveredVerdict(root);
    }

    /** Returns whether {@code question} is due, and awaits only commits and deliveries. */
    boolean isAboutToOpen(String showId, int question) {
        Room root = state.findRoom(showId);
        return root != null
                && root.getLastRuled() == question - 1
                && root.getOpenQuestion() == null
                && roots.getPendingQuestions(showId).containsKey(question)
                && state.findWithheldRuling(showId) == 0
                && computeRemainingMillis(showId, question) <= 0;
    }

    /** Runs {@code action} once the rooms have every verdict of the show and any due question is open, or after a timeout. */
    void awaitDelivery(String showId, Runnable action) {
        if (isSettled(showId)) {
            action.run();
            return;
        }
        List<Runnable> actions = activateShow(showId).deliveryActions;
        actions.add(action);
        timers.createTimer(() -> {
                    if (actions.remove(action)) {
                        action.run();
                    }
                })
                .scheduleNoLaterThan(clock.readClock() + DELIVERY_TIMEOUT_MICROS);
    }

    private boolean isSettled(String showId) {
        NavigableMap<Integer, PendingShowQuestion> pending = roots.getPendingQuestions(showId);
        return pending.isEmpty() || !(hasUndeliveredVerdict(showId) || isAboutToOpen(showId, pending.firstKey()));
    }

    private long computeRemainingMillis(String showId, int question) {
        QuestionSettings settings = requireNonNull(state.getArchive().findStoredBody(showId, question));
        long openAtEpochMillis = requireNonNull(settings.getShowLink()).openAtEpochMillis();
        return openAtEpochMillis == 0 ? 0 : openAtEpochMillis - environment.readEpochMillis();
    }

    private ActiveShow activateShow(String showId) {
        ActiveShow show = activeShows.computeIfAbsent(showId, ActiveShow::new);
        show.timer.scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
        return show;
    }

    private void advanceShow(ActiveShow show) {
        NavigableMap<Integer, PendingShowQuestion> pending = roots.getPendingQuestions(show.showId);
        show.versionsByQuestion.keySet().retainAll(pending.keySet());
        if (pending.isEmpty()) {
            activeShows.remove(show.showId, show);
        } else {
            Room root = requireNonNull(state.findRoom(show.showId));
            pending.headMap(root.getLastQuestion(), true).values().stream()
                    .filter(question -> !roots.isDeliveryDeferred(root, question.question()))
                    .forEach(question -> publishTask(show, root, question));
            // An elimination needs the verdicts in the rooms, so their delivery precedes the next opening.
            if (pending.firstKey() > root.getLastQuestion()
                    && state.findWithheldRuling(show.showId) == 0
                    && !show.openingProposed) {
                openIfDue(show, pending.firstKey());
            }
        }
        if (!show.deliveryActions.isEmpty() && isSettled(show.showId)) {
            List<Runnable> actions = List.copyOf(show.deliveryActions);
            show.deliveryActions.clear();
            actions.forEach(Runnable::run);
        }
    }

    private void publishTask(ActiveShow show, Room root, PendingShowQuestion pending) {
        int question = pending.question();
        ShowVerdict verdict = question > root.getLastRuled() ? null : roots.readVerdict(show.showId, question);
        // A void is the only judgement of a show's open question.
        CloseEvidence.Reason stopReason = root.wasJudgedWhileOpen(question)
                ? CloseEvidence.Reason.VOIDED
                : pending.closedByHost() ? CloseEvidence.Reason.CLOSED_BY_HOST : null;
        TaskVersion version = new TaskVersion(stopReason, verdict == null ? -1 : verdict.getRevision());
        if (!version.equals(show.versionsByQuestion.put(question, version))) {
            listener.accept(new ShowTask(
                    requireNonNull(state.getArchive().getShows().findShow(show.showId)),
                    question,
                    roots.readOpeningBody(show.showId, question),
                    verdict == null
                            ? ages.getAge(show.showId, clock.readClock()).openedEarliest()
                            : null,
                    stopReason,
                    verdict));
        }
    }

    private void openIfDue(ActiveShow show, int question) {
        long remainingMillis = computeRemainingMillis(show.showId, question);
        if (remainingMillis > 0) {
            show.timer.scheduleNoLaterThan(
                    clock.readClock() + 1000 * Math.min(remainingMillis, MAX_SCHEDULE_DELAY_MILLIS));
            return;
        }
        QuestionSettings settings = requireNonNull(state.getArchive().findStoredBody(show.showId, question));
        show.openingProposed = true;
        ages.proposeReadings(pipeline);
        // The root opens its stored body, from which a player may be erased meanwhile.
        pipeline.proposeRecord(
                new LogRecord.OpenQuestion(
                        show.showId, question, settings.withPlayerLists(List.of(), null, settings.bodyHash())),
                _ -> {
                    show.openingProposed = false;
                    activateShow(show.showId);
                });
        pipeline.expediteCommit();
    }
}
