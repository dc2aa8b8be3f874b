package io.fairbuzz.core.primary.command;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.log.ShowDigest;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.ShowPart;
import io.fairbuzz.core.model.ShowRuling;
import io.fairbuzz.core.model.ShowVerdict;
import io.fairbuzz.core.timing.TimerQueue;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the roots about the seals that stay withheld, because a recovery or a restore may have lost a room's verdict, or the root's question. The room
 * would then never open another question, close, or erase a player. The root repeats a lost verdict, and a lost question is voided.
 */
final class LostShowDetector {
    private static final long CHECK_INTERVAL_MICROS = 10_000_000;
    private static final Set<HostReply.Reason> LOSS_REASONS =
            Set.of(HostReply.Reason.DATA_MAY_BE_LOST, HostReply.Reason.NOT_IN_BACKUP, HostReply.Reason.ROOM_DELETED);

    private final PartRound.Context context;
    private final ShardState state;
    private final BiConsumer<ShowPart, ShowVerdict> applyVerdict;
    private final TimerQueue.Timer timer;

    LostShowDetector(PartRound.Context context, BiConsumer<ShowPart, ShowVerdict> applyVerdict) {
        this.context = context;
        this.state = context.state();
        this.applyVerdict = applyVerdict;
        this.timer = context.timers().createTimer(this::queryRoots);
        if (!state.getWithheldRulings().getQuestionsByRoom().isEmpty()) {
            scheduleCheck();
        }
    }

    /** Call for each seal. */
    void scheduleCheck() {
        timer.scheduleNoLaterThan(context.clock().readClock() + CHECK_INTERVAL_MICROS);
    }

    private void queryRoots() {
        Map<QuestionId, List<RulingHeader>> sealsByQuestion = new LinkedHashMap<>();
        state.getWithheldRulings().getQuestionsByRoom().forEach((roomId, question) -> {
            RulingHeader header = state.getWithheldRulings().belongsToShow(roomId)
                    ? state.getArchive().findRuling(roomId, question)
                    : null;
            if (header != null && header.isSeal()) {
                ShowLink link = requireNonNull(header.show());
                sealsByQuestion
                        .computeIfAbsent(new QuestionId(link.showId(), link.question()), _ -> new ArrayList<>())
                        .add(header);
            }
        });
        sealsByQuestion.forEach((id, seals) -> {
            scheduleCheck();
            int revision = seals.stream()
                    .map(this::findVerdict)
                    .mapToInt(verdict -> verdict == null ? -1 : verdict.getRevision())
                    .min()
                    .orElseThrow();
            context.environment()
                    .sendRequest(
                            RoomIds.parseShard(id.roomId()),
                            new HostRequest.RequestShowVerdict(id.roomId(), id.question(), revision),
                            reply -> {
                                if (reply instanceof HostReply.Failure(HostReply.Reason reason)
                                        && LOSS_REASONS.contains(reason)) {
                                    // No timer runs once the term has ended.
                                    context.timers()
                                            .createTimer(() -> seals.forEach(seal -> voidSeal(id, seal)))
                                            .scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
                                }
                            });
        });
    }

    private @Nullable ShowVerdict findVerdict(RulingHeader seal) {
        return state.getArchive()
                .getShows()
                .findVerdict(seal.summary().roomId(), seal.summary().question());
    }

    private void voidSeal(QuestionId id, RulingHeader seal) {
        String roomId = seal.summary().roomId();
        if (state.findWithheldRuling(roomId) != seal.summary().question()) {
            return;
        }
        CloseEvidence evidence = CloseEvidence.createEmpty(CloseEvidence.Reason.VOIDED);
        RulingSummary summary = new RulingSummary(
                id.roomId(), id.question(), seal.summary().cutoffMicros(), null, 0, "", evidence.reason(), false);
        ShowRuling ruling = new ShowRuling(
                ShowDigest.addDigest(summary, List.of()), evidence, List.of(), null, 0, List.of(), 0, null);
        ShowVerdict earlier = findVerdict(seal);
        // A room's own routes show the correct choices, so it awaits the host's release. A partition has no routes.
        boolean released = !requireNonNull(seal.show()).onRelease() || RoomIds.isPartition(roomId);
        if (!released && earlier != null && earlier.isVoidedWithoutRanking()) {
            return;
        }
        // A verdict that the host has not released stays secret.
        applyVerdict.accept(
                new ShowPart(id.roomId(), id.question(), List.of(roomId)),
                new ShowVerdict(
                        ruling,
                        earlier == null ? 1 : earlier.judgementCount() + 1,
                        true,
                        null,
                        false,
                        List.of(),
                        released));
    }
}
