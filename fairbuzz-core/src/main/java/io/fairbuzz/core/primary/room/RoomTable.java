package io.fairbuzz.core.primary.room;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.primary.delivery.DeliveryCache;
import io.fairbuzz.core.primary.delivery.RulingPublisher;
import io.fairbuzz.core.primary.delivery.RulingReplay;
import io.fairbuzz.core.primary.delivery.StandingsPublisher;
import io.fairbuzz.core.primary.roster.Roster;
import io.fairbuzz.core.timing.QuestionAge;
import io.fairbuzz.core.timing.ServiceClock;
import io.fairbuzz.core.timing.Timeouts;
import io.fairbuzz.core.timing.TimerQueue;
import io.fairbuzz.core.wait.ShardMonitor;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rooms that are active on one primary. All others exist only in the committed state. */
public final class RoomTable {
    public final RecentRemovals removals = new RecentRemovals();
    public final StandingsPublisher standings;

    private final ShardState state;
    private final CommitPipeline pipeline;
    private final ReplicaEnvironment environment;
    private final ServiceClock clock;
    private final TimerQueue timers;
    private final ShardMonitor monitor;
    private final DeliveryCache cache;
    private final Map<String, PrimaryRoom> rooms = new HashMap<>();

    public RoomTable(
            ShardState state,
            CommitPipeline pipeline,
            ReplicaEnvironment environment,
            ServiceClock clock,
            TimerQueue timers,
            ShardMonitor monitor) {
        this.state = state;
        this.pipeline = pipeline;
        this.environment = environment;
        this.clock = clock;
        this.timers = timers;
        this.monitor = monitor;
        this.cache = new DeliveryCache(environment::getDeliveryCacheBytes);
        this.standings = new StandingsPublisher(state, environment, timers);
    }

    /** Call before the release of the seat is applied. */
    public void recordRemoval(String roomId, String playerId, DisconnectReason reason) {
        Room room = state.findRoom(roomId);
        removals.recordRemoval(roomId, playerId, room == null ? null : room.findSeat(playerId), reason);
    }

    public PrimaryRoom activateRoom(Room committed) {
        return rooms.computeIfAbsent(committed.getId(), roomId -> {
            RulingReplay replay = new RulingReplay(roomId, state, cache);
            RulingPublisher publisher = new RulingPublisher(roomId, state, replay, cache);
            return new PrimaryRoom(
                    new Roster(committed, state, environment, pipeline, clock, timers, monitor),
                    new ClosedQuestions(committed, state, pipeline, environment),
                    replay,
                    publisher,
                    standings,
                    state.getArchive(),
                    cache,
                    pipeline,
                    environment,
                    clock,
                    timers,
                    () -> {
                        rooms.remove(roomId);
                        publisher.clearWithheldRanking();
                    });
        });
    }

    /** Starts the question whose opening this primary proposed at {@code proposedAt}, and has just applied. */
    public void startRound(Room committed, long proposedAt) {
        activateRoom(committed)
                .startRound(
                        requireNonNull(committed.getOpenQuestion()),
                        QuestionAge.createProposed(proposedAt, clock.readClock()));
    }

    public @Nullable PrimaryRoom findRoom(String roomId) {
        return rooms.get(roomId);
    }

    public long findOldestRoundStart() {
        return rooms.values().stream()
                .mapToLong(PrimaryRoom::getRoundStartTime)
                .min()
                .orElse(Timeouts.NEVER);
    }

    public boolean isEmpty() {
        return rooms.isEmpty();
    }
}
