package io.fairbuzz.core.scenario;

import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.host.RevealTime;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Seeded host requests, player inputs and faults for the core of release 0.6.0. Held commits make it pipeline its records. */
final class RandomWorkload {
    private static final int STEP_COUNT = 500;
    /** Exceeds one page of results. */
    private static final int LARGE_ROOM_PLAYER_COUNT = 140;

    private static final List<String> PLAYER_IDS = List.of("ana", "ben", "cy", "di", "ed");
    private static final List<Integer> DELAYS_MILLIS = List.of(0, 0, 0, 0, 30, 150, 400, 6_000, 13_000);

    private final int seed;
    private final SplittableRandom random;
    private final ShardState committedState;
    private final ShardFixture shard = new ShardFixture();
    private final List<String> roomIds = new ArrayList<>(List.of(ShardFixture.ROOM));
    private final List<TestConnection> connections = new ArrayList<>();

    RandomWorkload(int seed, ShardState committedState) {
        this.seed = seed;
        this.random = new SplittableRandom(seed);
        this.committedState = committedState;
        shard.stepPlayerCount = seed % 2 == 0 ? 2 : shard.stepPlayerCount;
    }

    void runSteps() {
        for (int step = 0; step < STEP_COUNT; step++) {
            shard.protocolVersion = seed % 3 == 0 && step < STEP_COUNT / 3 ? 5 : 6;
            if (step == 0) {
                for (int index = 0; seed % 16 == 1 && index < LARGE_ROOM_PLAYER_COUNT; index++) {
                    joinPlayer("player" + index);
                }
                PLAYER_IDS.forEach(this::joinPlayer);
            }
            runStep();
        }
        shard.commitsHeld = false;
        shard.advanceMillis(10_000);
    }

    private void runStep() {
        int action = random.nextInt(100);
        Room room = committedState.findRoom(roomIds.getLast());
        int lastQuestion = room == null ? 0 : room.getLastQuestion();
        if (action < 20 && !shard.commitsHeld && (room == null || room.isClosed())) {
            createRoom();
        } else if (action < 30) {
            submitCommand(createCommand(lastQuestion).withActor(shard.protocolVersion >= 6 ? "key" : null));
        } else if (action < 42) {
            openQuestion(lastQuestion + 1);
        } else if (action < 54) {
            joinPlayer(selectRecent(PLAYER_IDS, PLAYER_IDS.size()));
        } else if (action < 66) {
            sendInput(selectRecent(connections, 8));
        } else if (action < 97) {
            shard.commitsHeld = random.nextInt(4) == 0;
            shard.gatewayA.paused = random.nextInt(10) == 0;
            shard.advanceMillis(random.nextInt(random.nextInt(4) == 0 ? 8_000 : 300));
        } else if (action < 98) {
            shard.failOver();
        } else if (action < 99) {
            shard.restartFromSnapshot();
        } else if (random.nextInt(3) == 0) {
            delayJoinsPastTimeLimit();
        } else {
            shard.commitsHeld = false;
            shard.resetHistory();
            shard.advanceMillis(100);
        }
    }

    private void submitCommand(HostRequest command) {
        boolean isKeyed = command instanceof HostRequest.Judge || command instanceof HostRequest.SetBan
                || command instanceof HostRequest.ErasePlayer || command instanceof HostRequest.CloseRoom;
        if (isKeyed
                && shard.submitRequest(new HostRequest.GetFencingToken()).getNow(null)
                        instanceof HostReply.FencingTokenIssued issued) {
            shard.submitRequest(new HostRequest.Fenced(issued.token(), command, "key" + random.nextInt()));
        } else {
            shard.submitRequest(command);
        }
    }

    private HostRequest createMergeRequest() {
        var page = committedState.getArchive().getRosterMerge().readNextPage(new byte[0], "n1", List.of("n1"));
        return page == null ? new HostRequest.AppendEmptyEntry() : new HostRequest.MergeRoster(page);
    }

    private void delayJoinsPastTimeLimit() {
        shard.commitsHeld = false;
        for (int step = 0; step < 700; step++) {
            shard.gatewayB.reportDelayedJoins();
            shard.gatewayB.reportDisturbance(100_000);
            shard.advanceMillis(100);
        }
    }

    private void createRoom() {
        roomIds.add("r0-%016x".formatted(roomIds.size()));
        shard.submitRequest(new HostRequest.CreateRoom(
                roomIds.getLast(),
                new RoomSettings(100_000, 500_000),
                new RoomMetadata(random.nextBoolean() ? "name" : null, 10 * random.nextInt(3))
                        .withCreationTime(shard.now)));
        if (random.nextInt(4) == 0) {
            createRoom(); // The previous one stays idle, and can expire while it is open.
        } else {
            PLAYER_IDS.forEach(this::joinPlayer);
        }
    }

    private HostRequest createCommand(int lastQuestion) {
        String roomId = selectRecent(roomIds, random.nextInt(5) == 0 ? 3 : 1);
        String playerId = selectRecent(PLAYER_IDS, PLAYER_IDS.size());
        int question = Math.max(1, lastQuestion - random.nextInt(3));
        return switch (random.nextInt(40)) {
            case 0 -> new HostRequest.ClaimRoomId("0" + random.nextInt(3), new RoomClaim(roomId, "00"));
            case 1, 2 -> new HostRequest.ReserveTokens(roomId, 1, List.of(playerId));
            case 3 -> new HostRequest.SetBan(roomId, playerId, "reason");
            case 4, 5, 6 -> new HostRequest.SetBan(roomId, playerId, null);
            case 7 -> new HostRequest.RemovePlayer(roomId, playerId);
            case 8, 9 -> createMergeRequest();
            case 10, 11, 12 -> new HostRequest.ErasePlayer(roomId, playerId);
            case 13 -> new HostRequest.AnnounceMedia(List.of(roomId), List.of("https://cdn.test/" + playerId));
            case 14 -> random.nextBoolean() ? new HostRequest.CloseRoom(roomId) : new HostRequest.DeleteRoom(roomId);
            case 15 -> new HostRequest.Judge(roomId, question, null, "reason");
            case 16, 17, 18 -> new HostRequest.CloseQuestion(roomId, Math.max(1, lastQuestion));
            default -> new HostRequest.Judge(roomId, question, playerId, "reason");
        };
    }

    /** Most players answer: on time, with an understated or overstated reaction, or after the ruling. */
    private void openQuestion(int question) {
        var settings = new QuestionSettings(
                "1",
                100_000L * random.nextInt(3, 20),
                20_000,
                random.nextBoolean() ? List.of("a") : null,
                random.nextBoolean()
                        ? new QuestionSettings.CloseAfter(random.nextInt(1, 3), 50_000L * random.nextInt(2))
                        : null,
                random.nextInt(5) == 0 ? List.of("ana") : List.of(),
                random.nextInt(5) == 0 ? PLAYER_IDS.subList(1, 4) : null,
                "00");
        List<QuestionId> questions = List.of(new QuestionId(roomIds.getLast(), question));
        if (random.nextInt(3) == 0
                && shard.submitRequest(new HostRequest.PrepareOpenings(questions, settings)).getNow(null)
                        instanceof HostReply.OpeningsPrepared prepared) {
            var reveal = new RevealTime(prepared.clockId(), prepared.reading() + 200_000L * random.nextInt(5));
            shard.submitRequest(new HostRequest.OpenQuestions(questions, settings, Map.of(), reveal));
        } else {
            shard.submitRequest(new HostRequest.OpenQuestion(roomIds.getLast(), question, settings));
        }
        for (TestConnection connection : connections) {
            var prompt = connection.prompt;
            if (prompt != null && prompt.question() == question && random.nextInt(8) > 0) {
                long reactionMillis = 10L * random.nextInt(50);
                String choice = random.nextInt(4) == 0 ? "b" : "a";
                int delayMillis = selectRecent(DELAYS_MILLIS, DELAYS_MILLIS.size());
                // A timely pong would disprove the reaction time, so the answer could not be a late winner.
                connection.pongDelayMillis = delayMillis > 1_000 ? delayMillis : 0;
                // Between the rounding tolerances of protocol versions 5 and 6.
                long reportedMicros = reactionMillis * 1000 + (random.nextInt(4) == 0 ? 27_000 : 0);
                shard.runAfter(
                        reactionMillis + delayMillis,
                        () -> connection.session.onAnswer(
                                question, prompt.stamp(), reportedMicros, choice, shard.now, shard.now));
            }
        }
        if (random.nextInt(8) == 0) {
            shard.submitRequest(new HostRequest.CloseQuestion(roomIds.getLast(), question));
        }
    }

    private void joinPlayer(String playerId) {
        var gateway = random.nextBoolean() ? shard.gatewayA : shard.gatewayB;
        var connection = new TestConnection(shard);
        connection.answersControlPings = random.nextBoolean();
        connection.session =
                gateway.core.joinPlayer(connection, roomIds.getLast(), playerId, "session" + connections.size() / 12);
        connections.add(connection);
    }

    private void sendInput(TestConnection connection) {
        int action = random.nextInt(6);
        if (action < 2) {
            connection.session.onClosed(random.nextBoolean());
        } else if (action == 2) {
            connection.silent = !connection.silent;
        } else if (connection.prompt != null && action == 3) {
            connection.sendAnswer(random.nextInt(500));
        } else if (connection.prompt != null) {
            connection.session.onPass(connection.prompt.question(), shard.now, shard.now);
        }
    }

    private <T> T selectRecent(List<T> values, int maxCount) {
        return values.get(values.size() - 1 - random.nextInt(Math.min(maxCount, values.size())));
    }
}
