package io.fairbuzz.core.primary.command;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.ShowSlot;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.Seat;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.ShowPart;
import io.fairbuzz.core.model.Withholding;
import io.fairbuzz.core.primary.age.QuestionAges;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.primary.room.PrimaryRoom;
import io.fairbuzz.core.primary.room.RoomTable;
import io.fairbuzz.core.show.PartSeal;
import io.fairbuzz.core.show.RoomSeal;
import io.fairbuzz.core.timing.ServiceClock;
import io.fairbuzz.core.timing.TimerQueue;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens one question of a show in a primary's rooms, and collects their seals. It works in steps, so that other rooms do not wait. */
final class PartRound {
    /** A room that is busy with another question for this long leaves the show without a ranking. */
    private static final long BUSY_TIMEOUT_MICROS = 60_000_000;

    private static final long BUSY_CHECK_INTERVAL_MICROS = 20_000;

    /** A step handles this many times {@link ReplicaEnvironment#getStepPlayerCount} answers, and a room counts as {@link #ROOM_COST} of them. */
    static final int STEP_FACTOR = 8;

    static final int ROOM_COST = 16;

    /** The parts of a primary that a round uses. */
    record Context(
            ShardState state,
            RoomTable rooms,
            CommitPipeline pipeline,
            ServiceClock clock,
            TimerQueue timers,
            QuestionAges ages,
            ReplicaEnvironment environment) {}

    private final Context context;
    private final ShardState state;
    private final ShowPart part;
    private final QuestionSettings settings;
    private final ShowLink link;
    private final Set<String> excludedPlayers;
    private final @Nullable Set<String> allowedPlayers;
    private final Predicate<String> isReservedEarlier;
    private final long busyDeadline;
    private final TimerQueue.Timer stepTimer;
    private final TimerQueue.Timer busyTimer;
    private final SequencedSet<String> dueRoomIds;
    private final Set<String> busyRoomIds = new LinkedHashSet<>();

    /** The rooms whose opening or skip is not committed yet. */
    private final Set<String> proposedRoomIds = new HashSet<>();

    private final Set<String> unsealedRoomIds;
    private final Map<String, RoomSeal> sealsByRoom = new HashMap<>();
    private CloseEvidence evidence = CloseEvidence.createEmpty(CloseEvidence.Reason.ALL_RESPONDED);
    private @Nullable Long firstPromptEarliest;
    private CloseEvidence.@Nullable Reason stopReason;
    private @Nullable Consumer<PartSeal> onSealed;

    /** {@code isReservedEarlier} tells whether an earlier round awaits a room. */
    PartRound(Context context, ShowPart part, QuestionSettings settings, Predicate<String> isReservedEarlier) {
        this.isReservedEarlier = isReservedEarlier;
        this.context = context;
        this.state = context.state();
        this.part = part;
        this.settings = settings;
        this.link = requireNonNull(settings.getShowLink());
        this.excludedPlayers = new HashSet<>(settings.excludedPlayers());
        this.allowedPlayers = settings.allowedPlayers() == null ? null : new HashSet<>(settings.allowedPlayers());
        this.busyDeadline = context.clock().getServiceTime() + BUSY_TIMEOUT_MICROS;
        this.stepTimer = context.timers().createTimer(this::runStep);
        this.busyTimer = context.timers().createTimer(this::checkBusyRooms);
        this.unsealedRoomIds = new LinkedHashSet<>(part.roomIds());
        this.dueRoomIds = new LinkedHashSet<>(part.roomIds());
    }

    /** See {@link ShowRooms#sealRooms}. */
    void sealRooms(
            @Nullable Long newFirstPromptEarliest,
            CloseEvidence.@Nullable Reason newStopReason,
            Consumer<PartSeal> callback) {
        if (newFirstPromptEarliest != null) {
            firstPromptEarliest = firstPromptEarliest == null
                    ? newFirstPromptEarliest
                    : Math.max(firstPromptEarliest, newFirstPromptEarliest);
        }
        if (newStopReason != null && stopReason != newStopReason && stopReason != CloseEvidence.Reason.VOIDED) {
            stopReason = newStopReason;
            dueRoomIds.addAll(unsealedRoomIds);
        }
        onSealed = callback;
        stepTimer.scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
    }

    /** Returns a time before the show's opening. A root that has lost that time has failed since, so its question counts as the oldest. */
    long getOpeningTime() {
        return firstPromptEarliest == null ? Long.MIN_VALUE : firstPromptEarliest;
    }

    boolean isSealed() {
        return unsealedRoomIds.isEmpty();
    }

    boolean awaitsRoom(String roomId) {
        return unsealedRoomIds.contains(roomId);
    }

    int countSealedRooms() {
        return part.roomIds().size() - unsealedRoomIds.size();
    }

    /** Looks at the room again in the next step. */
    void checkRoom(String roomId) {
        dueRoomIds.add(roomId);
        stepTimer.scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
    }

    private void checkBusyRooms() {
        busyRoomIds.forEach(this::checkRoom);
        busyRoomIds.clear();
    }

    private void runStep() {
        for (int cost = 0;
                cost < STEP_FACTOR * context.environment().getStepPlayerCount() && !dueRoomIds.isEmpty();
                cost += ROOM_COST) {
            String roomId = dueRoomIds.removeFirst();
            if (unsealedRoomIds.contains(roomId) && !proposedRoomIds.contains(roomId)) {
                advanceRoom(roomId);
                RoomSeal seal = sealsByRoom.get(roomId);
                cost += seal == null ? 0 : seal.getHeader().summary().rankedCount();
            }
        }
        Consumer<PartSeal> callback = onSealed;
        if (!dueRoomIds.isEmpty()) {
            stepTimer.scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
        } else if (unsealedRoomIds.isEmpty() && callback != null) {
            onSealed = null;
            callback.accept(new PartSeal(
                    part.roomIds().stream()
                            .map(sealsByRoom::get)
                            .filter(Objects::nonNull)
                            .toList(),
                    evidence));
        }
    }

    private void advanceRoom(String roomId) {
        Room room = state.findRoom(roomId);
        ShowSlot slot =
                room == null ? null : state.getArchive().getShows().findSlot(roomId, part.showId(), part.question());
        if (room == null && state.getArchive().getRooms().isDeleted(roomId)) {
            finishRoom(roomId, CloseEvidence.createEmpty(CloseEvidence.Reason.ALL_RESPONDED));
        } else if (room == null) {
            // The commit proves that the room is absent. A recovery may have lost it, with its answers.
            proposeRecord(roomId, new LogRecord.ConfirmLeadership(), _ -> {
                if (state.findRoom(roomId) == null) {
                    finishRoom(roomId, CloseEvidence.createEmpty(CloseEvidence.Reason.TIME_LIMIT));
                }
            });
        } else if (slot == null) {
            startRoom(room);
        } else if (slot.skipReason() != null) {
            finishRoom(roomId, describeSkippedRoom(room, slot.skipReason()));
        } else if (room.findOpenQuestion(slot.roomQuestion()) == null) {
            collectSeal(roomId, slot.roomQuestion());
        } else if (stopReason == CloseEvidence.Reason.VOIDED) {
            context.rooms().activateRoom(room).voidQuestion(slot.roomQuestion());
        } else if (stopReason != null) {
            context.rooms().activateRoom(room).closeQuestion(slot.roomQuestion());
        }
    }

    /** The room never learned who is eligible, so all of its players count as missing. */
    private static CloseEvidence describeSkippedRoom(Room room, CloseEvidence.Reason reason) {
        int missingCount = reason.mayLackAnswers() ? room.getSeats().size() : 0;
        return new CloseEvidence(reason, 0, 0, missingCount, 0, Durations.UNKNOWN, missingCount);
    }

    private void startRoom(Room room) {
        if (state.mayLackRecords(room.getId())) {
            skipRoom(room, room.isClosed() ? CloseEvidence.Reason.ALL_RESPONDED : CloseEvidence.Reason.TIME_LIMIT);
        } else if (room.isClosed()) {
            skipRoom(room, CloseEvidence.Reason.ALL_RESPONDED);
        } else if (room.getOpenQuestion() == null
                && state.getWithheldRulings().findQuestion(room.getId()) == 0
                && !isReservedEarlier.test(room.getId())) {
            openQuestion(room);
        } else if (stopReason != null) {
            skipRoom(room, stopReason);
        } else if (context.clock().getServiceTime() >= busyDeadline) {
            skipRoom(room, CloseEvidence.Reason.TIME_LIMIT);
        } else {
            busyRoomIds.add(room.getId());
            busyTimer.scheduleNoLaterThan(context.clock().readClock() + BUSY_CHECK_INTERVAL_MICROS);
        }
    }

    private void skipRoom(Room room, CloseEvidence.Reason reason) {
        proposeRecord(room.getId(), new LogRecord.SkipShowQuestion(room.getId(), link, reason), _ -> {});
    }

    private void openQuestion(Room room) {
        String roomId = room.getId();
        context.ages().proposeReadings(context.pipeline());
        long proposedAt = context.clock().readClock();
        long delayMicros =
                firstPromptEarliest == null ? Durations.UNKNOWN : Math.max(0, proposedAt - firstPromptEarliest);
        // The show applies the cutoff of buzzer mode, so a room ranks every accepted answer.
        QuestionSettings roomSettings = new QuestionSettings(
                settings.promptJson(),
                settings.answerWindowMicros(),
                settings.minReactionMicros(),
                settings.correctChoices(),
                null,
                selectPlayers(room, excludedPlayers),
                allowedPlayers == null ? null : selectPlayers(room, allowedPlayers),
                settings.bodyHash(),
                Withholding.createForShow(link.withOpeningDelay(delayMicros)),
                settings.scoring());
        proposeRecord(roomId, new LogRecord.OpenQuestion(roomId, room.getLastRuled() + 1, roomSettings), effective -> {
            if (effective) {
                context.rooms().startRound(requireNonNull(state.findRoom(roomId)), proposedAt);
            }
        });
    }

    /** Returns the listed players who can have a seat in the room when a record that is proposed now applies. */
    private List<String> selectPlayers(Room room, Set<String> listed) {
        if (listed.isEmpty()) {
            return List.of();
        }
        PrimaryRoom active = context.rooms().findRoom(room.getId());
        return Stream.concat(
                        room.getSeats().stream().map(Seat::playerId),
                        active == null ? Stream.empty() : active.listMemberIds())
                .filter(listed::contains)
                .distinct()
                .sorted()
                .toList();
    }

    private void proposeRecord(String roomId, LogRecord record, CommitPipeline.Completion completion) {
        proposedRoomIds.add(roomId);
        context.pipeline().proposeRecord(record, effective -> {
            completion.complete(effective);
            proposedRoomIds.remove(roomId);
            checkRoom(roomId);
        });
        context.pipeline().expediteCommit();
    }

    private void collectSeal(String roomId, int question) {
        RulingHeader header = state.getArchive().findRuling(roomId, question);
        // Only a deposed coordinator asks after the verdict, when answers may have been erased.
        if (header != null
                && header.summary().rankedCount() > 0
                && state.getArchive().getShows().findVerdict(roomId, question) == null) {
            sealsByRoom.put(roomId, new RoomSeal(state.getArchive(), header));
        }
        // Without a ruling, a recovery has discarded the open question.
        finishRoom(
                roomId,
                header == null ? CloseEvidence.createEmpty(CloseEvidence.Reason.TIME_LIMIT) : header.evidence());
    }

    private void finishRoom(String roomId, CloseEvidence roomEvidence) {
        unsealedRoomIds.remove(roomId);
        evidence = evidence.merge(roomEvidence);
    }
}
