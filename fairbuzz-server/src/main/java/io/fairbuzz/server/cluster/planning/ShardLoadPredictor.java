package io.fairbuzz.server.cluster.planning;

import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.cluster.heartbeat.HeartbeatTable;
import io.fairbuzz.server.cluster.heartbeat.RoomUpdate;
import io.fairbuzz.server.cluster.map.Assignment;
import io.fairbuzz.server.cluster.map.ClusterMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Predicts each shard's player count from its seats and from the tokens and expected sizes of recent rooms, and gives a
 * new room the shard with the fewest. It affects only balance, so a new control leader starts from the seats alone.
 */
public final class ShardLoadPredictor {
    static final long RESERVATION_MILLIS = 3_600_000;

    private static final int MAX_RESERVATION_COUNT = 50_000;

    /** Shards within this many players of the least loaded one take rooms in rotation. */
    private static final int TOLERATED_PLAYER_COUNT = 64;

    private record Reservation(ShardLoad shard, int expectedCount, long tokenCount, long updatedAtMillis) {
        /** Returns 0 if the room's size is unknown. */
        long getPlayerCount() {
            return Math.max(expectedCount, tokenCount);
        }
    }

    private static final class ShardLoad {
        long seatCount;
        long reservedCount;

        /** The part of {@link #reservedCount} that has become seats. */
        long joinedCount;

        int unsizedRoomCount;
    }

    private final HeartbeatTable heartbeats;
    private final Map<Integer, ShardLoad> shards = new HashMap<>();

    /** By room ID, least recently updated first. */
    private final SequencedMap<String, Reservation> reservations = new LinkedHashMap<>();

    /** The tokens of rooms without an expected size, and the number of those rooms. Their quotient predicts the next such room. */
    private long sampledTokenCount;

    private int sampledRoomCount;
    private int nextShardIndex;

    ShardLoadPredictor(HeartbeatTable heartbeats) {
        this.heartbeats = heartbeats;
    }

    /** Returns the ID for a new room. Throws IllegalStateException if no shard takes rooms. */
    public String placeRoom(ClusterMap map, PlacementRequest request, RandomGenerator random) {
        recordUpdates(request.roomUpdates());
        int expectedPlayerCount = request.expectedPlayerCount();
        List<Integer> knownShards = map.shardIdsForNewRooms.stream()
                .filter(shard -> shard < request.nextShardId())
                .toList();
        List<Integer> preferredShards = knownShards.stream()
                .filter(Set.copyOf(request.preferredShardIds())::contains)
                .toList();
        List<Integer> candidates = preferredShards.isEmpty() ? knownShards : preferredShards;
        double minLoad = candidates.stream()
                .mapToDouble(shard -> predictLoad(map, shard, expectedPlayerCount))
                .min()
                .orElseThrow(() -> new IllegalStateException("no shard takes new rooms yet"));
        int shard;
        do {
            nextShardIndex %= candidates.size();
            shard = candidates.get(nextShardIndex++);
        } while (predictLoad(map, shard, expectedPlayerCount) > minLoad + TOLERATED_PLAYER_COUNT);
        String roomId = RoomIds.createRoomId(shard, random);
        addReservation(roomId, expectedPlayerCount, 0);
        return roomId;
    }

    void recordUpdates(List<RoomUpdate> updates) {
        for (RoomUpdate update : updates) {
            Reservation previous = removeReservation(update.roomId());
            if (!update.released()) {
                addReservation(
                        update.roomId(),
                        previous == null ? 0 : previous.expectedCount,
                        update.tokenCount() + (previous == null ? 0 : previous.tokenCount));
            }
        }
    }

    /** Reads the seat counts from the heartbeats, and drops expired reservations. */
    void refreshLoads(ClusterMap map) {
        while (!reservations.isEmpty()
                && (reservations.size() > MAX_RESERVATION_COUNT
                        || heartbeats.getNowMillis() - reservations.firstEntry().getValue().updatedAtMillis
                                >= RESERVATION_MILLIS)) {
            removeReservation(reservations.firstEntry().getKey());
        }
        for (Assignment assignment : map.getAssignments()) {
            if (!assignment.isControlGroup() && heartbeats.findLeader(assignment) != null) {
                ShardLoad load = getLoad(assignment.shard());
                int seatCount = heartbeats.getSeatCount(assignment);
                load.joinedCount =
                        Math.min(load.reservedCount, load.joinedCount + Math.max(0, seatCount - load.seatCount));
                load.seatCount = seatCount;
            }
        }
    }

    /** Returns the shard's player count after {@code addedCount} more, divided by its leader's weight. */
    private double predictLoad(ClusterMap map, int shard, int addedCount) {
        ShardLoad load = getLoad(shard);
        double meanRoomSize = sampledRoomCount == 0 ? 1 : (double) sampledTokenCount / sampledRoomCount;
        long playerCount = load.seatCount + Math.max(0, load.reservedCount - load.joinedCount) + addedCount;
        return (playerCount + load.unsizedRoomCount * meanRoomSize)
                / map.getWeight(map.getHosts(shard).getFirst());
    }

    private void addReservation(String roomId, int expectedCount, long tokenCount) {
        Reservation reservation = new Reservation(
                getLoad(RoomIds.parseShard(roomId)), expectedCount, tokenCount, heartbeats.getNowMillis());
        reservations.put(roomId, reservation);
        countReservation(reservation, 1);
    }

    private @Nullable Reservation removeReservation(String roomId) {
        Reservation reservation = reservations.remove(roomId);
        if (reservation != null) {
            countReservation(reservation, -1);
        }
        return reservation;
    }

    private void countReservation(Reservation reservation, int sign) {
        reservation.shard.reservedCount += sign * reservation.getPlayerCount();
        if (reservation.getPlayerCount() == 0) {
            reservation.shard.unsizedRoomCount += sign;
        } else if (reservation.expectedCount == 0) {
            sampledRoomCount += sign;
            sampledTokenCount += sign * reservation.tokenCount;
        }
    }

    private ShardLoad getLoad(int shard) {
        return shards.computeIfAbsent(shard, _ -> new ShardLoad());
    }
}
