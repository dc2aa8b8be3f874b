package io.fairbuzz.cli.quiz;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.client.host.ShowClient;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.Publication;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.show.ShowEntry;
import io.fairbuzz.protocol.show.ShowQuestionOptions;
import io.fairbuzz.protocol.show.ShowRequest;
import io.fairbuzz.protocol.show.ShowRuling;
import io.fairbuzz.protocol.show.ShowVerifier;
import java.net.URI;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A huge game with two partitions on each of three nodes. */
@Tag("slow")
class HugeGameIT extends QuizFixture {
    static final int PLAYER_COUNT = 60;
    static final QuestionBody BODY = QUESTION.withCorrectChoices(List.of("a"));
    static final ShowRequest REQUEST =
            ShowRequest.ofExpectedPlayers(60_000).withRoomSettings(new RoomSettings(1_200, 30_000));
    static final List<String> PLAYER_IDS =
            IntStream.range(0, PLAYER_COUNT).mapToObj(index -> "p" + index).toList();

    ShowClient shows;
    String showId;
    List<PlayerGrant> grants;

    @BeforeEach
    void createGame() throws Exception {
        shows = host.shows();
        showId = shows.createShow(REQUEST).get();
        grants = shows.createTokens(showId, PLAYER_IDS).get();
    }

    @Test
    void everyPlayerGetsTheRankOfAFullSort() throws Exception {
        var players = joinPlayers(null);
        assertThat(shows.getShow(showId).get().playerCount()).isEqualTo(PLAYER_COUNT);
        shows.openQuestion(showId, 1, BODY).get();

        sendAnswers(players, 0, PLAYER_COUNT);

        ShowRuling ruling = verifyRanks(players);
        assertThat(ruling.correctCount()).isEqualTo(PLAYER_COUNT * 2 / 3);
        assertThat(shows.getRuling(showId, 1, 7, 20).get().orElseThrow().ranking())
                .isEqualTo(ruling.ranking().subList(7, 27));
        ShowEntry last = ruling.ranking().getLast();
        assertThat(shows.getAnswer(showId, 1, last.playerId()).get().rank()).isEqualTo(PLAYER_COUNT);
        ShowEntry successor =
                ruling.ranking().stream().filter(ShowEntry::correct).toList().get(1);
        assertThat(shows.disqualifyPlayer(showId, 1, ruling.winner(), "test")
                        .get()
                        .winner())
                .isEqualTo(successor.playerId());
        for (var player : players) {
            assertThat(player.awaitFrame("outcome", 1).get("winner").asText()).isEqualTo(successor.playerId());
        }

        shows.deleteShow(showId).get();
        assertThat(players.getFirst().closeReason.get()).isEqualTo("room_closed");
        assertProblem(shows.createTokens(showId, PLAYER_IDS), "show_deleted");
    }

    @Test
    void retriedCreationAndTokensKeepEachPlayersPartition() throws Exception {
        var request = REQUEST.withIdempotencyKey(UUID.randomUUID().toString());
        assertThat(shows.createShow(request).get())
                .isEqualTo(shows.createShow(request).get());

        var again = shows.createTokens(showId, PLAYER_IDS.reversed()).get().reversed();

        assertThat(again).map(PlayerGrant::playerId).isEqualTo(PLAYER_IDS);
        for (int index = 0; index < PLAYER_COUNT; index++) {
            assertThat(joinPartition(again.get(index))).isEqualTo(joinPartition(grants.get(index)));
        }
    }

    @Test
    void refusedCreationLeavesItsKeyFreeAndARetryOutlivesADeletedRoom() throws Exception {
        String key = UUID.randomUUID().toString();
        String absentRoomId = "r" + getPartition() + "-0000000000000000";
        assertProblem(
                shows.createShow(ShowRequest.ofRooms(List.of(absentRoomId)).withIdempotencyKey(key)), "room_not_found");

        var corrected = ShowRequest.ofRooms(List.of(roomId)).withIdempotencyKey(key);
        String createdId = shows.createShow(corrected).get();
        host.deleteRoom(roomId).get();

        assertThat(shows.createShow(corrected).get()).isEqualTo(createdId);
    }

    /** The node leads the root and two partitions, some of which have sealed. Its players are connected to other nodes. */
    @Test
    void killedRootBeforeTheLastSealChangesNoRank() throws Exception {
        String rootNode = findRootLeader();
        var players = joinPlayers(rootNode);
        shows.openQuestion(showId, 1, BODY, ShowQuestionOptions.DEFAULT.withPublication(Publication.ON_RELEASE))
                .get();
        sendAnswers(players, 0, PLAYER_COUNT - 3);
        for (var player : players) {
            player.awaitFrame("prompt", 1);
        }

        cluster.killNode(rootNode);
        sendAnswers(players, PLAYER_COUNT - 3, PLAYER_COUNT);
        ShowRuling withheld = shows.awaitWholeRuling(showId, 1).get();
        cluster.restartNode(rootNode);
        cluster.waitUntilReady(rootNode);

        assertThat(players)
                .allSatisfy(player -> assertThat(player.frames)
                        .noneMatch(frame -> frame.get("type").asText().equals("ruling")));
        shows.releaseRuling(showId, 1).get();
        assertThat(verifyRanks(players)).isEqualTo(withheld);
    }

    private String joinPartition(PlayerGrant grant) throws Exception {
        var connection = connectPlayer(grant, 0, "session");
        String partitionId = connection.awaitFrame("welcome", 0).get("room_id").asText();
        connection.sendClose(1000, "");
        return partitionId;
    }

    /** Only a room's state names the primary of its shard. */
    private String findRootLeader() throws Exception {
        while (RoomIds.parseShard(roomId) != RoomIds.parseShard(showId)) {
            createRoom();
        }
        return host.getRoom(roomId).get().primary();
    }

    /** Connects each player to the first endpoint that is not on {@code avoidedNodeId}. */
    private List<ScriptedConnection> joinPlayers(String avoidedNodeId) throws Exception {
        List<Integer> avoidedPorts = manifest.nodes().stream()
                .filter(node -> node.nodeId().equals(avoidedNodeId))
                .map(node -> URI.create(node.httpUrl()).getPort())
                .toList();
        var players = new ArrayList<ScriptedConnection>();
        for (PlayerGrant grant : grants) {
            boolean avoided = avoidedPorts.contains(
                    URI.create(grant.endpoints().getFirst()).getPort());
            players.add(connectPlayer(grant, avoided ? 1 : 0, "session"));
        }
        for (var player : players) {
            player.awaitFrame("welcome", 0);
        }
        return players;
    }

    private static void sendAnswers(List<ScriptedConnection> players, int startIndex, int endIndex) throws Exception {
        for (int index = startIndex; index < endIndex; index++) {
            players.get(index).sendAnswer(1, getReactionMicros(index), index % 3 == 0 ? "b" : "a");
        }
    }

    /** Most times are tied across partitions. */
    private static int getReactionMicros(int index) {
        return 1_000 + index % 7;
    }

    private ShowRuling verifyRanks(List<ScriptedConnection> players) throws Exception {
        List<Integer> order = IntStream.range(0, PLAYER_COUNT)
                .boxed()
                .sorted(Comparator.comparingInt(HugeGameIT::getReactionMicros)
                        .thenComparing(
                                index -> Sha256.hashText(showId + ":1:" + PLAYER_IDS.get(index)),
                                Arrays::compareUnsigned))
                .toList();
        ShowRuling ruling = shows.awaitWholeRuling(showId, 1).get();
        assertThat(ShowVerifier.findDefect(List.of(ruling))).isEmpty();
        assertThat(ruling.ranking())
                .map(ShowEntry::playerId)
                .isEqualTo(order.stream().map(PLAYER_IDS::get).toList());
        for (int index = 0; index < PLAYER_COUNT; index++) {
            var frame = players.get(index).awaitFrame("ruling", 1);
            assertThat(frame.at("/you/rank").asInt()).isEqualTo(order.indexOf(index) + 1);
            assertThat(frame.get("digest").asText()).isEqualTo(ruling.digest());
        }
        return ruling;
    }
}
