package io.fairbuzz.cli.quiz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fairbuzz.protocol.host.RankingEntry;
import java.net.URI;
import java.net.URL;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Steps the wall clock of the node processes alone, through Debian's libfaketime. */
@Tag("slow")
class WallClockStepIT extends QuizFixture {
    private static final Path FAKETIME_LIBRARY =
            Path.of(System.getProperty("faketime.library", "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1"));

    private final List<Process> processes = new ArrayList<>();

    @AfterEach
    void stopProcesses() {
        processes.forEach(process -> process.destroyForcibly().onExit().join());
    }

    @Test
    void changesNoRankingWhenANodeClockStepsByAnHour(@TempDir Path directory) throws Exception {
        assumeTrue(Files.exists(FAKETIME_LIBRARY), FAKETIME_LIBRARY + " is not installed");
        for (var node : manifest.nodes()) {
            cluster.stopNode(node.nodeId());
            ProcessBuilder builder = new ProcessBuilder(node.command())
                    .redirectErrorStream(true)
                    .redirectOutput(directory.resolve(node.nodeId() + ".log").toFile());
            builder.environment()
                    .putAll(Map.of(
                            "LD_PRELOAD",
                            FAKETIME_LIBRARY.toString(),
                            "FAKETIME_TIMESTAMP_FILE",
                            Files.writeString(directory.resolve(node.nodeId()), "+0")
                                    .toString(),
                            "FAKETIME_CACHE_DURATION",
                            "1",
                            "FAKETIME_DONT_FAKE_MONOTONIC",
                            "1",
                            "FAKETIME_FORCE_MONOTONIC_FIX",
                            "0"));
            processes.add(builder.start());
        }
        for (int nodeIndex = 0; nodeIndex < 3; nodeIndex++) {
            waitUntilClockOffset(nodeIndex, 0);
        }
        List<ScriptedConnection> players = List.of(joinRoom("p0", 0), joinRoom("p1", 1), joinRoom("p2", 2));
        for (int question = 1; question <= 6; question++) {
            host.openQuestion(roomId, question, QUESTION).get();
            for (ScriptedConnection player : players) {
                player.awaitFrame("prompt", question);
            }
            long displayNanos = System.nanoTime();
            int offsetHours = question <= 3 ? 1 : -1;
            Files.writeString(
                    directory.resolve(manifest.nodes().get(question % 3).nodeId()), "%+dh".formatted(offsetHours));
            waitUntilClockOffset(question % 3, offsetHours);
            long reactionUs = (System.nanoTime() - displayNanos) / 1_000;
            for (int index = 0; index < 3; index++) {
                players.get(index).sendAnswer(question, reactionUs - index, "a");
            }
            assertThat(awaitRuling(question).ranking())
                    .extracting(RankingEntry::playerId)
                    .containsExactly("p2", "p1", "p0");
        }
    }

    /** The Date header proves that the node is ready and that its clock has stepped. */
    private void waitUntilClockOffset(int nodeIndex, int expectedHours) throws Exception {
        URL url = URI.create(manifest.nodes().get(nodeIndex).httpUrl() + "/readyz")
                .toURL();
        while (true) {
            URLConnection response = url.openConnection();
            Duration error = Duration.between(Instant.now(), Instant.ofEpochMilli(response.getDate()))
                    .minusHours(expectedHours);
            if (error.toMinutes() == 0 && response.getHeaderField(0).contains("200")) {
                return;
            }
            Thread.sleep(100);
        }
    }
}
