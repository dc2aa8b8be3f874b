package io.fairbuzz.server.gateway;

import io.fairbuzz.core.timing.LeakyBucket;
import io.fairbuzz.server.auth.PlayerIdentity;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;

/** The load-balancing moves of one node, which the {@link MovableRooms} of its event loops make. Thread-safe. */
public final class PlayerMover {
    /** An order's moves are spread over this time, and those left after {@link #ORDER_LIFETIME_MICROS} are dropped. */
    private static final long ORDER_SPREAD_MICROS = 2_500_000;

    private static final long ORDER_LIFETIME_MICROS = 3_200_000;

    /** After a time without quiet rooms, an order catches up by at most this much. */
    private static final long MAX_CATCH_UP_MICROS = 250_000;

    /** A client that keeps returning cannot reach the other node, and is left alone after this many recent moves. */
    private static final int MAX_RECENT_MOVE_COUNT = 2;

    private static final long HISTORY_MICROS = 600_000_000;
    private static final int MAX_HISTORY_SIZE = 50_000;

    /** Moves of one shard's players to one endpoint, evenly paced. */
    static final class Order {
        final int shard;
        final String endpoint;
        final boolean toPrimary;
        private final long expiresAtMicros;
        private final long intervalMicros;
        private long nextMoveMicros;
        private int remainingCount;

        private Order(int shard, String endpoint, int playerCount, boolean toPrimary, long nowMicros) {
            this.shard = shard;
            this.endpoint = endpoint;
            this.toPrimary = toPrimary;
            this.expiresAtMicros = nowMicros + ORDER_LIFETIME_MICROS;
            this.intervalMicros = ORDER_SPREAD_MICROS / playerCount;
            this.nextMoveMicros = nowMicros;
            this.remainingCount = playerCount;
        }

        /** Returns whether one more move is due, and if so counts it. */
        synchronized boolean acquireMove(long nowMicros) {
            if (remainingCount == 0 || nowMicros < nextMoveMicros) {
                return false;
            }
            remainingCount--;
            nextMoveMicros =
                    LeakyBucket.computeEmptyTime(nextMoveMicros, intervalMicros, nowMicros - MAX_CATCH_UP_MICROS);
            return true;
        }
    }

    final LongSupplier clock;
    private final List<Order> orders = new CopyOnWriteArrayList<>();
    private final Map<Integer, Integer> connectionCounts = new ConcurrentHashMap<>();
    private final Map<Integer, Integer> movableCounts = new ConcurrentHashMap<>();
    private final Map<PlayerIdentity, Integer> recentMoveCounts = new HashMap<>();
    private long historyStartMicros;
    private long moveCount;

    /** {@code clock} returns monotonic microseconds. */
    PlayerMover(LongSupplier clock) {
        this.clock = clock;
        this.historyStartMicros = clock.getAsLong();
    }

    /** Asks up to {@code playerCount} players of {@code shard}, at least 1, to join {@code endpoint} within the next seconds. */
    public void movePlayers(int shard, String endpoint, int playerCount, boolean toPrimary) {
        orders.add(new Order(shard, endpoint, playerCount, toPrimary, clock.getAsLong()));
    }

    /** Returns, by shard, the number of welcomed connections. */
    public Map<Integer, Integer> getConnectionCounts() {
        return Map.copyOf(connectionCounts);
    }

    /** Returns, by shard, the number of connections that can be asked to move. */
    public Map<Integer, Integer> getMovableCounts() {
        return Map.copyOf(movableCounts);
    }

    synchronized long getMoveCount() {
        return moveCount;
    }

    boolean hasOrders() {
        return !orders.isEmpty();
    }

    List<Order> listCurrentOrders(long nowMicros) {
        orders.removeIf(order -> nowMicros >= order.expiresAtMicros);
        return orders;
    }

    void addConnectionCount(int shard, int increment) {
        addCount(connectionCounts, shard, increment);
    }

    void addMovableCount(int shard, int increment) {
        addCount(movableCounts, shard, increment);
    }

    private static void addCount(Map<Integer, Integer> counts, int shard, int increment) {
        counts.merge(shard, increment, (count, added) -> count + added == 0 ? null : count + added);
    }

    synchronized boolean isMovable(PlayerIdentity identity) {
        trimHistory();
        return recentMoveCounts.getOrDefault(identity, 0) < MAX_RECENT_MOVE_COUNT;
    }

    synchronized void recordMove(PlayerIdentity identity) {
        trimHistory();
        recentMoveCounts.merge(identity, 1, Integer::sum);
        moveCount++;
    }

    private void trimHistory() {
        long nowMicros = clock.getAsLong();
        if (nowMicros - historyStartMicros >= HISTORY_MICROS || recentMoveCounts.size() >= MAX_HISTORY_SIZE) {
            historyStartMicros = nowMicros;
            recentMoveCounts.clear();
        }
    }
}
