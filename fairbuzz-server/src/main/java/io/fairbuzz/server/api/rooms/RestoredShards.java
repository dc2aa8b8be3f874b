package io.fairbuzz.server.api.rooms;

import io.fairbuzz.core.archive.RestorePage;
import io.fairbuzz.core.archive.RestoreProgress;
import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.HistoryOffsets;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.api.calls.ShardCalls;
import io.fairbuzz.server.api.http.ApiException;
import io.fairbuzz.server.api.http.ErrorCode;
import io.fairbuzz.server.api.http.RequestDispatcher;
import io.fairbuzz.server.cluster.map.ClusterView;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** This node's knowledge of the cluster's restored shards. A cluster without any causes no request. Thread-safe. */
public final class RestoredShards {
    private static final long POLL_INTERVAL_MILLIS = 1000;
    /** The status must not wait for an unavailable shard, which is a risk of its own. */
    private static final long STATUS_TIMEOUT_MILLIS = 1000;

    private final ShardCalls shards;
    private final ClusterView cluster;
    private final Executor pollDelay;
    /** Describes the backup, but not the current phase: a recovery can lose the end of a restore. */
    private final Map<Integer, HostReply.RestoreState> finishedStates = new ConcurrentHashMap<>();

    /** Polls until every restore has finished, or {@code workers} discards its tasks. */
    public RestoredShards(ShardCalls shards, ClusterView cluster, Executor workers) {
        this.shards = shards;
        this.cluster = cluster;
        this.pollDelay = CompletableFuture.delayedExecutor(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS, workers);
        pollDelay.execute(this::pollShards);
    }

    /** Returns the progress after the page. Unless it is the page that the shard expects, it has no effect. */
    public CompletableFuture<RestoreProgress> importPage(
            int shard, String backupId, int index, boolean isLast, List<StoredValue> values) {
        long minResumePosition = HistoryOffsets.generateFeedOffset(new SecureRandom());
        return shards.callRooms(
                        shard,
                        new HostRequest.ImportPage(new RestorePage(backupId, index, isLast, minResumePosition, values)))
                .thenApply(reply -> ((HostReply.RestoreState) reply).progress());
    }

    /** Returns the newest claim of {@code keyHash} in the backup, unless the backup lacks its room. Fails while a restore is unfinished. */
    public CompletableFuture<Optional<RoomClaim>> findClaim(String keyHash) {
        List<Integer> shardIds = listShardIds().stream()
                .filter(shard -> !finishedStates.containsKey(shard)
                        || finishedStates.get(shard).hasRoomClaims())
                .toList();
        return RoomClaims.findLastClaim(shards, shardIds, keyHash).thenCompose(this::resolveClaim);
    }

    /** Follows the successors of a room that a recovery has lost, up to one that is in the backup. */
    private CompletableFuture<Optional<RoomClaim>> resolveClaim(Optional<RoomClaim> claim) {
        if (claim.isEmpty()) {
            return CompletableFuture.completedFuture(claim);
        }
        String roomId = claim.get().roomId();
        List<Integer> shardIds = listShardIds().stream()
                .filter(shard -> shard == RoomIds.parseShard(roomId))
                .toList();
        return isInBackup(roomId)
                .thenCompose(isInBackup -> isInBackup
                        ? CompletableFuture.completedFuture(claim)
                        : RoomClaims.findLastClaim(shards, shardIds, RoomClaim.computeSuccessorKeyHash(roomId))
                                .thenCompose(successor -> resolveClaim(successor.map(next ->
                                        new RoomClaim(next.roomId(), claim.get().bodyHash())))));
    }

    /** A key is stored before its room, and exported after it. A deleted room is in the backup. */
    private CompletableFuture<Boolean> isInBackup(String roomId) {
        return shards.callRooms(RoomIds.parseShard(roomId), new HostRequest.GetRoom(roomId))
                .thenApply(_ -> true)
                .exceptionallyCompose(
                        failure -> RequestDispatcher.unwrapFailure(failure) instanceof ApiException refusal
                                        && (refusal.getCode() == ErrorCode.NOT_IN_BACKUP
                                                || refusal.getCode() == ErrorCode.ROOM_DELETED)
                                ? CompletableFuture.completedFuture(refusal.getCode() == ErrorCode.ROOM_DELETED)
                                : CompletableFuture.failedFuture(failure));
    }

    /** Returns the sentences for the cluster's status. */
    public CompletableFuture<List<String>> listRisks() {
        return readPhases().thenApply(phases -> {
            phases.values().removeAll(List.of(RestoreProgress.Phase.UNRECORDED, RestoreProgress.Phase.FINISHED));
            return phases.isEmpty()
                    ? List.of()
                    : List.of("The restore of shards " + phases.keySet()
                            + " has not finished, so their rooms get 503. Run `fairbuzz restore` to its end.");
        });
    }

    private List<Integer> listShardIds() {
        return cluster.getShardIds().stream().takeWhile(cluster::isReadOnly).toList();
    }

    /** Omits the shards that do not answer. */
    private CompletableFuture<Map<Integer, RestoreProgress.Phase>> readPhases() {
        Map<Integer, RestoreProgress.Phase> phases = new ConcurrentHashMap<>();
        return CompletableFuture.allOf(listShardIds().stream()
                        .map(shard -> readState(shard)
                                .thenAccept(state ->
                                        phases.put(shard, state.progress().phase())))
                        .toArray(CompletableFuture[]::new))
                .orTimeout(STATUS_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .handle((_, _) -> new TreeMap<>(phases));
    }

    private CompletableFuture<HostReply.RestoreState> readState(int shard) {
        return shards.callRooms(shard, new HostRequest.GetRestoreState()).thenApply(reply -> {
            HostReply.RestoreState state = (HostReply.RestoreState) reply;
            if (state.progress().phase() == RestoreProgress.Phase.FINISHED) {
                finishedStates.put(shard, state);
            }
            return state;
        });
    }

    private void pollShards() {
        List<Integer> shardIds = cluster.getShardIds();
        if (shardIds.isEmpty()
                || !shardIds.stream().filter(cluster::isReadOnly).allMatch(finishedStates::containsKey)) {
            readPhases().thenAccept(this::finishUnrecordedRestore).whenCompleteAsync((_, _) -> pollShards(), pollDelay);
        }
    }

    /**
     * Records the end of a restore by release 0.2.0 or earlier. A shard without rooms in that backup looks like one that awaits its
     * restore, so those are finished first, while another shard still shows the earlier import.
     */
    private void finishUnrecordedRestore(Map<Integer, RestoreProgress.Phase> phases) {
        if (phases.size() == listShardIds().size() && phases.containsValue(RestoreProgress.Phase.UNRECORDED)) {
            RestoreProgress.Phase duePhase = phases.containsValue(RestoreProgress.Phase.EMPTY)
                    ? RestoreProgress.Phase.EMPTY
                    : RestoreProgress.Phase.UNRECORDED;
            phases.forEach((shard, phase) -> {
                if (phase == duePhase) {
                    importPage(shard, RestorePage.UNRECORDED_BACKUP_ID, 0, true, List.of());
                }
            });
        }
    }
}
