package io.fairbuzz.cli.fairness;

import io.fairbuzz.cli.demo.DemoCluster;
import io.fairbuzz.client.player.PlayerClient;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.loadtest.link.DelayedConnector;
import io.fairbuzz.loadtest.link.LinkDelay;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomSettings;
import io.fairbuzz.protocol.host.Ruling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "under-reporting",
        description =
                "Plays modified clients on a local cluster, and writes how often they are ranked and flagged to under-reporting.md.")
final class UnderReportingCommand implements Callable<Integer> {
    private static final int ROOM_COUNT = 50;
    private static final int QUESTION_COUNT = 12;
    private static final Duration LINK_MEASUREMENT_TIME = Duration.ofSeconds(4);
    private static final Duration ROOM_SPACING = Duration.ofMillis(10);
    private static final QuestionBody QUESTION = QuestionBody.of("Buzz!").withAnswerWindowMs(5000);

    /** Each room has one player of each kind. */
    private static final List<PlayerKind> PLAYER_KINDS = ModifiedClient.STRATEGIES.stream()
            .flatMap(strategy -> List.of(new PlayerKind(strategy, 15, 2), new PlayerKind(strategy, 80, 15)).stream())
            .toList();

    private record PlayerKind(ModifiedClient.Strategy strategy, long rttMillis, long jitterMillis) {
        String getPlayerId() {
            return strategy.name() + "/" + rttMillis;
        }
    }

    @Mixin
    private final ExperimentOptions options = new ExperimentOptions();

    @Override
    public Integer call() throws IOException, InterruptedException {
        List<Ruling> rulings = new ArrayList<>();
        try (DemoCluster cluster = options.startCluster()) {
            SplittableRandom random = new SplittableRandom(options.seed);
            List<String> roomIds = new ArrayList<>();
            for (int index = 0; index < ROOM_COUNT; index++) {
                roomIds.add(createRoom(cluster, random));
            }
            Thread.sleep(LINK_MEASUREMENT_TIME);
            for (int question = 1; question <= QUESTION_COUNT; question++) {
                System.out.println("Question " + question + " of " + QUESTION_COUNT);
                for (String roomId : roomIds) {
                    cluster.host().openQuestion(roomId, question, QUESTION).join();
                    Thread.sleep(ROOM_SPACING);
                }
                for (String roomId : roomIds) {
                    rulings.add(cluster.host().awaitRuling(roomId, question).join());
                }
            }
        }
        List<String> lines = new ArrayList<>(
                List.of("| Client | RTT, ms | Answers ranked | Answers flagged |", "|---|---|---|---|"));
        PLAYER_KINDS.forEach(kind -> lines.add(formatRow(kind, rulings)));
        options.writeTable("under-reporting.md", lines);
        return 0;
    }

    /** Returns the room ID once every player is seated. */
    private static String createRoom(DemoCluster cluster, SplittableRandom random)
            throws IOException, InterruptedException {
        String roomId = cluster.host().createRoom(RoomSettings.DEFAULT).join();
        PlayerClient players = cluster.players();
        for (PlayerKind kind : PLAYER_KINDS) {
            PlayerGrant grant = cluster.host()
                    .createTokens(roomId, List.of(kind.getPlayerId()))
                    .join()
                    .getFirst();
            SplittableRandom jitterRandom = random.split();
            LinkDelay delay = _ -> (kind.rttMillis() * 1000 + jitterRandom.nextLong(kind.jitterMillis() * 1000)) / 2;
            ModifiedClient client = new ModifiedClient(kind.strategy(), players, random.split());
            players.joinRoomFirstTime(
                    grant.token(),
                    grant.endpoints(),
                    client,
                    new DelayedConnector(players.getConnector(), players, delay, client));
        }
        Polling.waitUntil(
                () -> cluster.host().getRoom(roomId).join().playerCount() == PLAYER_KINDS.size(),
                "the players of room " + roomId,
                Duration.ofMinutes(1));
        return roomId;
    }

    private static String formatRow(PlayerKind kind, List<Ruling> rulings) {
        List<Ruling> flagged = selectRulings(rulings, kind, List.of("unexplained_delay"));

        return String.format(
                Locale.ROOT,
                "| %s | %d | %.1f%% | %.1f%% |",
                kind.strategy().name(),
                kind.rttMillis(),
                100.0 * selectRulings(rulings, kind, List.of()).size() / rulings.size(),
                100.0 * flagged.size() / rulings.size());
    }

    /** Returns the rulings that rank the player of {@code kind} with all of {@code flags}. */
    private static List<Ruling> selectRulings(List<Ruling> rulings, PlayerKind kind, List<String> flags) {
        return rulings.stream()
                .filter(ruling -> ruling.ranking().stream()
                        .anyMatch(entry -> entry.playerId().equals(kind.getPlayerId())
                                && entry.flags().containsAll(flags)))
                .toList();
    }
}
