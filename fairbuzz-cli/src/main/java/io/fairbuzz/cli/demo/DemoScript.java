package io.fairbuzz.cli.demo;

import io.fairbuzz.loadtest.faults.NodeProcess;
import io.fairbuzz.loadtest.faults.Polling;
import io.fairbuzz.protocol.host.Ruling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Plays the demo's questions, injects its faults and checks the outcome. */
final class DemoScript {
    private static final List<PlayerProfile> PLAYERS = List.of(
            new PlayerProfile("ada-fiber", 15),
            new PlayerProfile("ben-fiber", 15),
            new PlayerProfile("cy-mobile", 80),
            new PlayerProfile("dee-mobile", 300),
            new PlayerProfile("eli-mobile", 900));

    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final Duration PAUSE_DURATION = Duration.ofMillis(200);
    private static final int DIGEST_PREFIX_LENGTH = 12;

    private final DemoCluster cluster;
    private final DemoPrinter printer;
    private final SimulatedRoom room;
    private final List<ScriptedQuestion> questions = new ArrayList<>();

    DemoScript(DemoCluster cluster, DemoPrinter printer) throws IOException, InterruptedException {
        this.cluster = cluster;
        this.printer = printer;
        this.room = createRoom(cluster);
    }

    /** Creates a room and seats the demo's players, spread over the nodes. */
    static SimulatedRoom createRoom(DemoCluster cluster) throws IOException, InterruptedException {
        SimulatedRoom room = new SimulatedRoom(cluster);
        List<NodeProcess> nodes = cluster.getNodes();
        for (int index = 0; index < PLAYERS.size(); index++) {
            room.addPlayer(
                    PLAYERS.get(index),
                    nodes.get(index % nodes.size()),
                    cluster.players().getConnector());
        }
        room.waitUntilSeated();
        return room;
    }

    /** Returns whether every promise held. */
    boolean playQuestions() throws IOException, InterruptedException {
        printer.printLine(PLAYERS.size() + " simulated players joined room " + room.getRoomId() + " over WebSockets.");
        printResult(openQuestion("the fastest reaction is on the slowest link", planAnswers(262, 305, 281, 340, 214)));
        playInvalidAnswers();
        playPrimaryCrashBeforeRuling();
        playPrimaryCrashAfterRuling();
        return checkPromises();
    }

    private void playInvalidAnswers() throws IOException, InterruptedException {
        List<AnswerPlan> plans = List.of(
                new AnswerPlan(251, 251, 3, null),
                new AnswerPlan(240, 1900, 1, null),
                AnswerPlan.of(233),
                AnswerPlan.of(296),
                AnswerPlan.of(274));
        ScriptedQuestion question = openQuestion("retries, an impossible time and a server pause", plans);
        NodeProcess primary = room.getPrimary();
        printer.printLine("ada-fiber sends 3 copies. ben-fiber answers after 240 ms and reports 1900 ms.");
        Thread.sleep(PAUSE_DURATION);
        primary.pause();
        Thread.sleep(PAUSE_DURATION);
        primary.resume();
        printer.printFault("Paused the primary, " + primary + ", for " + PAUSE_DURATION.toMillis()
                + " ms as answers arrived (SIGSTOP).");
        printResult(question);
    }

    private void playPrimaryCrashBeforeRuling() throws IOException, InterruptedException {
        ScriptedQuestion question =
                openQuestion("the primary crashes during the question", planAnswers(248, 270, 322, 265, 229));
        NodeProcess primary = room.getPrimary();
        Polling.waitUntil(question.histories().getFirst()::hasReply, "the first receipt", TIMEOUT);
        primary.kill();
        printer.printFault("Killed the primary, " + primary + ", after the first receipt (SIGKILL).");
        printResult(question);
        restartPrimary(primary);
    }

    private void playPrimaryCrashAfterRuling() throws IOException, InterruptedException {
        ScriptedQuestion question =
                openQuestion("the primary crashes once a player has the ruling", planAnswers(288, 256, 301, 219, 243));
        NodeProcess primary = room.getPrimary();
        PlayerHistory reader = question.histories().getFirst();
        Polling.waitUntil(reader::hasRuling, "the first ruling", TIMEOUT);
        primary.kill();
        primary.wipeDisk();
        printer.printLine(reader.profile.playerId() + " read the ruling with digest "
                + abbreviateDigest(reader.rulings.getFirst().digest()) + ".");
        printer.printFault("Killed the primary, " + primary + ", and erased its disk.");
        Ruling ruling = printResult(question);
        printer.printLine("The other nodes serve the ruling with digest " + abbreviateDigest(ruling.digest()) + ".");
        restartPrimary(primary);
    }

    private boolean checkPromises() throws IOException, InterruptedException {
        printer.printHeading("Checking every frame that the players read, and every node's store");
        List<String> violations = new ArrayList<>();
        for (ScriptedQuestion question : questions) {
            violations.addAll(room.findViolations(question));
        }
        violations.forEach(violation -> printer.printVerdict(false, violation));
        if (violations.isEmpty()) {
            printer.printVerdict(true, "Every ranking follows the reaction times, whatever the link or fault.");
            printer.printVerdict(true, "Every answer got a receipt or a refusal, and counted at most once.");
            printer.printVerdict(true, "Every player saw the ruling that all nodes store, byte for byte.");
            printer.printHeading("Every promise held.");
        }
        return violations.isEmpty();
    }

    private ScriptedQuestion openQuestion(String title, List<AnswerPlan> plans) {
        printer.printHeading("Question " + (questions.size() + 1) + ": " + title);
        questions.add(room.openQuestion(title, plans));
        return questions.getLast();
    }

    private Ruling printResult(ScriptedQuestion question) throws IOException, InterruptedException {
        Ruling ruling = room.awaitRuling(question);
        printer.printResult(question, ruling);
        return ruling;
    }

    private void restartPrimary(NodeProcess killedPrimary) throws IOException, InterruptedException {
        printer.printLine(room.getPrimary() + " is the new primary. Restarting " + killedPrimary + "...");
        cluster.restartNode(killedPrimary);
    }

    private static List<AnswerPlan> planAnswers(int... reactionsMs) {
        return Arrays.stream(reactionsMs).mapToObj(AnswerPlan::of).toList();
    }

    private static String abbreviateDigest(String digest) {
        return digest.substring(0, DIGEST_PREFIX_LENGTH);
    }
}
