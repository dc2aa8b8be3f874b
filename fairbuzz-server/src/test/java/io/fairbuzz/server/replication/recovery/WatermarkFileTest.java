package io.fairbuzz.server.replication.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.server.replication.recovery.WatermarkStore.Content;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatermarkFileTest {
    private static final Content CONTENT = new Content(3, new LogPosition(2, 9), List.of(7L), List.of(), 7, 3, "c");

    @TempDir
    Path directory;

    private Path path;

    @BeforeEach
    void findPath() throws IOException {
        path = WatermarkFile.findPath("a", directory);
    }

    @AfterEach
    void deleteFile() throws IOException {
        Files.deleteIfExists(path);
    }

    private WatermarkFile runFailedStart() throws IOException {
        WatermarkFile file = new WatermarkFile("a", directory);
        file.close();
        return file;
    }

    private void writeContent(Content content) throws IOException {
        WatermarkFile file = new WatermarkFile("a", directory);
        file.writeContent(content);
        file.close();
    }

    private String readText() throws IOException {
        return Files.readString(path, StandardCharsets.ISO_8859_1);
    }

    @Test
    void failedStartsKeepTheContentAndTheAgeOfAFileOfRelease05() throws IOException {
        byte[] body = ("{\"replica_directory\":\"" + directory + "\",\"incarnations\":[7],\"last_incarnation\":7,"
                        + "\"member_count\":3,\"cluster_id\":\"c\",\"renewed\":true}")
                .getBytes(StandardCharsets.UTF_8);
        Files.write(
                path,
                ByteBuffer.allocate(24 + body.length)
                        .putLong(3)
                        .putLong(2)
                        .putLong(9)
                        .put(body)
                        .array());
        Files.setLastModifiedTime(path, FileTime.from(Instant.now().minusSeconds(60)));

        runFailedStart();
        WatermarkFile file = runFailedStart();

        assertThat(file.getPreviousContent()).isEqualTo(CONTENT);
        assertThat(file.getPreviousContentAgeMillis()).isGreaterThan(59_000);
    }

    @Test
    void earlierProcessCannotChangeTheFileOfALaterOne() throws IOException {
        WatermarkFile earlier = new WatermarkFile("a", directory);
        writeContent(CONTENT);

        earlier.writeContent(Content.EMPTY);
        earlier.close();

        assertThat(runFailedStart().getPreviousContent()).isEqualTo(CONTENT);
    }

    /** A current modification time with an earlier uptime is what a backward step of the wall clock leaves. */
    private void writeContentWithEarlierUptime() throws IOException {
        writeContent(CONTENT);
        Files.writeString(
                path,
                readText().replaceFirst("\"uptime_millis\":\\d+", "\"uptime_millis\":-60000"),
                StandardCharsets.ISO_8859_1);
    }

    @Test
    void ageIsAtLeastTheDifferenceOfTheUptimes() throws IOException {
        writeContentWithEarlierUptime();

        assertThat(runFailedStart().getPreviousContentAgeMillis()).isGreaterThan(60_000);
    }

    @Test
    void startThatEndsAfterLoadingItsSnapshotRenewsNoLease() throws IOException {
        writeContentWithEarlierUptime();

        try (var watermark =
                new ReplicaWatermark(new WatermarkFile("a", directory), "c", new Random(1), (_, _) -> {})) {
            watermark.recordMemberCount(3);
        }

        assertThat(runFailedStart().getPreviousContentAgeMillis()).isGreaterThan(60_000);
    }

    @Test
    void proofWithWitnessesIsHiddenFromRelease05() throws IOException {
        Content witnessed = new Content(3, new LogPosition(2, 9), List.of(7L), List.of("b"), 0, 3, "c");

        writeContent(witnessed);

        assertThat(readText()).contains("\"incarnations\":[],");
        assertThat(runFailedStart().getPreviousContent()).isEqualTo(witnessed);
    }

    @Test
    void deletedFileIsCreatedAgain() throws IOException {
        WatermarkFile file = new WatermarkFile("a", directory);
        Files.delete(path);

        file.writeContent(CONTENT);
        file.close();

        assertThat(runFailedStart().getPreviousContent()).isEqualTo(CONTENT);
    }
}
