package io.fairbuzz.server.api.calls;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest.PrepareOpenings;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.host.RevealTime;
import io.fairbuzz.core.timing.RemoteReading;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The earliest time, on this node's clock, at which any room of one bulk opening can reveal the correct choices. That is
 * one answer window after the first prompt in any room. In a survey, each shard states how soon its rooms can, and a
 * shard without a reply counts as revealed. A delay of any message only makes the time earlier, so every survey's result
 * stays valid. See journal/decisions/withheld-rulings.md. Thread-safe.
 */
public final class RevealBound {
    /** After the first shard's reply, the others are awaited for this long: longer than a failover, and shorter than a host client's attempt. */
    private static final long REPLY_TIMEOUT_MILLIS = 2500;

    /** The duration of a survey counts as a delay of every room, so a longer one is repeated once, with this timeout. */
    private static final long MAX_SURVEY_MILLIS = 200;

    /** A shard with one of these errors has no room that can be played. */
    private static final Set<ErrorCode> PERMANENT_ERRORS = Set.of(
            ErrorCode.ROOM_NOT_FOUND, ErrorCode.ROOM_READ_ONLY, ErrorCode.NOT_IN_BACKUP, ErrorCode.DATA_MAY_BE_LOST);

    /** One shard's reply. {@code earliestAt} is on this node's clock. */
    private record Report(long clockId, RemoteReading primaryClock, long earliestAt) {
        RevealTime convertTime(long localTime) {
            return new RevealTime(clockId, primaryClock.getMinReading(localTime));
        }
    }

    /** {@code result} never fails. */
    private record Survey(
            long startedAt, Map<Integer, CompletableFuture<Report>> reportsByShard, CompletableFuture<Long> result) {}

    /**
     * @param ready the linked questions that are opened, or can open
     * @param awaitedRulings the withheld rulings that linked questions wait for
     * @param mayFollowOpening whether a named room has the question, or a shard could not deny that
     */
    record Links(Set<QuestionId> ready, List<QuestionId> awaitedRulings, boolean mayFollowOpening) {}

    private final Map<Integer, PrepareOpenings> requestsByShard;
    private final BiFunction<Integer, PrepareOpenings, CompletableFuture<HostReply>> callShard;
    private long knownEarliestAt;
    private final Map<Integer, CompletableFuture<Report>> firstReportsByShard;

    /** The rulings that named rooms waited for in any survey. */
    private final Set<QuestionId> withheldRulings = ConcurrentHashMap.newKeySet();

    private final Set<QuestionId> readyLinks = ConcurrentHashMap.newKeySet();

    /** The latest result of all surveys so far. */
    private CompletableFuture<Long> surveyedEarliestAt;

    private boolean hasOpenedRoom;
    private volatile boolean hasEarlierOpening;

    /**
     * Starts the first survey.
     *
     * @param callShard must not throw
     * @param knownEarliestAt that of an earlier attempt, or {@link Long#MAX_VALUE}
     */
    public RevealBound(
            Map<Integer, PrepareOpenings> requestsByShard,
            BiFunction<Integer, PrepareOpenings, CompletableFuture<HostReply>> callShard,
            long knownEarliestAt) {
        this.requestsByShard = requestsByShard;
        this.callShard = callShard;
        this.knownEarliestAt = knownEarliestAt;
        Survey first = startSurvey();
        this.firstReportsByShard = first.reportsByShard();
        this.surveyedEarliestAt = repeatIfSlow(first);
    }

    /** Returns the time for the openings in {@code shard} that have not waited for a release. */
    public CompletableFuture<RevealTime> getRevealTime(int shard) {
        return convertEarliestTime(Objects.requireNonNull(firstReportsByShard.get(shard)));
    }

    /** Returns the time for openings that have waited. Unless a room has opened meanwhile, that wait is no delay of theirs. */
    public CompletableFuture<RevealTime> renewRevealTime(int shard) {
        synchronized (this) {
            if (!hasOpenedRoom && surveyedEarliestAt.isDone()) {
                surveyedEarliestAt = repeatIfSlow(startSurvey()).thenCombine(surveyedEarliestAt, Math::max);
            }
        }
        // The shard may have another primary, with another clock.
        return convertEarliestTime(requestReport(
                shard, Objects.requireNonNull(requestsByShard.get(shard)).retainQuestions(_ -> false)));
    }

    /** Returns the time on the clock of a primary that has just refused an opening with {@code reply}. */
    CompletableFuture<RevealTime> convertForSuccessor(HostReply.OpeningsPrepared reply) {
        return convertEarliestTime(completedFuture(createReport(reply, readClock())));
    }

    /** Returns what the surveys have learned of the {@code linked} questions, once the first has ended. */
    CompletableFuture<Links> describeLinks(List<QuestionId> linked) {
        return getEarliestTime()
                .thenApply(time -> new Links(
                        Set.copyOf(readyLinks),
                        linked.stream()
                                .map(id -> new QuestionId(id.roomId(), id.question() - 1))
                                .filter(withheldRulings::contains)
                                .toList(),
                        hasEarlierOpening || time <= readClock()));
    }

    /** Call before any opening, if another room may have the question although no survey can show that. */
    synchronized void assumeReveal() {
        knownEarliestAt = Math.min(knownEarliestAt, readClock());
    }

    /** Call when a room has the question. No later survey can then have a later result. */
    public synchronized void recordOpening() {
        hasOpenedRoom = true;
    }

    public synchronized CompletableFuture<Long> getEarliestTime() {
        long maxTime = knownEarliestAt;
        return surveyedEarliestAt.thenApply(time -> Math.min(time, maxTime));
    }

    private CompletableFuture<RevealTime> convertEarliestTime(CompletableFuture<Report> pendingReport) {
        return pendingReport.thenCompose(report -> getEarliestTime().thenApply(report::convertTime));
    }

    private CompletableFuture<Long> repeatIfSlow(Survey survey) {
        long startedAt = survey.startedAt();
        return survey.result()
                .thenCompose(time -> time > startedAt && readClock() - startedAt > MAX_SURVEY_MILLIS * 1000
                        ? startSurvey()
                                .result()
                                .completeOnTimeout(time, MAX_SURVEY_MILLIS, TimeUnit.MILLISECONDS)
                                .thenApply(repeated -> Math.max(time, repeated))
                        : completedFuture(time));
    }

    private Survey startSurvey() {
        long startedAt = readClock();
        Map<Integer, CompletableFuture<Report>> reportsByShard = new HashMap<>();
        requestsByShard.forEach((shard, request) -> reportsByShard.put(shard, requestReport(shard, request)));
        List<CompletableFuture<Long>> times = reportsByShard.values().stream()
                .map(pendingReport -> pendingReport.handle((report, failure) ->
                        failure == null ? report.earliestAt() : isPermanent(failure) ? Long.MAX_VALUE : startedAt))
                .toList();
        CompletableFuture<Long> result = CompletableFuture.allOf(times.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ ->
                        times.stream().mapToLong(CompletableFuture::join).min().orElse(Long.MAX_VALUE));
        for (CompletableFuture<Report> pendingReport : reportsByShard.values()) {
            pendingReport.thenRun(
                    () -> result.completeOnTimeout(startedAt, REPLY_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS));
        }
        return new Survey(startedAt, reportsByShard, result);
    }

    private CompletableFuture<Report> requestReport(int shard, PrepareOpenings request) {
        return requestReport(shard, request, readClock());
    }

    /** A room whose previous ruling is withheld has not opened the question, so the shard is asked again without it. */
    private CompletableFuture<Report> requestReport(int shard, PrepareOpenings request, long firstSentAt) {
        return callShard.apply(shard, request).thenCompose(reply -> {
            if (reply instanceof HostReply.WithheldRulings(List<QuestionId> withheld)) {
                withheldRulings.addAll(withheld);
                Set<QuestionId> blocked = WithheldRulingWaiter.collectNextQuestions(withheld);
                return requestReport(shard, request.retainQuestions(id -> !blocked.contains(id)), firstSentAt);
            }
            HostReply.OpeningsPrepared prepared = (HostReply.OpeningsPrepared) reply;
            readyLinks.addAll(prepared.readyLinks());
            if (prepared.secretMicros() < request.settings().answerWindowMicros()) {
                hasEarlierOpening = true;
            }
            return completedFuture(createReport(prepared, firstSentAt));
        });
    }

    private static Report createReport(HostReply.OpeningsPrepared reply, long sentAt) {
        return new Report(
                reply.clockId(),
                new RemoteReading(reply.reading(), readClock()),
                new RemoteReading(sentAt, 0).getMinReading(reply.secretMicros()));
    }

    private static boolean isPermanent(@Nullable Throwable failure) {
        return failure != null
                && failure.getCause() instanceof ApiException rejection
                && PERMANENT_ERRORS.contains(rejection.getCode());
    }

    private static long readClock() {
        return TimeUnit.NANOSECONDS.toMicros(System.nanoTime());
    }
}
