package io.fairbuzz.server.api.calls;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostReply.ShowQuestion.Phase;
import io.fairbuzz.core.host.ListedEvent;
import io.fairbuzz.core.host.ListedQuestion;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ApiRequest;
import io.fairbuzz.server.api.http.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Removes from a shard's replies what a read-only key must not learn: the correct and the chosen choices of an open
 * question, and all of a withheld ruling, whose question it sees as open. Any other key gets the replies unchanged.
 */
public final class ReadOnlyView {
    private final WithheldRulingWaiter waiter;
    private final boolean readOnly;
    private final long startNanos = System.nanoTime();

    /** Call at the start of {@code request}, from which a long poll's wait counts. */
    ReadOnlyView(WithheldRulingWaiter waiter, ApiRequest request) {
        this.waiter = waiter;
        this.readOnly = request.hasReadOnlyKey();
    }

    public CompletableFuture<HostReply> filterRuling(QuestionId id, HostReply reply, int waitMillis) {
        return reply instanceof HostReply.RulingPage
                ? isHidden(id, waitMillis).thenApply(hidden -> hidden ? new HostReply.Pending() : reply)
                : completedFuture(reply);
    }

    CompletableFuture<ListedQuestion> filterQuestion(String roomId, ListedQuestion question) {
        QuestionSettings body = question.body();
        if (!readOnly || body == null || (question.ruling() != null && body.withholding() == null)) {
            return completedFuture(question);
        }
        ListedQuestion open = toOpenQuestion(question, body);
        return question.ruling() == null
                ? completedFuture(open)
                : isHidden(new QuestionId(roomId, question.question()), 0)
                        .thenApply(hidden -> hidden ? open : question);
    }

    /** A scheduled question has no body, because even its prompt is secret. */
    public CompletableFuture<HostReply.ShowQuestion> filterShowQuestion(
            String showId, HostReply.ShowQuestion state, int waitMillis) {
        ListedQuestion listed = state.listed();
        if (!readOnly || state.phase() == Phase.PUBLISHED) {
            return completedFuture(state);
        }
        if (state.phase() == Phase.SCHEDULED) {
            return completedFuture(new HostReply.ShowQuestion(
                    Phase.SCHEDULED, new ListedQuestion(listed.question(), null, null, null, false), null));
        }
        var open = new HostReply.ShowQuestion(Phase.OPEN, toOpenQuestion(listed, requireNonNull(listed.body())), null);
        return state.phase() == Phase.OPEN
                ? completedFuture(open)
                : isHidden(new QuestionId(showId, listed.question()), waitMillis)
                        .thenApply(hidden ->
                                hidden ? open : new HostReply.ShowQuestion(Phase.PUBLISHED, listed, state.ruling()));
    }

    /** Only a room's last question can be open or withheld. */
    public CompletableFuture<HostReply.QuestionList> filterQuestions(String roomId, HostReply.QuestionList list) {
        if (list.questions().isEmpty()) {
            return completedFuture(list);
        }
        return filterQuestion(roomId, list.questions().getLast()).thenApply(last -> {
            List<ListedQuestion> questions = new ArrayList<>(list.questions());
            questions.set(questions.size() - 1, last);
            return new HostReply.QuestionList(questions, list.hasMore());
        });
    }

    public CompletableFuture<HostReply.AnswerState> filterAnswer(QuestionId id, HostReply.AnswerState answer) {
        return (answer.outcome() == null ? completedFuture(readOnly) : isHidden(id, 0))
                .thenApply(hidden -> hidden ? toPendingAnswer(answer) : answer);
    }

    public CompletableFuture<HostReply.AnswerList> filterAnswers(QuestionId id, HostReply.AnswerList answers) {
        return isHidden(id, 0).thenApply(hidden -> {
            if (hidden) {
                throw ShardCalls.createRoomError(HostReply.Reason.QUESTION_OPEN, id.roomId());
            }
            return answers;
        });
    }

    /** Ends a page that follows the position {@code after} before the first event of a withheld ruling. */
    public CompletableFuture<HostReply> filterFeed(int shard, long after, HostReply reply, int waitMillis) {
        if (!readOnly
                || !(reply instanceof HostReply.FeedPage page)
                || page.events().isEmpty()) {
            return completedFuture(reply);
        }
        return waiter.listWithheld(shard).thenApply(Set::copyOf).thenCompose(withheld -> {
            List<ListedEvent> shown = page.events().stream()
                    .takeWhile(event -> !withheld.contains(getQuestionId(event)))
                    .toList();
            if (shown.size() == page.events().size()) {
                return completedFuture(reply);
            }
            if (!shown.isEmpty()) {
                return completedFuture(
                        new HostReply.FeedPage(shown, shown.getLast().position(), true));
            }
            return isHidden(getQuestionId(page.events().getFirst()), waitMillis)
                    .thenCompose(hidden -> hidden
                            ? completedFuture(new HostReply.FeedPage(List.of(), after, false))
                            : filterFeed(shard, after, reply, waitMillis));
        });
    }

    /** Refuses a page with data of a withheld ruling. A checkpoint gains no question, so its retries end within one window. */
    public CompletableFuture<BackupPage> filterBackup(int shard, BackupPage page) {
        if (!readOnly || page.values().isEmpty()) {
            return completedFuture(page);
        }
        return waiter.listWithheld(shard).thenApply(Set::copyOf).thenApply(withheld -> {
            if (!withheld.isEmpty()
                    && page.hasQuestion((roomId, question) -> withheld.contains(new QuestionId(roomId, question)))) {
                throw new ApiException(
                        ErrorCode.RULING_WITHHELD,
                        "this page of shard=" + shard
                                + " holds a ruling that is withheld from read-only keys until its answer window has passed, or the host has released it; retry with the same checkpoint_id");
            }
            return page;
        });
    }

    private CompletableFuture<Boolean> isHidden(QuestionId id, int waitMillis) {
        return readOnly
                ? waiter.isWithheld(id, waitMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos))
                : completedFuture(false);
    }

    private static ListedQuestion toOpenQuestion(ListedQuestion question, QuestionSettings body) {
        QuestionSettings shown = body.withoutCorrectChoices();
        return new ListedQuestion(
                question.question(),
                body.withholding() == null ? shown : shown.withWithholding(body.withholding()),
                question.progress(),
                null,
                false);
    }

    private static QuestionId getQuestionId(ListedEvent event) {
        return new QuestionId(event.item().roomId(), event.item().question());
    }

    /** A ruling's flag depends on the next correct answer. */
    public static HostReply.AnswerState toPendingAnswer(HostReply.AnswerState state) {
        JudgedAnswer judged = state.judged() == null ? null : state.judged().withUnexplainedDelay(false);
        JudgedAnswer withoutChoice = judged == null
                ? null
                : new JudgedAnswer(
                        new Answer(judged.answer().reactionMicros(), null),
                        judged.refusal(),
                        judged.evidence(),
                        judged.mayFollowReveal(),
                        judged.disturbanceMask());
        return new HostReply.AnswerState(null, state.eligible(), state.passed(), withoutChoice, null, null);
    }
}
