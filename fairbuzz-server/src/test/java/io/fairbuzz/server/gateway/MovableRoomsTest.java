package io.fairbuzz.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.auth.PlayerIdentity;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MovableRoomsTest {
    private final Random random = new Random(1);
    private final String roomId = RoomIds.createRoomId(1, random);
    private final List<String> movedRoomIds = new ArrayList<>();
    private long nowMicros;
    private final PlayerMover mover = new PlayerMover(() -> nowMicros);
    private final MovableRooms rooms = new MovableRooms(mover);

    private final class Player implements MovableRooms.Connection {
        private final PlayerIdentity identity;
        final MovableRooms.Room room;

        Player(String playerRoomId, int index) {
            identity = new PlayerIdentity(playerRoomId, "p" + index, false);
            room = rooms.addConnection(this, true);
        }

        @Override
        public PlayerIdentity getIdentity() {
            return identity;
        }

        @Override
        public void sendMove(String endpoint) {
            movedRoomIds.add(identity.roomId());
        }
    }

    @Test
    void pacesAnOrderAndMovesOnlyItsShard() {
        addPlayers(roomId, 1_200);
        addPlayers(RoomIds.createRoomId(2, random), 5);

        mover.movePlayers(1, "ws://n2", 1_000, true);
        runMillis(1_000);
        assertThat(movedRoomIds).hasSize(401);
        runMillis(5_000);

        assertThat(movedRoomIds).hasSize(1_000).containsOnly(roomId);
        assertThat(mover.getMovableCounts()).isEqualTo(Map.of(1, 200, 2, 5));
        assertThat(mover.hasOrders()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsSmallRoomsOnThePrimary(boolean toPrimary) {
        String largeRoomId = RoomIds.createRoomId(1, random);
        addPlayers(roomId, 10);
        addPlayers(largeRoomId, 12);

        mover.movePlayers(1, "ws://n2", 10, toPrimary);
        runMillis(5_000);

        assertThat(movedRoomIds).hasSize(10).containsOnly(toPrimary ? roomId : largeRoomId);
    }

    @ParameterizedTest
    @CsvSource({"false, 5000, 0", "true, 5000, 1", "true, 13500, 0", "true, 27000, 1"})
    void movesNobodyDuringAQuestionOrAroundTheExpectedOpening(boolean ruled, int delayMillis, int expectedCount) {
        MovableRooms.Room room = new Player(roomId, 0).room;
        room.recordPrompt(1);
        runMillis(20_000);
        room.recordPrompt(2);
        room.recordRuling(ruled ? 2 : 1);
        runMillis(delayMillis);

        mover.movePlayers(1, "ws://n2", 1, true);
        runMillis(60_000);

        assertThat(movedRoomIds).hasSize(expectedCount);
    }

    @Test
    void stopsMovingAClientThatKeepsReturning() {
        for (int attempt = 0; attempt < 5; attempt++) {
            Player player = new Player(roomId, 0);
            mover.movePlayers(1, "ws://n2", 1, true);
            runMillis(6_000);
            player.room.removeConnection(player);
        }

        assertThat(movedRoomIds).hasSize(2);
        assertThat(mover.getMovableCounts()).isEmpty();
    }

    private void addPlayers(String playerRoomId, int count) {
        for (int index = 0; index < count; index++) {
            new Player(playerRoomId, index);
        }
    }

    private void runMillis(int millis) {
        for (int step = 0; step < millis / 100; step++) {
            nowMicros += 100_000;
            rooms.sendDueMoves(nowMicros);
        }
    }
}
