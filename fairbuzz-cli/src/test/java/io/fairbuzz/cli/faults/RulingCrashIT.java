package io.fairbuzz.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.event.EventSet;
import com.sun.jdi.request.BreakpointRequest;
import io.fairbuzz.cli.demo.PlayerHistory;
import io.fairbuzz.cli.demo.ScriptedQuestion;
import io.fairbuzz.cli.demo.SimulatedRoom;
import io.fairbuzz.loadtest.faults.NodeProcess;
import io.fairbuzz.loadtest.faults.Polling;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Kills the primary at each step between the last answer and the last ruling frame. */
class RulingCrashIT extends FaultFixture {
    private static final String PRIMARY_PACKAGE = "io.fairbuzz.core.primary.";

    private SimulatedRoom room;
    private NodeProcess primary;
    private NodeDebugger debugger;
    private ScriptedQuestion question;

    @Override
    List<String> getJvmOptions() {
        return List.of(NodeDebugger.JVM_OPTION);
    }

    @BeforeEach
    void attachToPrimary() throws Exception {
        room = createRoom();
        room.awaitRuling(openQuestion(room));
        primary = room.getPrimary();
        debugger = new NodeDebugger(primary);
    }

    @Test
    void survivesCrashBeforeTheAppend() throws Exception {
        isolatePrimaryAt("room.RoundDriver", "proposeRuling");

        assertThat(question.histories()).noneMatch(PlayerHistory::hasRuling);
        killPrimaryAndCheckRuling();
    }

    @Test
    void survivesCrashWithTheRulingOnTheLeaderOnly() throws Exception {
        // Resolved in advance, because the isolated leader steps down after 1.5 s.
        BreakpointRequest afterSync =
                debugger.createBreakpoint("io.fairbuzz.server.replication.storage.LogSegment", "addRecord");
        EventSet proposal = isolatePrimaryAt("room.RoundDriver", "proposeRuling");
        afterSync.enable();
        proposal.resume();
        debugger.awaitBreakpoint().resume();
        // Long enough for a premature frame to reach the primary's own players, and shorter than an election.
        Thread.sleep(100);

        assertThat(question.histories()).noneMatch(PlayerHistory::hasRuling);
        assertThat(question.getHistory("p0").hasReply()).isFalse();
        killPrimaryAndCheckRuling();
    }

    @Test
    void survivesCrashWithTheRulingCommittedButUnsent() throws Exception {
        isolatePrimaryAt("delivery.RulingPublisher", "publishRuling");

        assertThat(question.histories()).noneMatch(PlayerHistory::hasRuling);
        killPrimaryAndCheckRuling();
    }

    @Test
    void survivesCrashWithTheRulingSentToSomePlayers() throws Exception {
        isolatePrimaryAt("delivery.RulingPublisher", "publishRuling").resume();
        Polling.waitUntil(() -> question.histories().stream().anyMatch(PlayerHistory::hasRuling), "a ruling", TIMEOUT);

        assertThat(question.histories()).anyMatch(history -> !history.hasRuling());
        killPrimaryAndCheckRuling();
    }

    /** Plays a question until the primary enters {@code methodName}, then blocks its peer traffic. */
    private EventSet isolatePrimaryAt(String className, String methodName) throws Exception {
        debugger.createBreakpoint(PRIMARY_PACKAGE + className, methodName).enable();
        question = openQuestion(room);
        EventSet breakpoint = debugger.awaitBreakpoint();
        network.isolateNode(primary);
        return breakpoint;
    }

    private void killPrimaryAndCheckRuling() throws Exception {
        primary.kill();
        assertThat(question.findViolations(room.awaitRuling(question))).isEmpty();
        network.reconnectNode(primary);
        cluster.restartNode(primary);
        assertPromisesHeld(room, question);
        assertPromisesHeld(room, openQuestion(room));
    }
}
