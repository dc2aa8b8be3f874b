package io.fairbuzz.server.api.show;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElseGet;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.JudgedRuling;
import io.fairbuzz.core.host.ListedQuestion;
import io.fairbuzz.core.log.Judgements;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.Attribution;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.core.model.ShowPart;
import io.fairbuzz.core.model.ShowRuling;
import io.fairbuzz.core.show.ShowRulings;
import io.fairbuzz.server.api.calls.FanOutCalls;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.Cancellation;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.RequestDispatcher;
import io.fairbuzz.server.api.rooms.RoomCreator;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Gathers from a show's parts what its root does not store: the whole ranking, single answers, late winners and successors. Thread-safe. */
public record ShowResults(ShardCalls shards, Executor workers) {
    /** {@code state} is the room's view, and {@code location} has the show's position and flag. */
    public record FoundAnswer(HostReply.ShowAnswer location, HostReply.AnswerState state) {}

    /** Returns the entries with the ranks after {@code offset}, in order. Those of a deleted room are missing. */
    public CompletableFuture<List<RankingEntry>> readRanking(
            ShowDefinition show, ShowRuling ruling, int offset, int limit) {
        int count = Math.min(limit, ruling.summary().rankedCount() - offset);
        if (count <= 0 || offset + count <= ruling.top().size()) {
            return completedFuture(count <= 0 ? List.of() : ruling.top().subList(offset, offset + count));
        }
        int partCount = show.createParts(ruling.summary().question()).size();
        return callParts(
                        show,
                        ruling.summary().question(),
                        part -> new HostRequest.ReadShowRanking(part, offset, count, partCount),
                        HostReply.ShowEntries.class)
                .thenApplyAsync(
                        replies -> replies.flatMap(reply -> reply.entries().stream())
                                .sorted(Comparator.comparingInt(RankingEntry::rank))
                                .toList(),
                        workers);
    }

    /** Of a player's answers in several rooms, returns the one that counts, unless {@code roomId} names a room of the show. */
    public CompletableFuture<FoundAnswer> findAnswer(
            ShowDefinition show, int question, String playerId, @Nullable String roomId) {
        return locateAnswer(show, question, playerId, roomId).thenCompose(location -> {
            String foundRoomId = requireNonNull(location.roomId());
            return shards.callRoom(
                            foundRoomId, new HostRequest.GetAnswer(foundRoomId, location.roomQuestion(), playerId))
                    .thenApply(reply -> new FoundAnswer(location, (HostReply.AnswerState) reply));
        });
    }

    /** The fastest is first. */
    public CompletableFuture<List<LateWinner>> listLateWinners(ShowDefinition show, int question) {
        return callParts(show, question, HostRequest.ListShowLateWinners::new, HostReply.ShowLateWinners.class)
                .thenApply(replies -> replies.flatMap(reply -> reply.winners().stream())
                        .sorted(Comparator.comparingLong(LateWinner::reactionMicros))
                        .toList());
    }

    /**
     * Appends the disqualification or regrade that {@code createJudgement} returns for the question's body, which is null if the question does not
     * exist. Starts again if another judgement is committed first. Must be called with the current {@link Cancellation} of {@code request}.
     */
    public CompletableFuture<HostReply.Judged> addJudgement(
            ApiRequest request,
            ShowDefinition show,
            int question,
            Function<@Nullable QuestionSettings, HostRequest.Judge> createJudgement) {
        return shards.callFencedDerived(
                        request,
                        show.showId(),
                        () -> findQuestion(show, question)
                                .thenComposeAsync(
                                        listed -> deriveCommand(show, listed, createJudgement.apply(listed.body())),
                                        workers))
                .thenApply(HostReply.Judged.class::cast);
    }

    /** The result has no body if the question does not exist. */
    private CompletableFuture<ListedQuestion> findQuestion(ShowDefinition show, int question) {
        return shards.callRoom(show.showId(), new HostRequest.GetShowQuestion(show.showId(), question, 0))
                .thenApply(reply -> ((HostReply.ShowQuestion) reply).listed())
                .exceptionallyCompose(failure -> RoomCreator.hasCode(failure, ErrorCode.QUESTION_NOT_FOUND)
                        ? completedFuture(new ListedQuestion(question, null, null, null, false))
                        : CompletableFuture.failedFuture(failure));
    }

    /**
     * Derives the sequence number and the outcome after {@code judge}. A repetition or a premature judgement gets the sequence number 0, which
     * is never appended. The root answers it, because it remembers the refusals of idempotency keys.
     */
    private CompletableFuture<HostRequest> deriveCommand(
            ShowDefinition show, ListedQuestion listed, HostRequest.Judge judge) {
        JudgedRuling judged = listed.ruling();
        int sequence = judged == null
                        || Judgements.findJudgement(judged.judgements(), judge.playerId(), judge.regrade()) != null
                ? 0
                : judged.judgements().size() + 1;
        StoredJudgement judgement = new StoredJudgement(
                sequence, judge.playerId(), judge.reason(), null, new Attribution(judge.actor(), 0), judge.regrade());
        if (sequence == 0) {
            return completedFuture(new HostRequest.DisqualifyInShow(show.showId(), judge.question(), judgement));
        }
        CompletableFuture<?> participation = judge.playerId() == null
                ? completedFuture(null)
                : locateAnswer(show, judge.question(), judge.playerId(), null);
        return participation
                .thenCompose(_ -> findOutcomeAfter(show, listed, judgement))
                .thenApply(outcome -> new HostRequest.DisqualifyInShow(
                        show.showId(), judge.question(), judgement.withOutcome(outcome)));
    }

    private CompletableFuture<QuestionOutcome> findOutcomeAfter(
            ShowDefinition show, ListedQuestion listed, StoredJudgement judgement) {
        JudgedRuling judged = requireNonNull(listed.ruling());
        CloseEvidence.Reason closeReason = judged.header().evidence().reason();
        boolean replacesWinner = judgement.playerId() == null
                ? closeReason.hasRanking() && !judged.outcome().voided()
                : judgement.playerId().equals(judged.outcome().getWinnerId());
        if (!replacesWinner) {
            return completedFuture(judged.outcome());
        }
        List<StoredJudgement> judgements = Stream.concat(judged.judgements().stream(), Stream.of(judgement))
                .toList();
        List<String> disqualified = List.copyOf(StoredJudgement.collectDisqualified(judgements));
        AnswerKey key = Grader.findOverridingKey(listed.body(), StoredJudgement.findRegradedKey(judgements));
        return callParts(
                        show,
                        listed.question(),
                        part -> new HostRequest.ListShowLeaders(part, disqualified, key),
                        HostReply.ShowLeaders.class)
                .thenApply(replies -> ShowRulings.selectWinner(
                        replies.flatMap(reply -> reply.leaders().stream()).toList(),
                        key,
                        requireNonNull(listed.body()).answerWindowMicros(),
                        closeReason));
    }

    private CompletableFuture<HostReply.ShowAnswer> locateAnswer(
            ShowDefinition show, int question, String playerId, @Nullable String roomId) {
        List<String> candidates = show.isPartitioned()
                ? List.of(show.selectPartition(playerId))
                : show.roomIds().stream()
                        .filter(candidate -> roomId == null || candidate.equals(roomId))
                        .toList();
        AtomicReference<ApiException> loss = new AtomicReference<>();
        return FanOutCalls.callEach(
                        new ShowDefinition(show.showId(), candidates, show.expectedPlayerCount())
                                .createParts(question)
                                .entrySet(),
                        part -> shards.callRooms(
                                        part.getKey(), new HostRequest.FindShowAnswer(part.getValue(), playerId))
                                .thenApply(HostReply.ShowAnswer.class::cast)
                                .exceptionallyCompose(failure -> recordLoss(failure, loss)))
                .thenApply(replies -> replies.stream()
                        // A lost room may hold the answer that counts, unless a ranked one is found.
                        .filter(reply -> reply.roomId() != null && (loss.get() == null || reply.position() > 0))
                        .max(Comparator.comparingInt(HostReply.ShowAnswer::position)
                                .thenComparing(HostReply.ShowAnswer::answered))
                        .orElseThrow(() -> requireNonNullElseGet(
                                loss.get(),
                                () -> ShardCalls.createRoomError(HostReply.Reason.PLAYER_NOT_FOUND, show.showId()))));
    }

    private static CompletableFuture<HostReply.ShowAnswer> recordLoss(
            Throwable failure, AtomicReference<ApiException> loss) {
        if (RequestDispatcher.unwrapFailure(failure) instanceof ApiException refusal
                && (refusal.getCode() == ErrorCode.NOT_IN_BACKUP || refusal.getCode() == ErrorCode.DATA_MAY_BE_LOST)) {
            loss.set(refusal);
            return completedFuture(new HostReply.ShowAnswer(null, 0, false, 0, false));
        }
        return CompletableFuture.failedFuture(failure);
    }

    private <R extends HostReply> CompletableFuture<Stream<R>> callParts(
            ShowDefinition show, int question, Function<ShowPart, HostRequest> createRequest, Class<R> replyType) {
        return FanOutCalls.callEach(
                        show.createParts(question).entrySet(),
                        part -> shards.callRooms(part.getKey(), createRequest.apply(part.getValue())))
                .thenApply(replies -> replies.stream().map(replyType::cast));
    }
}
