package io.fairbuzz.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostResponse;
import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.core.archive.RoomClaim;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.Problem;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores the backup of a cluster that was itself restored: shard 0 is older than shard 10000. */
@Tag("slow")
class RestoredClusterIT {
    private static final String OLD_ROOM_ID = "r0-0000000000000000";
    private static final String NEW_ROOM_ID = "r10000-0000000000000000";

    /** Of the body with the key {@code twice}. */
    private static final String BODY_HASH = "9f49a1d332adc7097599eea55658bbeb";

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static HostClient client;
    private static int otherFileExitCode;

    @BeforeAll
    static void restoreCluster() throws Exception {
        BackupFixture oldShard = new BackupFixture();
        BackupFixture newShard = new BackupFixture();
        oldShard.createRoom(OLD_ROOM_ID);
        newShard.createRoom(NEW_ROOM_ID);
        claimKey(oldShard, "twice", OLD_ROOM_ID);
        claimKey(newShard, "twice", NEW_ROOM_ID);
        claimKey(newShard, "later-room", "r10000-1111111111111111");
        claimKey(newShard, "later-shard", "r10001-1111111111111111");
        Map<Integer, BackupPage> pages = Map.of(0, oldShard.exportPage(3), 10_000, newShard.exportPage(3));
        Path backup = BackupFixture.writeFile(directory.resolve("backup"), 2, pages);
        Path otherBackup = BackupFixture.writeFile(directory.resolve("other"), 1, pages);

        LocalCluster.initializeDirectory(directory.resolve("cluster"), 1, BackupFile.readClusterSettings(backup));
        cluster = LocalCluster.start(LocalClusterOptions.of(directory.resolve("cluster"), 1));
        client = BackupIT.connectClient(cluster);
        otherFileExitCode =
                BackupIT.runCommand("restore", "--cluster", cluster.getManifestFile(), "--backup", otherBackup);
        BackupIT.runCommand("restore", "--cluster", cluster.getManifestFile(), "--backup", backup);
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void refusesAnotherFileWithTheSameShards() {
        assertThat(otherFileExitCode).isOne();
    }

    @Test
    void theNewestClaimOfAKeyNamesItsRoom() {
        HostResponse response = createRoom("twice");

        assertThat(response.status()).isEqualTo(200);
        assertThat(new String(response.body(), UTF_8)).contains(NEW_ROOM_ID);
    }

    @Test
    void aKeyWhoseRoomIsNotInTheBackupCreatesOneNewRoom() {
        for (String key : new String[] {"later-room", "later-shard"}) {
            HostResponse response = createRoom(key);
            assertThat(response.status()).isEqualTo(201);
            assertThat(createRoom(key).body()).isEqualTo(response.body());
        }
    }

    @Test
    void aRoomOfAnEarlierRestoreUnderALaterClockIsNotInTheBackup() {
        assertThat(client.sendWithRetry("GET", "/v1/rooms/r998000000-0000000000000000", null)
                        .join()
                        .status())
                .isEqualTo(410);
    }

    @ParameterizedTest
    @ValueSource(strings = {"10001", "998000000"})
    void aPartitionThatIsNewerThanTheBackupHasAResumeCursor(String partition) {
        HostResponse response = client.sendWithRetry("GET", "/v1/feeds/" + partition + "/events?after=5", null)
                .join();
        String cursor = HostJson.decode(response.body(), Problem.class).resumeCursor();

        assertThat(response.status()).isEqualTo(410);
        assertThat(cursor).isNotNull();
        var page = client.readFeedEvents(partition, cursor, 10, 1).join();
        assertThat(page.events()).isEmpty();
        assertThat(page.cursor()).isEqualTo(cursor);
    }

    private static void claimKey(BackupFixture shard, String key, String roomId) {
        shard.state.applyRecord(new LogRecord.ClaimRoomId(hashText(key), new RoomClaim(roomId, BODY_HASH)));
    }

    private static HostResponse createRoom(String key) {
        return client.sendWithRetry("POST", "/v1/rooms", createBody(key).getBytes(UTF_8))
                .join();
    }

    private static String createBody(String key) {
        return "{\"idempotency_key\":\"" + key + "\"}";
    }

    private static String hashText(String text) {
        return HexFormat.of().formatHex(Sha256.hashText(text));
    }
}
