package io.fairbuzz.core.primary.command;

import io.fairbuzz.core.host.AwaitedPlayers;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.MediaProgress;
import io.fairbuzz.core.host.PrimaryControl;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.primary.room.PrimaryRoom;
import io.fairbuzz.core.primary.room.RoomTable;
import io.fairbuzz.core.timing.ServiceClock;
import io.fairbuzz.core.timing.TimerQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Carries out the effects of room administration on a primary's rounds and connections. */
record RoomControl(
        RoomTable rooms, CommitPipeline pipeline, ReplicaEnvironment environment, ServiceClock clock, TimerQueue timers)
        implements PrimaryControl {
    @Override
    public boolean hasPendingRecord(Predicate<LogRecord> filter) {
        return pipeline.hasPendingRecord(filter);
    }

    @Override
    public void sendRequest(int shard, HostRequest request, Consumer<HostReply> onReply) {
        // No timer runs once the term has ended.
        environment.sendRequest(
                shard,
                request,
                reply -> timers.createTimer(() -> onReply.accept(reply)).scheduleNoLaterThan(TimerQueue.IMMEDIATELY));
    }

    @Override
    public int getProtocolVersion() {
        return environment.getProtocolVersion();
    }

    @Override
    public long readClock() {
        return clock.readClock();
    }

    @Override
    public void commitRecord(LogRecord record, Consumer<Boolean> completion) {
        pipeline.proposeRecord(record, completion::accept);
        pipeline.expediteCommit();
    }

    @Override
    public void runAfterCommit(Runnable action) {
        pipeline.runAfterCommit(action);
        pipeline.expediteCommit();
    }

    @Override
    public void voidOpenQuestion(String roomId, int question) {
        withActiveRoom(roomId, room -> room.voidQuestion(question));
    }

    @Override
    public void closeOpenQuestion(String roomId, int question) {
        withActiveRoom(roomId, room -> room.closeQuestion(question));
    }

    @Override
    public AwaitedPlayers listAwaitedPlayers(String roomId, int question) {
        PrimaryRoom room = rooms.findRoom(roomId);
        return room == null ? AwaitedPlayers.NONE : room.listAwaitedPlayers(question);
    }

    @Override
    public void recordDisqualification(String roomId, int question, String playerId) {
        withActiveRoom(roomId, room -> room.recordDisqualification(question, playerId));
    }

    @Override
    public void removePlayer(String roomId, String playerId, boolean banned) {
        DisconnectReason reason = banned ? DisconnectReason.BANNED : DisconnectReason.REMOVED;
        rooms.recordRemoval(roomId, playerId, reason);
        withActiveRoom(roomId, room -> room.removePlayer(playerId, reason));
    }

    @Override
    public boolean removeSomeMembers(String roomId) {
        PrimaryRoom room = rooms.findRoom(roomId);
        return room != null && room.removeSomeMembers(rooms.standings.selectCloseReason(roomId));
    }

    @Override
    public void runAfterStandings(String roomId, Runnable action) {
        // A join that was admitted before the close's commit is welcomed only after a later one.
        runAfterCommit(() -> {
            withActiveRoom(roomId, PrimaryRoom::sendFinalResults);
            rooms.standings.runAfterPublication(roomId, action);
        });
    }

    @Override
    public void announceOutcome(String roomId, int question) {
        withActiveRoom(roomId, room -> room.announceOutcome(question));
    }

    @Override
    public void sendAnnouncements(String roomId) {
        withActiveRoom(roomId, PrimaryRoom::sendAnnouncements);
    }

    @Override
    public MediaProgress getMediaProgress(String roomId) {
        PrimaryRoom room = rooms.findRoom(roomId);
        return room == null ? MediaProgress.NO_PLAYERS : room.getMediaProgress();
    }

    private void withActiveRoom(String roomId, Consumer<PrimaryRoom> action) {
        PrimaryRoom room = rooms.findRoom(roomId);
        if (room != null) {
            action.accept(room);
        }
    }
}
