package io.fairbuzz.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.demo.AnswerPlan;
import io.fairbuzz.cli.demo.DemoCluster;
import io.fairbuzz.cli.demo.PlayerProfile;
import io.fairbuzz.cli.demo.ScriptedQuestion;
import io.fairbuzz.cli.demo.SimulatedRoom;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.player.Connector;
import io.fairbuzz.loadtest.faults.NodeProcess;
import io.fairbuzz.loadtest.faults.PeerNetwork;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.loadtest.faults.Regions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test three node processes that reach each other through blockable proxies. */
@Tag("slow")
@Timeout(240)
abstract class FaultFixture {
    static final Duration TIMEOUT = Duration.ofSeconds(30);
    static final int PLAYER_COUNT = 12;

    /** Player {@code p0} wins, with the last answer to arrive. */
    static final List<AnswerPlan> ANSWER_PLANS = IntStream.range(0, PLAYER_COUNT)
            .mapToObj(index -> AnswerPlan.of(200 + 10 * index))
            .toList();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    DemoCluster cluster;
    PeerNetwork network;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = DemoCluster.start(LocalClusterOptions.of(directory, 3).withJvmOptions(getJvmOptions()));
        network = new PeerNetwork(cluster.getNodes(), Regions.NONE);
        cluster.processes().restartAll();
    }

    @AfterEach
    void stopCluster() throws Exception {
        cluster.close();
        network.close();
    }

    List<String> getJvmOptions() {
        return List.of();
    }

    /** Creates a room whose players are spread over all nodes. */
    SimulatedRoom createRoom() throws Exception {
        SimulatedRoom room = new SimulatedRoom(cluster);
        seatPlayers(room, cluster.getNodes(), cluster.players().getConnector());
        return room;
    }

    /** Seats player {@code pI} on {@code gateways[I % size]}. Player {@code p0} has a 900 ms link, the others 15 ms. */
    static void seatPlayers(SimulatedRoom room, List<NodeProcess> gateways, Connector transport) throws Exception {
        for (int index = 0; index < PLAYER_COUNT; index++) {
            room.addPlayer(
                    new PlayerProfile("p" + index, index == 0 ? 900 : 15),
                    gateways.get(index % gateways.size()),
                    transport);
        }
        room.waitUntilSeated();
    }

    static ScriptedQuestion openQuestion(SimulatedRoom room) {
        return room.openQuestion("Buzz!", ANSWER_PLANS);
    }

    /** Opens a question, and returns when a fast link has its receipt and the winning answer is still in flight. */
    static ScriptedQuestion openQuestionAndAwaitReceipt(SimulatedRoom room) throws Exception {
        ScriptedQuestion question = openQuestion(room);
        Polling.waitUntil(question.getHistory("p1")::hasReply, "the receipt of p1", TIMEOUT);
        return question;
    }

    static void assertPromisesHeld(SimulatedRoom room, ScriptedQuestion question) throws Exception {
        assertThat(room.findViolations(question)).isEmpty();
    }
}
