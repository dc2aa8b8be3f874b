package io.fairbuzz.server.gateway;

import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.auth.PlayerIdentity;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Selects the connections of one event loop that follow the orders of a {@link PlayerMover}. A join during a question
 * weakens the evidence of the player's answer, so a room moves only between questions, and not shortly before its next
 * one is expected. The server never closes a connection for this: a client may ignore the request.
 */
final class MovableRooms {
    private static final long STEP_MICROS = 50_000;

    /** A join over a 900 ms link takes 3 s, and the new connection needs 4 s more to learn its usual round trip. */
    private static final long MAX_OPENING_MARGIN_MICROS = 7_000_000;

    interface Connection {
        PlayerIdentity getIdentity();

        void sendMove(String endpoint);
    }

    /** The last opening of a question, and its distance from the one before, or 0 if that is unknown. */
    private record Schedule(long openedAtMicros, long periodMicros) {
        static final Schedule UNKNOWN = new Schedule(Long.MIN_VALUE, 0);

        boolean isOpeningExpected(long nowMicros) {
            return periodMicros > 0
                    && Math.abs(openedAtMicros + periodMicros - nowMicros)
                            < Math.min(MAX_OPENING_MARGIN_MICROS, periodMicros / 3);
        }
    }

    /** One room's welcomed connections on this loop. */
    final class Room {
        private final String roomId;
        private final int shard;
        private final SequencedSet<Connection> movableConnections = new LinkedHashSet<>();
        private int connectionCount;
        private int peakConnectionCount;
        private int promptedQuestion;
        private int ruledQuestion;
        private Schedule schedule = Schedule.UNKNOWN;

        private Room(String roomId) {
            this.roomId = roomId;
            this.shard = RoomIds.parseShard(roomId);
        }

        void recordPrompt(int question) {
            if (question > promptedQuestion) {
                long nowMicros = mover.clock.getAsLong();
                schedule = new Schedule(
                        nowMicros,
                        promptedQuestion == 0 ? latestSchedule.periodMicros : nowMicros - schedule.openedAtMicros);
                latestSchedule = schedule;
                promptedQuestion = question;
            }
        }

        int getConnectionCount() {
            return connectionCount;
        }

        void recordRuling(int question) {
            ruledQuestion = Math.max(ruledQuestion, question);
        }

        /** Call it once for each {@link #addConnection}. */
        void removeConnection(Connection connection) {
            if (movableConnections.remove(connection)) {
                mover.addMovableCount(shard, -1);
            }
            mover.addConnectionCount(shard, -1);
            if (--connectionCount == 0) {
                rooms.remove(roomId);
            }
        }

        private boolean isQuiet(long nowMicros) {
            return ruledQuestion >= promptedQuestion
                    && !(promptedQuestion == 0 ? latestSchedule : schedule).isOpeningExpected(nowMicros);
        }
    }

    private final PlayerMover mover;
    private final Map<String, Room> rooms = new HashMap<>();

    /** Stands in for the schedule of a room that is new on this loop, because the rooms of one show open together. */
    private Schedule latestSchedule = Schedule.UNKNOWN;

    private long nextStepMicros = Long.MIN_VALUE;

    MovableRooms(PlayerMover mover) {
        this.mover = mover;
    }

    /** Adds a connection at its first welcome as a main connection. Unless it is {@code movable}, it is only counted. */
    Room addConnection(Connection connection, boolean movable) {
        Room room = rooms.computeIfAbsent(connection.getIdentity().roomId(), Room::new);
        room.peakConnectionCount = Math.max(room.peakConnectionCount, ++room.connectionCount);
        mover.addConnectionCount(room.shard, 1);
        if (movable && mover.isMovable(connection.getIdentity())) {
            room.movableConnections.add(connection);
            mover.addMovableCount(room.shard, 1);
        }
        return room;
    }

    void sendDueMoves(long nowMicros) {
        if (mover.hasOrders() && nowMicros >= nextStepMicros) {
            nextStepMicros = nowMicros + STEP_MICROS;
            mover.listCurrentOrders(nowMicros).forEach(order -> sendMoves(order, nowMicros));
        }
    }

    /** Small rooms return to the primary first and leave it last, because a large room's remote traffic batches better. */
    private void sendMoves(PlayerMover.Order order, long nowMicros) {
        List<Room> candidates = rooms.values().stream()
                .filter(room -> room.shard == order.shard && room.isQuiet(nowMicros))
                .sorted(Comparator.comparingInt(room -> room.peakConnectionCount))
                .toList();
        for (Room room : order.toPrimary ? candidates : candidates.reversed()) {
            while (!room.movableConnections.isEmpty()) {
                if (!order.acquireMove(nowMicros)) {
                    return;
                }
                Connection connection = room.movableConnections.removeFirst();
                mover.addMovableCount(room.shard, -1);
                mover.recordMove(connection.getIdentity());
                connection.sendMove(order.endpoint);
            }
        }
    }
}
