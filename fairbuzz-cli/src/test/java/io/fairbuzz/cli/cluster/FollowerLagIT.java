package io.fairbuzz.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.cli.quiz.ScriptedConnection;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RoomSettings;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** After the loss of two nodes, {@code recover} keeps only what the third has logged, so no follower may trail in a busy shard. */
@Tag("slow")
class FollowerLagIT extends ClusterFixture {
    /** With two such rooms in a shard, release 0.3.0 deferred the entries for one follower by 200 ms. */
    private static final int ROOM_SEAT_COUNT = 500;

    private static final int QUESTION_COUNT = 100;
    private static final int LOG_PREFIX_BYTES = 512 * 1024;

    @Test
    void bothFollowersLogRulingsAndJudgementsWithoutDelay() throws Exception {
        cluster = LocalCluster.start(LocalClusterOptions.of(directory, 3));
        waitUntilHealthy(3);
        HttpClient playerClient = HttpClient.newHttpClient();
        try (HostClient host = new HostClient(getClientOptions())) {
            List<String> roomIds = Stream.generate(
                            () -> host.createRoom(RoomSettings.DEFAULT).join())
                    .filter(id -> id.startsWith("r0-"))
                    .limit(2)
                    .toList();
            for (String id : roomIds) {
                seatPlayers(host, playerClient, id);
            }
            String roomId = roomIds.getFirst();

            List<Duration> rulingLags = new ArrayList<>();
            List<Duration> judgementLags = new ArrayList<>();
            QuestionBody awaitsNobody = QuestionBody.of("?").withAllowedPlayers(List.of("absent"));
            for (int question = 1; question <= QUESTION_COUNT; question++) {
                host.openQuestion(roomId, question, awaitsNobody).join();
                String lastLoggedText =
                        host.awaitRuling(roomId, question).join().digest();
                if (question % 2 == 0) {
                    lastLoggedText = "void of question " + question + ".";
                    host.voidQuestion(roomId, question, lastLoggedText).join();
                }
                (question % 2 == 0 ? judgementLags : rulingLags).add(measureLag(lastLoggedText));
            }
            assertThat(List.of(rulingLags, judgementLags))
                    .allSatisfy(lags -> assertThat(lags)
                            .filteredOn(lag -> lag.toMillis() > 80)
                            .as("lags over 80 ms from a confirmation to the last replica's log")
                            .hasSizeLessThan(lags.size() / 2));
        } finally {
            playerClient.shutdownNow();
        }
    }

    private static void seatPlayers(HostClient host, HttpClient playerClient, String roomId)
            throws InterruptedException {
        List<String> playerIds = IntStream.range(0, ROOM_SEAT_COUNT)
                .mapToObj(index -> "p" + index)
                .toList();
        for (PlayerGrant grant : host.createTokens(roomId, playerIds).join()) {
            ScriptedConnection.joinRoom(playerClient, grant, 0, "session");
        }
    }

    private Duration measureLag(String text) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Duration lag = Duration.ZERO;
        for (String nodeId : List.of("n1", "n2", "n3")) {
            Path segment = directory.resolve("%s/data/shards/shard-0/raft/log/%019d.log1".formatted(nodeId, 1));
            // The clock is read before the file, so that a stall of this thread cannot count as lag.
            for (long now = System.nanoTime(); !containsText(segment, text); now = System.nanoTime()) {
                lag = Duration.ofNanos(now - startNanos);
                assertThat(lag).as("wait for '%s' in %s", text, segment).isLessThan(Duration.ofSeconds(30));
                Thread.sleep(5);
            }
        }
        return lag;
    }

    private static boolean containsText(Path file, String text) throws IOException {
        try (var input = Files.newInputStream(file)) {
            return new String(input.readNBytes(LOG_PREFIX_BYTES), ISO_8859_1).contains(text);
        }
    }
}
