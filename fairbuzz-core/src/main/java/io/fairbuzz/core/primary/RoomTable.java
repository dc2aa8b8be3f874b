package io.fairbuzz.core.primary;

import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.timing.ServiceClock;
import io.fairbuzz.core.timing.TimerQueue;
import io.fairbuzz.core.wait.ShardMonitor;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The rooms that are active on one primary. All others exist only in the committed state. */
final class RoomTable {
    final RecentRemovals removals = new RecentRemovals();

    private final ShardState state;
    private final CommitPipeline pipeline;
    private final ReplicaEnvironment environment;
    private final ServiceClock clock;
    private final TimerQueue timers;
    private final ShardMonitor monitor;
    private final Map<String, PrimaryRoom> rooms = new HashMap<>();

    RoomTable(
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
    }

    PrimaryRoom activateRoom(Room committed) {
        return rooms.computeIfAbsent(committed.getId(), roomId -> {
            RulingReplay replay = new RulingReplay(roomId, state);
            return new PrimaryRoom(
                    new Roster(committed, state, environment, pipeline, clock, timers, monitor),
                    new ClosedQuestions(committed, state, pipeline, environment),
                    replay,
                    new RulingPublisher(roomId, state, replay),
                    state.getArchive(),
                    pipeline,
                    environment,
                    clock,
                    timers,
                    () -> rooms.remove(roomId));
        });
    }

    @Nullable
    PrimaryRoom findRoom(String roomId) {
        return rooms.get(roomId);
    }

    boolean isEmpty() {
        return rooms.isEmpty();
    }
}
