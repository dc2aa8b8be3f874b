package io.fairbuzz.core.primary.command;

import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.ShowParts;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomRanks;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.ShowPart;
import io.fairbuzz.core.model.ShowVerdict;
import io.fairbuzz.core.primary.room.PrimaryRoom;
import io.fairbuzz.core.show.PartReport;
import io.fairbuzz.core.show.PartReporter;
import io.fairbuzz.core.show.PartSeal;
import io.fairbuzz.core.show.RoomSeal;
import io.fairbuzz.core.show.ShowRooms;
import io.fairbuzz.core.timing.TimerQueue;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries out what the coordinators of shows ask of a primary's rooms. */
final class ShowRoomDriver implements ShowRooms, ShowParts.Listener {
    /** Drops the round of a deposed coordinator's request that came after the verdict. A current coordinator repeats its request. */
    private static final long ROUND_EXPIRY_MICROS = 120_000_000;

    private final PartRound.Context context;

    /** By the show's ID and question number, in the order of their arrival. */
    private final Map<QuestionId, PartRound> rounds = new LinkedHashMap<>();

    private final Map<QuestionId, Long> expiryTimes = new HashMap<>();
    private final TimerQueue.Timer expiryTimer;
    private final LostShowDetector lostShows;
    private final RegradeBatcher regrades;

    /** What the connections are owed for the verdict that is being applied. */
    private final Queue<Runnable> publications = new ArrayDeque<>();

    ShowRoomDriver(PartRound.Context context) {
        this.context = context;
        this.expiryTimer = context.timers().createTimer(this::dropExpiredRounds);
        this.lostShows = new LostShowDetector(context, (part, verdict) -> applyVerdict(part, verdict, () -> {}));
        this.regrades = new RegradeBatcher(context.environment(), this::commitVerdict);
        context.state().getShowParts().setListener(this);
    }

    @Override
    public void sealRooms(
            ShowPart part,
            QuestionSettings settings,
            @Nullable Long firstPromptEarliest,
            CloseEvidence.@Nullable Reason stopReason,
            Consumer<PartSeal> onSealed) {
        QuestionId id = new QuestionId(part.showId(), part.question());
        long expiresAt = context.clock().readClock() + ROUND_EXPIRY_MICROS;
        expiryTimes.put(id, expiresAt);
        expiryTimer.scheduleNoLaterThan(expiresAt);
        rounds.computeIfAbsent(id, _ -> new PartRound(context, part, settings, roomId -> isReservedBefore(id, roomId)))
                .sealRooms(firstPromptEarliest, stopReason, onSealed);
    }

    /** Returns whether a show's question is open in the room, or is the room's next one. */
    boolean isRoomReserved(String roomId) {
        return rounds.values().stream().anyMatch(round -> round.awaitsRoom(roomId));
    }

    /**
     * Shows get a room in the order of their openings, or each could hold a room that the other awaits. After a failover, their
     * requests arrive in any order.
     */
    private boolean isReservedBefore(QuestionId id, String roomId) {
        return rounds.entrySet().stream()
                .filter(entry -> entry.getValue().awaitsRoom(roomId))
                .min(Comparator.comparingLong(entry -> entry.getValue().getOpeningTime()))
                .filter(first -> !first.getKey().equals(id))
                .isPresent();
    }

    @Override
    public int countSealedRooms(ShowPart part) {
        PartRound round = rounds.get(new QuestionId(part.showId(), part.question()));
        return round == null ? 0 : round.countSealedRooms();
    }

    @Override
    public void storeRanks(PartSeal seal, List<RoomRanks> ranks, long cutoffMicros, Consumer<PartReport> onCommitted) {
        for (int index = 0; index < ranks.size(); index++) {
            int roomQuestion = seal.rooms().get(index).getHeader().summary().question();
            context.pipeline().proposeRecord(new LogRecord.StoreShowRanks(roomQuestion, ranks.get(index)));
        }
        context.pipeline().expediteCommit();
        scheduleReportStep(
                new PartReporter(context.state().getArchive(), cutoffMicros), seal.rooms(), ranks, 0, onCommitted);
    }

    @Override
    public void applyVerdict(ShowPart part, ShowVerdict verdict, Runnable onCommitted) {
        regrades.applyVerdict(part, verdict, onCommitted);
    }

    private void commitVerdict(ShowPart part, ShowVerdict verdict, Runnable onCommitted) {
        context.pipeline().proposeRecord(new LogRecord.ApplyShowVerdict(part.roomIds(), verdict), _ -> {
            rounds.remove(new QuestionId(part.showId(), part.question()));
            while (!publications.isEmpty()) {
                publications.remove().run();
            }
            onCommitted.run();
        });
        context.pipeline().expediteCommit();
    }

    @Override
    public void onSealed(String roomId, ShowLink link) {
        lostShows.scheduleCheck();
        PartRound round = rounds.get(new QuestionId(link.showId(), link.question()));
        if (round != null) {
            round.checkRoom(roomId);
        }
    }

    @Override
    public void onSealsImported() {
        lostShows.scheduleCheck();
    }

    @Override
    public void onReleased(String roomId, int question) {
        addPublication(roomId, room -> room.releaseRuling(question));
    }

    @Override
    public void onJudged(String roomId, int question) {
        addPublication(roomId, room -> room.announceOutcome(question));
    }

    private void addPublication(String roomId, Consumer<PrimaryRoom> action) {
        PrimaryRoom room = context.rooms().findRoom(roomId);
        if (room != null) {
            publications.add(() -> action.accept(room));
        }
    }

    /** The steps run while the ranks are being replicated. */
    private void scheduleReportStep(
            PartReporter reporter,
            List<RoomSeal> seals,
            List<RoomRanks> ranks,
            int startIndex,
            Consumer<PartReport> onCommitted) {
        context.timers()
                .createTimer(() -> {
                    int index = startIndex;
                    for (int cost = 0;
                            cost < PartRound.STEP_FACTOR * context.environment().getStepPlayerCount()
                                    && index < seals.size();
                            index++) {
                        reporter.addRoom(seals.get(index), ranks.get(index));
                        cost += PartRound.ROOM_COST + ranks.get(index).positions().length;
                    }
                    if (index < seals.size()) {
                        scheduleReportStep(reporter, seals, ranks, index, onCommitted);
                    } else if (seals.stream().allMatch(this::awaitsVerdict)) {
                        // No coordinator needs a report after the verdict, when answers may have been erased.
                        PartReport report = reporter.buildReport();
                        context.pipeline().runAfterCommit(() -> onCommitted.accept(report));
                    }
                })
                .scheduleNoLaterThan(TimerQueue.IMMEDIATELY);
    }

    private boolean awaitsVerdict(RoomSeal seal) {
        return context.state().findRoom(seal.getRoomId()) != null
                && context.state()
                                .getArchive()
                                .getShows()
                                .findVerdict(
                                        seal.getRoomId(),
                                        seal.getHeader().summary().question())
                        == null;
    }

    private void dropExpiredRounds() {
        long now = context.clock().readClock();
        expiryTimes.values().removeIf(expiresAt -> expiresAt <= now);
        rounds.entrySet()
                .removeIf(entry -> !expiryTimes.containsKey(entry.getKey())
                        && entry.getValue().isSealed());
        if (!rounds.isEmpty() || !expiryTimes.isEmpty()) {
            expiryTimer.scheduleNoLaterThan(now + ROUND_EXPIRY_MICROS);
        }
    }
}
