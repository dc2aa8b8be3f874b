package io.fairbuzz.core.show;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.grading.Grader;
import io.fairbuzz.core.partition.RunSlice;
import io.fairbuzz.core.timing.RemoteReading;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers the {@link PartRequest}s to one primary. It holds a part's run and incomplete ranks only in memory: a request that needs
 * what a failover has discarded fails, and the coordinator starts again.
 */
public final class PartServer {
    /** Below the time after which a sender suspects a paused primary. */
    private static final long POLL_TIMEOUT_MICROS = 1_000_000;

    /** Frees a part that a delayed request has opened again after its verdict, or whose root is lost. */
    private static final long IDLE_TIMEOUT_MICROS = 60_000_000;

    private final ShowEnvironment environment;
    private final ShowRooms rooms;
    private final Map<ShowQuestionId, OpenPart> parts = new HashMap<>();

    private static final class OpenPart {
        final long answerWindowMicros;

        /** Null unless the nearest number wins. */
        final @Nullable Grader nearestGrader;

        final List<Consumer<PartReply>> sealPolls = new ArrayList<>();
        long usedAt;
        boolean mergingRooms;

        @Nullable
        SealedPart sealedPart;

        /** Graded by the show's nearest choice, which decides the margins. */
        @Nullable
        SealedPart regradedPart;

        OpenPart(PartRequest.OpenPart request) {
            this.answerWindowMicros = request.settings().answerWindowMicros();
            this.nearestGrader = Grader.createForOutcome(Grader.findOverridingKey(request.settings(), null), null);
        }
    }

    public PartServer(ShowEnvironment environment, ShowRooms rooms) {
        this.environment = environment;
        this.rooms = rooms;
    }

    /** Calls {@code reply} once, unless the term ends first. */
    public void serveRequest(PartRequest request, Consumer<PartReply> reply) {
        switch (request) {
            case PartRequest.ReadClock _ ->
                reply.accept(new PartReply.ClockReading(environment.getClockId(), environment.readClock()));
            case PartRequest.OpenPart open -> openPart(open, reply);
            case PartRequest.AwaitSeal poll -> awaitSeal(poll.id(), reply);
            case PartRequest.RankRange rank -> new RangeRanker(environment, rank, reply).rankRange();
            case PartRequest.GetSlice get ->
                serveIfSealed(
                        get.id(),
                        get.regraded(),
                        reply,
                        (_, sealedPart) ->
                                reply.accept(new PartReply.Slice(RunSlice.of(sealedPart.getRun(), get.range()))));
            case PartRequest.AddRanks add ->
                serveIfSealed(
                        add.id(), add.regraded(), reply, (_, sealedPart) -> reply.accept(addRanks(sealedPart, add)));
            case PartRequest.CommitRanks commit ->
                serveIfSealed(
                        commit.id(),
                        commit.regraded(),
                        reply,
                        (open, sealedPart) -> commitRanks(open, sealedPart, commit, reply));
            case PartRequest.FindNearestChoice find ->
                serveIfSealed(
                        find.id(), false, reply, (open, sealedPart) -> findNearestChoice(open, sealedPart, reply));
            case PartRequest.RegradeAnswers regrade ->
                serveIfSealed(
                        regrade.id(),
                        false,
                        reply,
                        (open, sealedPart) -> regradeAnswers(open, sealedPart, regrade, reply));
            case PartRequest.CountChoices count ->
                serveIfSealed(count.id(), false, reply, (_, sealedPart) -> countChoices(sealedPart, count, reply));
            case PartRequest.ApplyVerdict apply -> {
                parts.remove(ShowQuestionId.of(apply.part()));
                rooms.applyVerdict(apply.part(), apply.verdict(), () -> reply.accept(new PartReply.Done()));
            }
        }
    }

    private void openPart(PartRequest.OpenPart request, Consumer<PartReply> reply) {
        if (request.clockId() != environment.getClockId()) {
            reply.accept(new PartReply.Failed());
            return;
        }
        ShowQuestionId id = ShowQuestionId.of(request.part());
        OpenPart open = parts.computeIfAbsent(id, _ -> {
            scheduleExpiry(id);
            return new OpenPart(request);
        });
        if (!open.mergingRooms) {
            rooms.sealRooms(
                    request.part(),
                    request.settings(),
                    request.firstPromptEarliest() == RemoteReading.NONE ? null : request.firstPromptEarliest(),
                    request.stopReason(),
                    seal -> mergeRooms(open, seal));
        }
        awaitSeal(id, reply);
    }

    private void mergeRooms(OpenPart open, PartSeal seal) {
        if (open.mergingRooms) {
            return;
        }
        open.mergingRooms = true;
        environment.computeInBackground(() -> SealedPart.of(seal), sealedPart -> {
            open.sealedPart = sealedPart;
            open.sealPolls.forEach(poll -> poll.accept(sealedPart.reply()));
            open.sealPolls.clear();
        });
    }

    private void awaitSeal(ShowQuestionId id, Consumer<PartReply> reply) {
        OpenPart open = findPart(id);
        if (open == null) {
            reply.accept(new PartReply.Failed());
        } else if (open.sealedPart != null) {
            reply.accept(open.sealedPart.reply());
        } else {
            List<Consumer<PartReply>> polls = open.sealPolls;
            polls.add(reply);
            environment.scheduleTask(POLL_TIMEOUT_MICROS, () -> {
                if (polls.remove(reply)) {
                    reply.accept(new PartReply.Pending());
                }
            });
        }
    }

    /** A slice can exceed the run only if a recovery has lost a seal since it was cut. The show then ranks nobody. */
    private static PartReply addRanks(SealedPart sealedPart, PartRequest.AddRanks request) {
        if (request.ranks().getEndPosition() > sealedPart.getRun().getEntryCount()) {
            return new PartReply.Failed();
        }
        sealedPart.ranks().addSlice(request.ranks());
        return new PartReply.Done();
    }

    private void findNearestChoice(OpenPart open, SealedPart sealedPart, Consumer<PartReply> reply) {
        if (!sealedPart.ranks().isComplete()) {
            reply.accept(new PartReply.Failed());
            return;
        }
        Grader grader = requireNonNull(open.nearestGrader);
        List<@Nullable String> choices = sealedPart.listCountedChoices(Long.MAX_VALUE);
        environment.<PartReply>computeInBackground(
                () -> new PartReply.NearestChoice(grader.findNearestChoice(choices.stream())), reply);
    }

    private void commitRanks(
            OpenPart open, SealedPart sealedPart, PartRequest.CommitRanks request, Consumer<PartReply> reply) {
        if (!sealedPart.ranks().isComplete()) {
            reply.accept(new PartReply.Failed());
            return;
        }
        rooms.storeRanks(
                sealedPart.seal(),
                sealedPart.splitRanks(open.answerWindowMicros),
                request.cutoffMicros(),
                report -> reply.accept(new PartReply.Report(report)));
    }

    /** The nearest choice is a function of the seals, so a repeated request keeps the run and the ranks that it has collected. */
    private void regradeAnswers(
            OpenPart open, SealedPart sealedPart, PartRequest.RegradeAnswers request, Consumer<PartReply> reply) {
        Grader grader = requireNonNull(open.nearestGrader).withNearestChoice(request.nearestChoice());
        environment.computeInBackground(() -> SealedPart.of(sealedPart.regradeSeal(grader)), regradedPart -> {
            if (open.regradedPart == null) {
                open.regradedPart = regradedPart;
            }
            reply.accept(new PartReply.Done());
        });
    }

    private void countChoices(SealedPart sealedPart, PartRequest.CountChoices request, Consumer<PartReply> reply) {
        if (!sealedPart.ranks().isComplete()) {
            reply.accept(new PartReply.Failed());
            return;
        }
        List<@Nullable String> choices = sealedPart.listCountedChoices(request.cutoffMicros());
        environment.<PartReply>computeInBackground(
                () -> new PartReply.ChoiceCounts(ChoiceTally.countCandidates(choices, request.choices())), reply);
    }

    private void serveIfSealed(
            ShowQuestionId id, boolean regraded, Consumer<PartReply> reply, BiConsumer<OpenPart, SealedPart> serve) {
        OpenPart open = findPart(id);
        SealedPart sealedPart = open == null ? null : regraded ? open.regradedPart : open.sealedPart;
        if (open == null || sealedPart == null) {
            reply.accept(new PartReply.Failed());
        } else {
            serve.accept(open, sealedPart);
        }
    }

    private @Nullable OpenPart findPart(ShowQuestionId id) {
        OpenPart open = parts.get(id);
        if (open != null) {
            open.usedAt = environment.readClock();
        }
        return open;
    }

    private void scheduleExpiry(ShowQuestionId id) {
        environment.scheduleTask(IDLE_TIMEOUT_MICROS, () -> {
            OpenPart open = parts.get(id);
            if (open != null && environment.readClock() - open.usedAt < IDLE_TIMEOUT_MICROS) {
                scheduleExpiry(id);
            } else {
                parts.remove(id);
            }
        });
    }
}
