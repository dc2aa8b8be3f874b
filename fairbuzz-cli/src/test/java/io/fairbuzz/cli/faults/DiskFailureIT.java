package io.fairbuzz.cli.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.demo.ScriptedQuestion;
import io.fairbuzz.cli.demo.SimulatedRoom;
import io.fairbuzz.loadtest.faults.NodeProcess;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A node with a full or corrupt disk stops with a message that names the path, and the others continue. */
class DiskFailureIT extends FaultFixture {
    @Test
    @EnabledOnOs(OS.LINUX)
    void stopsWhenALogWriteFails() throws Exception {
        SimulatedRoom room = createRoom();
        NodeProcess primary = room.getPrimary();
        // A file size limit makes writes fail without root. It must leave space for the message in the node's output.
        long limitBytes = Files.size(primary.getLogPath()) + 16 * 1024;
        String paddingPrompt = "x".repeat(16_000);
        for (long logBytes = 0; logBytes < limitBytes; logBytes += paddingPrompt.length()) {
            room.awaitRuling(room.openQuestion(paddingPrompt, ANSWER_PLANS));
        }
        ScriptedQuestion question = openQuestionAndAwaitReceipt(room);

        Process limiter = new ProcessBuilder("prlimit", "--pid=" + primary.getPid(), "--fsize=" + limitBytes).start();

        assertThat(limiter.waitFor()).isZero();
        assertExitsWithMessage(primary, "cannot append to the log");
        room.awaitRuling(question);
        cluster.restartNode(primary);
        assertPromisesHeld(room, question);
    }

    @Test
    void refusesACorruptLogAndRecoversWithAnEmptyDirectory() throws Exception {
        SimulatedRoom room = createRoom();
        ScriptedQuestion question = room.openQuestion("original prompt", ANSWER_PLANS);
        room.awaitRuling(question);
        NodeProcess node = room.getPrimary();
        node.kill();
        node.waitUntilExited();

        replaceInAllFiles(node.getDataDirectory(), "original prompt", "modified prompt");
        node.restart();

        assertExitsWithMessage(node, "is corrupt");
        ScriptedQuestion nextQuestion = openQuestion(room);
        room.awaitRuling(nextQuestion);
        node.wipeDisk();
        cluster.restartNode(node);
        assertPromisesHeld(room, question);
        assertPromisesHeld(room, nextQuestion);
    }

    private static void assertExitsWithMessage(NodeProcess node, String message) throws Exception {
        node.waitUntilExited();
        assertThat(node.getLogPath())
                .content()
                .contains(message, node.getDataDirectory().toString());
        // Records the exit, so that the node can be restarted.
        node.kill();
    }

    private static void replaceInAllFiles(Path directory, String text, String replacement) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                String content = Files.readString(file, StandardCharsets.ISO_8859_1);
                Files.writeString(file, content.replace(text, replacement), StandardCharsets.ISO_8859_1);
            }
        }
    }
}
