package io.fairbuzz.cli.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.Main;
import io.fairbuzz.cli.backup.BackupFile;
import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.cli.quiz.ScriptedConnection;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.protocol.host.JoinRequest;
import io.fairbuzz.protocol.host.Ruling;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens what each release stored: a snapshot, log entries after it, open questions and a backup. Never regenerate the
 * fixture of a published release: a change of the format must migrate it. tools/stored-fixture/create.mjs writes a new one.
 */
@Timeout(120)
@Tag("slow")
class StoredFormatIT {
    private static final StoredFixture FORMAT_SIX = new StoredFixture("release-0.6.0");

    @TempDir
    Path directory;

    static List<StoredFixture> listReleases() {
        return List.of(
                new StoredFixture("release-0.1.0"),
                new StoredFixture("release-0.2.0"),
                new StoredFixture("release-0.3.0"),
                new StoredFixture("release-0.4.0"),
                new StoredFixture("stored-format-4"),
                new StoredFixture("stored-format-4-readings"),
                new StoredFixture("release-0.5.0"),
                FORMAT_SIX);
    }

    @Test
    void formatOneServesTheSameBytesAndResumesItsOpenQuestion() throws Exception {
        StoredFixture fixture = new StoredFixture("stored-format-1");
        fixture.extractCluster(directory);

        try (var cluster = LocalCluster.start(LocalClusterOptions.of(directory, 1));
                var client = StoredFixture.connectClient(cluster)) {
            fixture.assertSameResponses(client);
            assertThat(finishQuestion(client, fixture.listRoomIds().getFirst(), 3)
                            .ranking())
                    .extracting(entry -> entry.playerId())
                    .startsWith("zoë 🎉")
                    .containsExactlyInAnyOrder("zoë 🎉", "<b>\"x\"", "tied");
        }
    }

    @ParameterizedTest
    @MethodSource("listReleases")
    void dataDirectoryServesTheSameBytesAndRulesItsOpenQuestionsWithTheirFlags(StoredFixture fixture) throws Exception {
        fixture.extractCluster(directory);

        try (var cluster = LocalCluster.start(LocalClusterOptions.of(directory, 1));
                var client = StoredFixture.connectClient(cluster)) {
            fixture.assertSameResponses(client);
            assertThat(fixture.listRoomIds()).hasSize(2);
            for (String roomId : fixture.listRoomIds()) {
                var ranking = finishQuestion(client, roomId, 6).ranking();
                assertThat(ranking)
                        .extracting(entry -> entry.playerId())
                        .startsWith("zoë 🎉", "understated")
                        .hasSize(4);
                assertThat(ranking.get(0).flags()).isEmpty();
                assertThat(ranking.get(1).flags()).containsExactly("unexplained_delay");
            }
        }
    }

    @Test
    void formatThreeKeepsMediaAndTheAllowlistOfAnOpenQuestion() throws Exception {
        StoredFixture fixture = new StoredFixture("release-0.3.0");
        fixture.extractCluster(directory);
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(directory, 1));
                var client = StoredFixture.connectClient(cluster)) {
            for (String roomId : fixture.listRoomIds()) {
                assertThat(client.getMedia(roomId).get().urls()).containsExactly("https://cdn.example/a.bin");
                assertThat(client.getQuestion(roomId, 6).get().body().allowedPlayers())
                        .hasSize(6);
            }
        }
    }

    @Test
    void formatSixKeepsItsGuestsAndReleasesItsWithheldRulings() throws Exception {
        FORMAT_SIX.extractCluster(directory);
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(directory, 1));
                var client = StoredFixture.connectClient(cluster)) {
            assertThat(FORMAT_SIX.listRoutes("/join-code")).hasSize(2).allSatisfy(route -> {
                String roomId = route.split("/", -1)[3];
                String code = client.joinCodes()
                        .findJoinCode(roomId)
                        .join()
                        .orElseThrow()
                        .code();
                assertThat(client.joinCodes()
                                .redeemJoinCode(new JoinRequest(code, "bo" + ".".repeat(14), null))
                                .join()
                                .playerId())
                        .isEqualTo("bo");
            });
            releaseRulingsAndCheckStandings(client);
        }
    }

    @Test
    void archiveServesTheSameBytesAndReleasesItsWithheldRulings() throws Exception {
        FORMAT_SIX.extractFile("archive.tar.gz", directory);
        Path backup = directory.resolve("point.backup");
        assertThat(Main.createCommandLine()
                        .execute("backup", "--from=" + directory.resolve("archive"), "--output=" + backup))
                .isZero();

        try (var cluster = startClusterFor(backup);
                var client = StoredFixture.connectClient(cluster)) {
            restoreBackup(cluster, backup);
            FORMAT_SIX.assertRestoredResponses(client);
            releaseRulingsAndCheckStandings(client);
        }
    }

    /** Question 5 of each quiz is its last one with a ruling, and only its release adds it to the standings. */
    private static void releaseRulingsAndCheckStandings(HostClient client) throws IOException {
        assertThat(FORMAT_SIX.listRoutes("/standings")).hasSize(6).allSatisfy(route -> {
            client.sendWithRetry("POST", route.replace("/standings", "/questions/5/release"), null)
                    .join()
                    .requireSuccess();
            assertThat(StoredFixture.readBody(client, route))
                    .contains("\"question\":5", "{\"rank\":1,\"player_id\":\"bo\",\"points\":318");
        });
    }

    /** The player who had not responded returns and passes. */
    private static Ruling finishQuestion(HostClient client, String roomId, int question) throws Exception {
        HttpClient httpClient = HttpClient.newHttpClient();
        try {
            ScriptedConnection.joinRoom(
                            httpClient,
                            client.createTokens(roomId, List.of("late")).get().getFirst(),
                            0,
                            "fixture-session")
                    .sendFrame(Map.of("type", "pass", "question", question));
            return client.awaitRuling(roomId, question).get();
        } finally {
            httpClient.shutdownNow();
        }
    }

    @ParameterizedTest
    @MethodSource("listReleases")
    void backupServesTheSameBytes(StoredFixture fixture) throws Exception {
        Path backup = fixture.getFile("backup.zip");
        try (var cluster = startClusterFor(backup);
                var client = StoredFixture.connectClient(cluster)) {
            restoreBackup(cluster, backup);
            fixture.assertRestoredResponses(client);
        }
    }

    private LocalCluster startClusterFor(Path backup) throws Exception {
        Path clusterDirectory = directory.resolve("restored");
        LocalCluster.initializeDirectory(clusterDirectory, 1, BackupFile.readClusterSettings(backup));
        return LocalCluster.start(LocalClusterOptions.of(clusterDirectory, 1));
    }

    private static void restoreBackup(LocalCluster cluster, Path backup) {
        assertThat(Main.createCommandLine()
                        .execute("restore", "--cluster=" + cluster.getManifestFile(), "--backup=" + backup))
                .isZero();
    }
}
