package io.fairbuzz.cli.backup;

import static io.fairbuzz.cli.backup.BackupIT.connectClient;
import static io.fairbuzz.cli.backup.BackupIT.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.cli.quiz.ScriptedConnection;
import io.fairbuzz.client.host.ShowClient;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.Points;
import io.fairbuzz.protocol.host.Publication;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RegradeRequest;
import io.fairbuzz.protocol.host.StandingsPage;
import io.fairbuzz.protocol.show.ShowQuestionOptions;
import io.fairbuzz.protocol.show.ShowRequest;
import io.fairbuzz.protocol.show.ShowRuling;
import io.fairbuzz.protocol.show.ShowVerifier;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(240)
class ShowBackupIT {
    static final QuestionBody QUESTION = QuestionBody.of("?")
            .withAnswerWindowMs(120_000)
            .withMinReactionMs(0)
            .withCorrectChoices(List.of("a"))
            .withPoints(new Points(100, 10, 0));

    @TempDir
    Path directory;

    @Test
    void hugeGameSurvivesARestartOfEveryNodeAndARestore() throws Exception {
        Path backup = directory.resolve("show.backup");
        var options = LocalClusterOptions.of(directory.resolve("original"), 3);
        String showId;
        ShowRuling ruling;
        try (var cluster = LocalCluster.start(options);
                var client = connectClient(cluster);
                var playerClient = HttpClient.newHttpClient()) {
            ShowClient shows = client.shows();
            showId = shows.createShow(ShowRequest.ofExpectedPlayers(100_000)).get();
            List<ScriptedConnection> players = new ArrayList<>();
            for (PlayerGrant grant : shows.createTokens(
                            showId,
                            IntStream.range(0, 12)
                                    .mapToObj(index -> "player" + index)
                                    .toList())
                    .get()) {
                players.add(ScriptedConnection.joinRoom(playerClient, grant, 0, "session"));
            }
            shows.openQuestion(showId, 1, QUESTION, ShowQuestionOptions.DEFAULT.withPublication(Publication.ON_RELEASE))
                    .get();
            shows.openQuestion(
                            showId,
                            2,
                            QUESTION,
                            ShowQuestionOptions.DEFAULT
                                    .withOpenAt(Instant.now())
                                    .withPublication(Publication.ON_RELEASE))
                    .get();
            for (int index = 0; index < players.size(); index++) {
                players.get(index).sendAnswer(1, 1_000 + index, "a");
            }
            ruling = shows.awaitWholeRuling(showId, 1).get();
            shows.disqualifyPlayer(showId, 1, "player0", "test").get();
            playerClient.shutdownNow();
        }
        assertThat(ruling.ranking()).hasSize(12);
        assertThat(ShowVerifier.findDefect(List.of(ruling))).isEmpty();

        try (var cluster = LocalCluster.start(options);
                var client = connectClient(cluster)) {
            ShowClient shows = client.shows();
            assertThat(shows.getQuestion(showId, 1).get().state()).isEqualTo("withheld");
            assertThat(shows.getQuestion(showId, 2).get().state()).isEqualTo("scheduled");
            assertThat(shows.releaseRuling(showId, 1).get().winner()).isEqualTo("player1");
            assertThat(shows.closeQuestion(showId, 2).get().winner()).isNull();
            shows.erasePlayer(showId, "player1").get();
            assertThat(runCommand("backup", "--cluster", cluster.getManifestFile(), "--output", backup))
                    .isZero();
        }

        Path restoredDirectory = directory.resolve("restored");
        LocalCluster.initializeDirectory(restoredDirectory, 1, BackupFile.readClusterSettings(backup));
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(restoredDirectory, 1));
                var client = connectClient(cluster)) {
            assertThat(runCommand("restore", "--cluster", cluster.getManifestFile(), "--backup", backup))
                    .isZero();
            ShowClient shows = client.shows();

            assertThat(shows.awaitWholeRuling(showId, 1).get()).isEqualTo(ruling);
            assertThat(shows.getQuestion(showId, 2).get().state()).isEqualTo("withheld");
            shows.releaseRuling(showId, 2).get();
            assertThat(client.readFeedEvents(Integer.toString(RoomIds.parseShard(showId)), null, 0, 100)
                            .get()
                            .events())
                    .filteredOn(event -> event.type().equals("show_ruling"))
                    .hasSize(2);
            assertThat(shows.getAnswer(showId, 1, "player5").get().rank()).isEqualTo(6);
            assertThat(shows.disqualifyPlayer(showId, 1, "player1", "test")
                            .get()
                            .winner())
                    .isEqualTo("player2");
            var regrade = RegradeRequest.of("test", List.of()).withPlayers(List.of("player1", "player7"), List.of());
            assertThat(shows.regradeQuestion(showId, 1, 1, regrade).get().winner())
                    .isEqualTo("player7");
            assertThat(shows.standings().getPage(showId, null, 1).get().standings())
                    .containsExactly(new StandingsPage.Entry(1, "player7", 110, 1, 1));
            shows.deleteShow(showId).get();
            assertThat(shows.listShows(null, 10).get().shows()).isEmpty();
        }
    }
}
