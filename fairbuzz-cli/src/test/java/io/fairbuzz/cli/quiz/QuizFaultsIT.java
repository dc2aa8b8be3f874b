package io.fairbuzz.cli.quiz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fairbuzz.client.host.HostResponse;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.RankingEntry;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** Faults that other quiz products have shipped. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Tag("slow")
class QuizFaultsIT extends QuizFixture {
    @Test
    void counts100CopiesOverThreeConnectionsOnce() throws Exception {
        List<ScriptedConnection> connections = List.of(joinRoom("ana", 0), joinRoom("ana", 1), joinRoom("ana", 2));
        ScriptedConnection awaited = joinRoom("ben", 0);
        host.openQuestion(roomId, 1, QUESTION).get();
        for (int copy = 0; copy < 100; copy++) {
            connections.get(copy % 3).sendAnswer(1, 9_000, "a");
        }
        for (ScriptedConnection connection : connections) {
            connection.awaitFrames("receipt", 1, connection == connections.getFirst() ? 34 : 33);
        }
        connections.get(1).sendAnswer(1, 1_000, "a");
        assertRefusal(connections.get(1), "conflicting_retry");
        awaited.sendAnswer(1, 5_000, "a");
        assertThat(awaitRuling(1).ranking())
                .extracting(RankingEntry::playerId, RankingEntry::reactionUs)
                .containsExactly(tuple("ben", 5_000L), tuple("ana", 9_000L));
        for (ScriptedConnection connection : connections) {
            assertThat(connection.awaitFrame("ruling", 1).at("/you/rank").asInt())
                    .isEqualTo(2);
        }
    }

    @Test
    void breaksTiesIdenticallyOnAllNodesAndFavorsNoPlayerId() throws Exception {
        List<ScriptedConnection> players = List.of(joinRoom("a", 0), joinRoom("m", 1), joinRoom("z", 2));
        Map<String, Integer> winCounts = new HashMap<>();
        for (int question = 1; question <= 75; question++) {
            host.openQuestion(roomId, question, QUESTION).get();
            for (ScriptedConnection player : players) {
                player.sendAnswer(question, 1_000, "a");
            }
            winCounts.merge(awaitRuling(question).winner(), 1, Integer::sum);
        }
        // A fair rule leaves this range with a probability below 1e-6.
        assertThat(winCounts.values())
                .hasSize(3)
                .allSatisfy(count -> assertThat(count).isBetween(6, 50));
        assertThat(IntStream.range(0, 3)
                        .mapToObj(nodeIndex -> new String(
                                callQuestionRoute(nodeIndex, "GET", "1/ruling?replica=local", null)
                                        .join()
                                        .requireSuccess()
                                        .body(),
                                UTF_8))
                        .distinct())
                .hasSize(1);
    }

    @Test
    void namesTheDefectOfEachEditedTime() throws Exception {
        ScriptedConnection zero = joinRoom("zero", 0);
        ScriptedConnection impossible = joinRoom("impossible", 1);
        host.openQuestion(roomId, 1, QUESTION.withMinReactionMs(100)).get();
        for (Number reactionUs : List.<Number>of(-1, 0.5, 1L << 53, BigInteger.TWO.pow(64))) {
            zero.sendAnswer(1, reactionUs, "a");
        }
        assertThat(zero.awaitFrames("error", 0, 4))
                .allSatisfy(error -> assertThat(error.get("detail").asText()).contains("reaction_us"));
        zero.sendAnswer(1, 0, "a");
        impossible.sendAnswer(1, (1L << 53) - 1, "a");
        assertRefusal(zero, "false_start");
        assertRefusal(impossible, "exceeds_round_trip");
        assertThat(awaitRuling(1).ranking()).isEmpty();
        assertThat(host.getAnswer(roomId, 1, "impossible")
                        .get()
                        .evidence()
                        .get("round_trip_us")
                        .asLong())
                .isBetween(1L, 60_000_000L);
    }

    @Test
    void revealsNoChoiceBeforeTheRuling() throws Exception {
        ScriptedConnection observer = joinRoom("observer", 0);
        ScriptedConnection opponent = joinRoom("opponent", 0);
        host.openQuestion(
                        roomId,
                        1,
                        QUESTION.withCorrectChoices(List.of("secret-solution")).withCloseAfter(1, 60_000))
                .get();
        opponent.sendAnswer(1, 1_000, "secret-solution");
        observer.awaitFrame("cutoff", 1);
        ScriptedConnection reconnected = joinRoom("observer", 1);
        reconnected.awaitFrame("prompt", 1);
        assertThat(observer.frames.toString() + reconnected.frames).doesNotContain("secret-solution");
        observer.sendFrame(Map.of("type", "pass", "question", 1));
        assertThat(awaitRuling(1).winner()).isEqualTo("opponent");
    }

    @Test
    void givesTheSeatToTheNewestSession() throws Exception {
        ScriptedConnection oldTab = joinRoom("ana", 0);
        host.openQuestion(roomId, 1, QUESTION).get();
        oldTab.awaitFrame("prompt", 1);
        ScriptedConnection newTab = joinRoom("ana", 1, "second-session");
        assertThat(oldTab.closeCode.get()).isEqualTo(4003);
        assertThat(newTab.awaitFrame("prompt", 1).get("elapsed_us").asLong()).isPositive();
        assertThat(host.getRoom(roomId).get().playerCount()).isEqualTo(1);
    }

    @Test
    void preservesEmojiAndMarkup() throws Exception {
        String text = "<script>\"\\/%+ e\u0301👩‍🚀\u2028";
        ScriptedConnection player = joinRoom(text, 2);
        host.openQuestion(
                        roomId,
                        1,
                        QuestionBody.of(text + "\0").withMinReactionMs(0).withCorrectChoices(List.of(text)))
                .get();
        assertThat(player.awaitFrame("prompt", 1).get("prompt").asText()).isEqualTo(text + "\0");
        player.sendAnswer(1, 1_000, text);
        assertThat(player.awaitFrame("ruling", 1).get("winner").asText()).isEqualTo(text);
        assertThat(awaitRuling(1).ranking()).extracting(RankingEntry::choice).containsExactly(text);
        assertThat(host.getAnswer(roomId, 1, text).get().rank()).isEqualTo(1);
    }

    @Test
    void rulesWithoutWaitingForAJoinStorm() throws Exception {
        ScriptedConnection seated = joinRoom("seated", 0);
        host.openQuestion(roomId, 1, QUESTION).get();
        AtomicBoolean isRuled = new AtomicBoolean();
        AtomicInteger joinCount = new AtomicInteger();
        CountDownLatch stormStart = new CountDownLatch(100);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Void>> joinLoops = Stream.generate(() -> executor.<Void>submit(() -> {
                        while (!isRuled.get()) {
                            joinRoom("joiner" + joinCount.incrementAndGet(), 0);
                            stormStart.countDown();
                        }
                        return null;
                    }))
                    .limit(50)
                    .toList();
            try {
                stormStart.await();
                seated.sendAnswer(1, 1_000, "a");
                assertThat(seated.awaitFrame("ruling", 1).get("winner").asText())
                        .isEqualTo("seated");
            } finally {
                isRuled.set(true);
            }
            for (Future<Void> joinLoop : joinLoops) {
                joinLoop.get();
            }
        }
        assertThat(host.getRoom(roomId).get().playerCount()).isEqualTo(joinCount.get() + 1);
    }

    @Test
    void exportsEveryMetricOfTheAlertsAndTheDashboard() throws Exception {
        String metrics =
                new String(host.sendWithRetry("GET", "/metrics", null).get().body(), UTF_8);
        String queries = Files.readString(Path.of("../deploy/prometheus-alerts.yml"))
                + Files.readString(Path.of("../deploy/grafana-dashboard.json"));
        assertThat(Pattern.compile("\\b(fairbuzz|disk|jvm|process)_\\w+")
                        .matcher(queries)
                        .results()
                        .map(MatchResult::group)
                        .distinct())
                .hasSizeGreaterThan(15)
                .isSubsetOf(metrics.lines()
                        .map(line -> line.replaceFirst("[{ ].*", ""))
                        .distinct()
                        .toList());
        assertThat(metrics).doesNotContain(roomId);
    }

    /** Runs last, because it leaves a node down. */
    @Test
    @Order(Integer.MAX_VALUE)
    void opensOneQuestionForTwoHostsAcrossALeaderChange() throws Exception {
        String primary = host.getRoom(roomId).get().primary();
        List<ScriptedConnection> connections = List.of(joinRoom("ana", 0), joinRoom("ana", 1), joinRoom("ana", 2));
        List<CompletableFuture<HostResponse>> responses = List.of(putQuestion(0, 1), putQuestion(1, 1));
        cluster.killNode(primary);
        List<Integer> statuses =
                responses.stream().map(response -> response.join().status()).toList();
        assertThat(statuses).containsOnlyOnce(409).isSubsetOf(200, 201, 409);
        int rejectedHostIndex = statuses.indexOf(409);
        assertThat(putQuestion(rejectedHostIndex, 1).get().status()).isEqualTo(409);
        assertThat(putQuestion(rejectedHostIndex, 2).get().status()).isEqualTo(409);
        assertThat(putQuestion(1 - rejectedHostIndex, 1).get().status()).isEqualTo(200);
        ScriptedConnection survivor = connections.stream()
                .filter(connection -> !connection.closeCode.isDone())
                .findFirst()
                .orElseThrow();
        assertThat(survivor.awaitFrame("prompt", 1).get("prompt").asInt()).isEqualTo(1 - rejectedHostIndex);
    }

    private CompletableFuture<HostResponse> putQuestion(int hostIndex, int question) {
        return callQuestionRoute(
                hostIndex,
                "PUT",
                Integer.toString(question),
                HostJson.encode(QuestionBody.of(hostIndex).withAnswerWindowMs(120_000)));
    }

    private static void assertRefusal(ScriptedConnection connection, String expectedReason)
            throws InterruptedException {
        assertThat(connection.awaitFrame("refusal", 1).get("reason").asText()).isEqualTo(expectedReason);
    }
}
