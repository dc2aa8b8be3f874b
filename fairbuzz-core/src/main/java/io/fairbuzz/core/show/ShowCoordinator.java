package io.fairbuzz.core.show;

import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.ChoiceCount;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.ShowPart;
import io.fairbuzz.core.model.ShowVerdict;
import io.fairbuzz.core.partition.RangePlanner;
import io.fairbuzz.core.partition.SortKeyRange;
import io.fairbuzz.core.timing.RemoteReading;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Carries out the {@link ShowTask}s of one root primary: open, seal, merge, store, commit and deliver. It logs no progress. Every
 * step is idempotent, and ranks are a function of the committed seals, so after a failure it starts the task again, as the next
 * primary would. See journal/decisions/show-merge.md.
 */
public final class ShowCoordinator {
    /** Above this, a merge saves more by a second ranker than by fewer messages. */
    static final int RANGE_ENTRY_COUNT = 32_768;

    private static final long RETRY_DELAY_MICROS = 25_000;

    private final ShowEnvironment environment;
    private final ShowRoot root;
    private final Map<ShowQuestionId, Attempt> attempts = new HashMap<>();

    public ShowCoordinator(ShowEnvironment environment, ShowRoot root) {
        this.environment = environment;
        this.root = root;
    }

    /** Abandons the earlier task of the same question. */
    public void startTask(ShowTask task) {
        Attempt attempt = new Attempt(task);
        Attempt previous = attempts.put(attempt.id, attempt);
        ShowVerdict verdict = task.verdict();
        if (verdict == null) {
            attempt.sealParts();
            return;
        }
        if (previous != null && previous.task.verdict() == null) {
            previous.finishStage(ShowEnvironment.Stage.COMMIT);
        }
        attempt.deliverVerdict(verdict);
    }

    private final class Attempt {
        final ShowTask task;
        final ShowQuestionId id;
        private final List<ShowPart> parts;
        private final List<Integer> shards;

        private long stageStartedAt = environment.readClock();

        Attempt(ShowTask task) {
            this.task = task;
            this.id = new ShowQuestionId(task.show().showId(), task.question());
            // Of one player's equal answers in two rooms, that in the room with the lower ID counts.
            this.parts = task.show().createParts(task.question()).values().stream()
                    .sorted(Comparator.comparing(part -> part.roomIds().getFirst()))
                    .toList();
            this.shards = parts.stream()
                    .map(part -> RoomIds.parseShard(part.roomIds().getFirst()))
                    .toList();
        }

        /** A part without a majority delays the ruling for as long as it lacks one. */
        void sealParts() {
            ReplyCollector<PartReply.Sealed> seals =
                    new ReplyCollector<>(PartReply.Sealed.class, parts.size(), this::mergeSeals, this::restartTask);
            for (int index = 0; index < parts.size(); index++) {
                openPart(index, seals.createCallback(index));
            }
        }

        private void openPart(int index, Consumer<PartReply> onSealed) {
            sendRequest(index, new PartRequest.ReadClock(), reply -> {
                if (reply instanceof PartReply.ClockReading(long clockId, long reading)) {
                    Long earliest = task.firstPromptEarliest();
                    long partEarliest = earliest == null
                            ? RemoteReading.NONE
                            : new RemoteReading(reading, environment.readClock()).getMinReading(earliest);
                    awaitSeal(
                            index,
                            new PartRequest.OpenPart(
                                    parts.get(index), task.settings(), clockId, partEarliest, task.stopReason()),
                            onSealed);
                } else {
                    scheduleRetry(() -> openPart(index, onSealed));
                }
            });
        }

        private void awaitSeal(int index, PartRequest request, Consumer<PartReply> onSealed) {
            sendRequest(index, request, reply -> {
                switch (reply) {
                    case PartReply.Sealed _ -> onSealed.accept(reply);
                    case PartReply.Pending _ -> awaitSeal(index, new PartRequest.AwaitSeal(id), onSealed);
                    default -> scheduleRetry(() -> openPart(index, onSealed));
                }
            });
        }

        private void mergeSeals(List<PartReply.Sealed> seals) {
            finishStage(ShowEnvironment.Stage.SEAL);
            CloseEvidence evidence = seals.stream()
                    .map(PartReply.Sealed::evidence)
                    .reduce(CloseEvidence::merge)
                    .orElseThrow();
            if (!evidence.reason().hasRanking()) {
                commitRuling(evidence, task.settings().answerWindowMicros(), List.of(), List.of());
                return;
            }
            // Only one ranker can see both answers of a player who is seated in two rooms.
            List<SortKeyRange> ranges = dropsRepeats()
                    ? List.of(SortKeyRange.ALL)
                    : RangePlanner.planRanges(
                            seals.stream().map(PartReply.Sealed::sample).toList(), RANGE_ENTRY_COUNT);
            rankRanges(ranges, false, ranked -> gradeAnswers(evidence, computeCutoffMicros(ranked), ranges));
        }

        private void rankRanges(
                List<SortKeyRange> ranges, boolean regraded, Consumer<List<PartReply.Ranked>> onRanked) {
            QuestionSettings.CloseAfter closeAfter = task.settings().closeAfter();
            int closingAnswerCount = closeAfter == null ? 0 : closeAfter.answerCount();
            ReplyCollector.sendRequests(
                    environment,
                    IntStream.range(0, ranges.size())
                            .mapToObj(index -> shards.get(Math.floorMod(id.hashCode() + index, shards.size())))
                            .toList(),
                    index -> new PartRequest.RankRange(
                            id, shards, ranges.get(index), dropsRepeats(), closingAnswerCount, regraded),
                    PartReply.Ranked.class,
                    guardCallback(onRanked),
                    this::restartTask);
        }

        private boolean dropsRepeats() {
            return !task.show().isPartitioned();
        }

        private long computeCutoffMicros(List<PartReply.Ranked> ranked) {
            QuestionSettings.CloseAfter closeAfter = task.settings().closeAfter();
            long closingMicros = ranked.stream()
                    .mapToInt(PartReply.Ranked::closingMicros)
                    .min()
                    .orElseThrow();
            return Math.min(
                    task.settings().answerWindowMicros(),
                    closingMicros + (closeAfter == null ? 0 : closeAfter.trailingMicros()));
        }

        /** Each room has graded its own answers, which is final unless the nearest number wins. The margins then need a second merge. */
        private void gradeAnswers(CloseEvidence evidence, long cutoffMicros, List<SortKeyRange> ranges) {
            AnswerKey key = Grader.findOverridingKey(task.settings(), null);
            if (key == null) {
                collectReports(evidence, cutoffMicros, false);
                return;
            }
            sendToAllParts(new PartRequest.FindNearestChoice(id), PartReply.NearestChoice.class, replies -> {
                String nearestChoice =
                        new Grader(key).findNearestChoice(replies.stream().map(PartReply.NearestChoice::choice));
                sendToAllParts(
                        new PartRequest.RegradeAnswers(id, nearestChoice),
                        PartReply.Done.class,
                        _ -> rankRanges(ranges, true, _ -> collectReports(evidence, cutoffMicros, true)));
            });
        }

        private void collectReports(CloseEvidence evidence, long cutoffMicros, boolean regraded) {
            finishStage(ShowEnvironment.Stage.MERGE);
            sendToAllParts(new PartRequest.CommitRanks(id, cutoffMicros, regraded), PartReply.Report.class, replies -> {
                List<PartReport> reports =
                        replies.stream().map(PartReply.Report::report).toList();
                countChoices(reports, cutoffMicros, choiceCounts -> {
                    finishStage(ShowEnvironment.Stage.STORE);
                    commitRuling(evidence, cutoffMicros, reports, choiceCounts);
                });
            });
        }

        /** A truncated report may omit a choice that others list, so the parts then count the most frequent ones again. */
        private void countChoices(List<PartReport> reports, long cutoffMicros, Consumer<List<ChoiceCount>> onCounted) {
            List<ChoiceCount> listed = ChoiceTally.sumCounts(reports.stream().map(PartReport::choiceCounts));
            if (reports.stream().noneMatch(PartReport::choicesTruncated)) {
                onCounted.accept(listed);
                return;
            }
            sendToAllParts(
                    new PartRequest.CountChoices(
                            id,
                            cutoffMicros,
                            listed.stream().map(ChoiceCount::choice).toList()),
                    PartReply.ChoiceCounts.class,
                    replies -> onCounted.accept(
                            ChoiceTally.sumCounts(replies.stream().map(PartReply.ChoiceCounts::counts))));
        }

        private void commitRuling(
                CloseEvidence evidence, long cutoffMicros, List<PartReport> reports, List<ChoiceCount> choiceCounts) {
            root.commitRuling(ShowRulings.buildRuling(
                    id, task.settings().answerWindowMicros(), evidence, cutoffMicros, reports, choiceCounts));
        }

        private <R extends PartReply> void sendToAllParts(
                PartRequest request, Class<R> replyType, Consumer<List<R>> onReplies) {
            ReplyCollector.sendRequests(
                    environment, shards, _ -> request, replyType, guardCallback(onReplies), this::restartTask);
        }

        void deliverVerdict(ShowVerdict verdict) {
            ReplyCollector<PartReply.Done> deliveries = new ReplyCollector<>(
                    PartReply.Done.class,
                    parts.size(),
                    _ -> {
                        finishStage(ShowEnvironment.Stage.DELIVER);
                        attempts.remove(id);
                        root.markDelivered(verdict);
                    },
                    this::restartTask);
            for (int index = 0; index < parts.size(); index++) {
                deliverToPart(index, verdict, deliveries.createCallback(index));
            }
        }

        private void deliverToPart(int index, ShowVerdict verdict, Consumer<PartReply> onDone) {
            sendRequest(index, new PartRequest.ApplyVerdict(parts.get(index), verdict), reply -> {
                if (reply instanceof PartReply.Done) {
                    onDone.accept(reply);
                } else {
                    scheduleRetry(() -> deliverToPart(index, verdict, onDone));
                }
            });
        }

        void finishStage(ShowEnvironment.Stage stage) {
            long now = environment.readClock();
            environment.observeStage(stage, now - stageStartedAt);
            stageStartedAt = now;
        }

        private void restartTask() {
            scheduleRetry(() -> startTask(task));
        }

        private void scheduleRetry(Runnable retry) {
            Consumer<Runnable> runIfCurrent = guardCallback(Runnable::run);
            environment.scheduleTask(RETRY_DELAY_MICROS, () -> runIfCurrent.accept(retry));
        }

        private void sendRequest(int index, PartRequest request, Consumer<PartReply> onReply) {
            environment.sendRequest(shards.get(index), request, guardCallback(onReply));
        }

        /** The result does nothing once another attempt has replaced this one. */
        @SuppressWarnings("ReferenceEquality")
        private <T> Consumer<T> guardCallback(Consumer<T> callback) {
            return value -> {
                if (attempts.get(id) == this) {
                    callback.accept(value);
                }
            };
        }
    }
}
