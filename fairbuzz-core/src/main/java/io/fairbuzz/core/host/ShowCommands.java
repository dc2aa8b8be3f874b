package io.fairbuzz.core.host;

import static io.fairbuzz.core.log.LogRecord.IdentifiedWrite.wrapRecord;
import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.log.Judgements;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.log.ShowRoots;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.core.model.ShowLink;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The host's commands that only a show's root takes. As in {@link RoomCommands}, every reply follows a commit. */
public final class ShowCommands {
    /** Each room of a part holds a copy of an open question's prompt and correct choices. */
    private static final long MAX_PART_HEAP_BYTES = 128 << 20;

    private final ShardState state;
    private final ShowRoots roots;
    private final PrimaryControl primary;
    private final RoomCommands roomCommands;

    public ShowCommands(ShardState state, PrimaryControl primary, RoomCommands roomCommands) {
        this.state = state;
        this.roots = state.getShowRoots();
        this.primary = primary;
        this.roomCommands = roomCommands;
    }

    /** Returns false, and does nothing, if {@code request} is handled as for any room. {@code applied} is as in {@link WriteDeduplicator.Write}. */
    public boolean submitRequest(
            HostRequest request, @Nullable String writeId, boolean applied, Consumer<HostReply> reply) {
        switch (request) {
            case HostRequest.CreateShow create -> createShow(create, reply);
            case HostRequest.ScheduleShowQuestion _, HostRequest.CancelShowQuestion _
            when applied -> reply.accept(new HostReply.Created(true));
            case HostRequest.ScheduleShowQuestion schedule ->
                commitUnlessAnswered(
                        wrapRecord(writeId, new LogRecord.ScheduleShowQuestion(schedule.settings())),
                        () -> findScheduleReply(schedule),
                        reply);
            case HostRequest.CancelShowQuestion cancel ->
                commitUnlessAnswered(
                        wrapRecord(writeId, new LogRecord.CancelShowQuestion(cancel.showId(), cancel.question())),
                        () -> findCancelReply(cancel),
                        reply);
            case HostRequest.RequestShowVerdict check ->
                roomCommands.withQuestion(
                        check.showId(), check.question(), reply, root -> repeatDeliveryIfMissed(root, check, reply));
            case HostRequest.RequireClosedShow check ->
                primary.commitRecord(
                        new LogRecord.ConfirmLeadership(), _ -> reply.accept(requireClosedShow(check.showId())));
            case HostRequest.DisqualifyInShow judge -> disqualifyPlayer(judge, reply);
            case HostRequest.CloseQuestion close
            when RoomIds.isShow(close.roomId()) ->
                roomCommands.withQuestion(
                        close.roomId(),
                        close.question(),
                        reply,
                        _ -> primary.commitRecord(
                                new LogRecord.CloseShowQuestion(close.roomId(), close.question()),
                                _ -> reply.accept(new HostReply.Created(false))));
            default -> {
                return false;
            }
        }
        return true;
    }

    private void repeatDeliveryIfMissed(Room root, HostRequest.RequestShowVerdict request, Consumer<HostReply> reply) {
        int question = request.question();
        if (question <= root.getLastRuled()
                && !roots.getPendingQuestions(root.getId()).containsKey(question)
                && roots.readVerdict(root.getId(), question).getRevision() > request.revision()) {
            primary.commitRecord(new LogRecord.RepeatShowDelivery(root.getId(), question), _ -> {});
        }
        reply.accept(new HostReply.Created(false));
    }

    private HostReply requireClosedShow(String showId) {
        Room root = state.findRoom(showId);
        if (root == null) {
            return roomCommands.explainRejection(showId);
        }
        return root.isClosed() ? new HostReply.Created(false) : new HostReply.Failure(HostReply.Reason.SHOW_OPEN);
    }

    private void createShow(HostRequest.CreateShow create, Consumer<HostReply> reply) {
        String showId = create.show().showId();
        primary.commitRecord(
                roomCommands.omitIfDeleted(showId, new LogRecord.CreateShow(create.show(), create.metadata())),
                effective -> reply.accept(
                        state.findRoom(showId) == null
                                ? roomCommands.explainRejection(showId)
                                : new HostReply.Created(!effective)));
    }

    /**
     * Logs {@code record} only if {@code findReply} returns null, because a refused one may name an erased player. The commit proves that
     * the state was current, and the request may precede every pending record.
     */
    private void commitUnlessAnswered(
            LogRecord record, Supplier<@Nullable HostReply> findReply, Consumer<HostReply> reply) {
        HostReply known = findReply.get();
        if (known == null) {
            primary.commitRecord(
                    record,
                    effective ->
                            reply.accept(effective ? new HostReply.Created(false) : requireNonNull(findReply.get())));
        } else {
            primary.commitRecord(new LogRecord.ConfirmLeadership(), _ -> reply.accept(known));
        }
    }

    private @Nullable HostReply findScheduleReply(HostRequest.ScheduleShowQuestion request) {
        ShowLink link = request.getLink();
        Room root = state.findRoom(link.showId());
        if (root != null && link.question() <= roots.getLastQuestion(root)) {
            QuestionSettings stored = requireNonNull(state.getArchive().findStoredBody(link.showId(), link.question()));
            return stored.bodyHash().equals(request.settings().bodyHash())
                    ? new HostReply.Created(true)
                    : new HostReply.Failure(HostReply.Reason.BODY_DIFFERS);
        }
        if (root == null || !state.isPlayable(root)) {
            return roomCommands.explainRejection(link.showId());
        }
        if (roots.canSchedule(root, link)) {
            return fitsEveryPart(link.showId(), request.settings())
                    ? null
                    : new HostReply.Failure(HostReply.Reason.QUESTION_MEMORY_FULL);
        }
        if (link.question() > roots.getLastQuestion(root) + 1) {
            return new HostReply.Failure(HostReply.Reason.QUESTION_OUT_OF_ORDER);
        }
        return new HostReply.Failure(
                state.awaitsHostRelease(link.showId())
                        ? HostReply.Reason.RULING_UNRELEASED
                        : HostReply.Reason.PREVIOUS_QUESTION_OPEN);
    }

    /** A room lists only its own players, so the lists do not count. */
    private boolean fitsEveryPart(String showId, QuestionSettings settings) {
        long roomBytes = settings.withPlayerLists(List.of(), null, "").estimateHeapBytes();
        ShowDefinition show = requireNonNull(state.getArchive().getShows().findShow(showId));
        return roomBytes * show.roomIds().size() <= MAX_PART_HEAP_BYTES
                || show.createParts(0).values().stream()
                        .allMatch(part -> roomBytes * part.roomIds().size() <= MAX_PART_HEAP_BYTES);
    }

    private @Nullable HostReply findCancelReply(HostRequest.CancelShowQuestion request) {
        Room root = state.findRoom(request.showId());
        if (root == null) {
            return roomCommands.explainRejection(request.showId());
        }
        if (request.question() > roots.getLastQuestion(root)) {
            return roomCommands.explainMissingQuestion(root);
        }
        if (roots.canCancel(root, request.question())) {
            return null;
        }
        return new HostReply.Failure(
                request.question() <= root.getLastQuestion()
                        ? HostReply.Reason.QUESTION_OPEN
                        : HostReply.Reason.QUESTION_OUT_OF_ORDER);
    }

    private void disqualifyPlayer(HostRequest.DisqualifyInShow request, Consumer<HostReply> reply) {
        HostRequest.Judge judge = request.toJudge();
        commitUnlessAnswered(
                new LogRecord.DisqualifyInShow(request.showId(), request.question(), request.judgement()),
                () -> findDisqualificationReply(judge, request.judgement().sequence()),
                result -> reply.accept(
                        result instanceof HostReply.Created ? roomCommands.finishJudgement(judge, true) : result));
    }

    private @Nullable HostReply findDisqualificationReply(HostRequest.Judge judge, int sequence) {
        Room root = state.findRoom(judge.roomId());
        List<StoredJudgement> earlier = state.getArchive().listJudgements(judge.roomId(), judge.question());
        if (root == null
                || root.isClosed()
                || judge.question() > roots.getLastQuestion(root)
                || Judgements.findJudgement(earlier, judge.playerId(), judge.regrade()) != null) {
            return roomCommands.finishJudgement(judge, false);
        }
        if (judge.question() > root.getLastRuled()) {
            return new HostReply.Failure(HostReply.Reason.QUESTION_OPEN);
        }
        if (!Judgements.canAppend(earlier, judge.playerId(), judge.regrade())) {
            return new HostReply.Failure(
                    judge.regrade() == null ? HostReply.Reason.TOO_MANY_JUDGEMENTS : HostReply.Reason.REGRADE_CONFLICT);
        }
        return sequence == earlier.size() + 1 ? null : new HostReply.FencingTokenStale();
    }
}
