package io.fairbuzz.core.host;

import io.fairbuzz.core.archive.ShowStore;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.ShowDefinition;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/** Orders the end of a show and that of its rooms, which are on other shards. After a failure, the host's retry or the next expiry check repeats a step. */
record ShowLifecycle(ShowStore store, PrimaryControl primary) {
    private static final Set<HostReply.Reason> ABSENCE_REASONS = Set.of(
            HostReply.Reason.ROOM_NOT_FOUND,
            HostReply.Reason.ROOM_DELETED,
            HostReply.Reason.NOT_IN_BACKUP,
            HostReply.Reason.DATA_MAY_BE_LOST);

    /** The partitions of a huge game have no retention period of their own. Runs {@code completion} once all have carried out the command, which is at once for any other room. */
    void sendToPartitions(String roomId, Function<String, HostRequest> createCommand, Runnable completion) {
        ShowDefinition show = RoomIds.isShow(roomId) ? store.findShow(roomId) : null;
        sendToEach(
                show == null || !show.isPartitioned() ? List.of() : show.roomIds(), createCommand, completion, _ -> {});
    }

    /**
     * Runs {@code completion} if every show of the closed room is closed too. Otherwise a disqualification could pass over the room's answers.
     * A partition is deleted only after the close of its show.
     */
    void requireClosedShows(String roomId, Runnable completion, Consumer<HostReply> onRefusal) {
        sendToEach(
                RoomIds.isVisible(roomId) ? store.listShowIds(roomId) : List.of(),
                HostRequest.RequireClosedShow::new,
                completion,
                onRefusal);
    }

    /** Calls one of the callbacks, once. An absent receiver counts as a success. */
    private void sendToEach(
            Collection<String> roomIds,
            Function<String, HostRequest> createCommand,
            Runnable completion,
            Consumer<HostReply> onFailure) {
        Set<String> remainingIds = new HashSet<>(roomIds);
        if (remainingIds.isEmpty()) {
            completion.run();
        }
        for (String roomId : roomIds) {
            primary.sendRequest(RoomIds.parseShard(roomId), createCommand.apply(roomId), reply -> {
                if (!remainingIds.remove(roomId)) {
                    return;
                }
                if (!(reply instanceof HostReply.Created
                        || (reply instanceof HostReply.Failure(HostReply.Reason reason)
                                && ABSENCE_REASONS.contains(reason)))) {
                    remainingIds.clear();
                    onFailure.accept(reply);
                } else if (remainingIds.isEmpty()) {
                    completion.run();
                }
            });
        }
    }
}
