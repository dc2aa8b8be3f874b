package io.fairbuzz.core.primary.command;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.show.PartReply;
import io.fairbuzz.core.show.PartRequest;
import io.fairbuzz.core.show.PartServer;
import io.fairbuzz.core.show.ShowCoordinator;
import io.fairbuzz.core.show.ShowEnvironment;
import io.fairbuzz.core.show.ShowRooms;
import io.fairbuzz.core.show.ShowRoot;
import io.fairbuzz.core.timing.TimerQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Connects one primary's {@link ShowCoordinator} and {@link PartServer} to the other shards, until its term ends. */
final class ShowDispatcher implements ShowEnvironment {
    private final ReplicaEnvironment environment;
    private final TimerQueue timers;
    private final PartServer partServer;
    private boolean stopped;

    ShowDispatcher(ReplicaEnvironment environment, TimerQueue timers, ShowRoot root, ShowRooms rooms) {
        this.environment = environment;
        this.timers = timers;
        this.partServer = new PartServer(this, rooms);
        root.setListener(new ShowCoordinator(this, root)::startTask);
    }

    void serveRequest(HostRequest.CallPart call, Consumer<HostReply> reply) {
        partServer.serveRequest(call.request(), result -> reply.accept(new HostReply.PartResponse(result)));
    }

    void stop() {
        stopped = true;
    }

    @Override
    public long readClock() {
        return environment.readClock();
    }

    @Override
    public long getClockId() {
        return environment.getClockId();
    }

    @Override
    public void scheduleTask(long delayMicros, Runnable task) {
        timers.createTimer(task).scheduleNoLaterThan(readClock() + delayMicros);
    }

    @Override
    public void sendRequest(int shard, PartRequest request, Consumer<PartReply> onReply) {
        environment.sendRequest(
                shard,
                new HostRequest.CallPart(request),
                guardCallback(reply -> onReply.accept(
                        reply instanceof HostReply.PartResponse response ? response.reply() : new PartReply.Failed())));
    }

    @Override
    public <T> void computeInBackground(Supplier<T> computation, Consumer<T> onResult) {
        environment.computeInBackground(computation, guardCallback(onResult));
    }

    @Override
    public void observeStage(Stage stage, long durationMicros) {
        environment.observeShowStage(stage, durationMicros);
    }

    private <T> Consumer<T> guardCallback(Consumer<T> callback) {
        return value -> {
            if (!stopped) {
                callback.accept(value);
            }
        };
    }
}
