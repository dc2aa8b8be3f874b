package io.fairbuzz.cli.quiz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.Main;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.Judgement;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.signing.Certificate;
import io.fairbuzz.protocol.signing.SignedCertificate;
import io.fairbuzz.protocol.signing.SigningKeySet;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What auditors and operators read from a cluster that has played a question. */
@Tag("slow")
class AuditIT extends QuizFixture {
    private static final QuestionBody BODY = QUESTION.withCorrectChoices(List.of("b"));

    @Test
    void everyNodeSignsTheRulingTheBodyAndTheJudgements(@TempDir Path directory) throws Exception {
        String digest = playQuestion();
        SigningKeySet keys = host.getSigningKeys().get();
        assertThat(host.getCertificate(roomId, 1).get().orElseThrow().verify(keys))
                .isEqualTo(new Certificate(roomId, 1, digest, BODY, List.of(), false, "ana"));

        Judgement judgement =
                host.disqualifyPlayer(roomId, 1, "ana", "second device").get();
        SignedCertificate signed = host.getCertificate(roomId, 1).get().orElseThrow();
        assertThat(signed.verify(keys))
                .isEqualTo(new Certificate(roomId, 1, digest, BODY, List.of(judgement), false, "ben"));
        for (int nodeIndex = 0; nodeIndex < manifest.nodes().size(); nodeIndex++) {
            assertThat(callQuestionRoute(nodeIndex, "GET", "1/certificate", null)
                            .get()
                            .body())
                    .isEqualTo(HostJson.encode(signed));
        }
        assertThat(Main.createCommandLine()
                        .execute(
                                "verify",
                                "--keys=" + Files.write(directory.resolve("jwks.json"), HostJson.encode(keys)),
                                Files.write(directory.resolve("certificate.json"), HostJson.encode(signed))
                                        .toString(),
                                Files.write(
                                                directory.resolve("ruling.json"),
                                                callQuestionRoute(0, "GET", "1/ruling", null)
                                                        .get()
                                                        .body())
                                        .toString()))
                .isZero();

        host.closeRoom(roomId).get();
        assertThat(host.getCertificate(roomId, 1).get().orElseThrow().verify(keys))
                .isEqualTo(new Certificate(roomId, 1, digest, BODY, List.of(judgement), false, "ben", false, true));
    }

    @Test
    void everyMetricHasHelpText() throws Exception {
        playQuestion();
        // A rejection and a close register their counters.
        host.sendWithRetry(0, "GET", "/unknown", null).get();
        for (int endpointIndex = 0; endpointIndex < manifest.nodes().size(); endpointIndex++) {
            ScriptedConnection connection = joinRoom("p" + endpointIndex, endpointIndex);
            connection.sendFrame(Map.of("padding", "x".repeat(5_000)));
            connection.closeCode.get();
        }
        String metrics =
                new String(host.sendWithRetry(0, "GET", "/metrics", null).get().body(), UTF_8);
        assertThat(metrics).contains("# HELP fairbuzz_http_rejections_total", "# HELP fairbuzz_gateway_closes_total");
        assertThat(metrics.lines().filter(line -> line.startsWith("# TYPE ")).map(line -> line.split(" ", -1)[2]))
                .filteredOn(name -> metrics.lines().noneMatch(line -> line.matches("# HELP " + name + " \\S.*")))
                .isEmpty();
    }

    /** Returns the ruling's digest. */
    private String playQuestion() throws Exception {
        ScriptedConnection ana = joinRoom("ana", 0);
        ScriptedConnection ben = joinRoom("ben", 1);
        host.openQuestion(roomId, 1, BODY).get();
        assertThat(host.getCertificate(roomId, 1).get()).isEmpty();
        ana.sendAnswer(1, 100, "b");
        ben.sendAnswer(1, 200, "b");
        return awaitRuling(1).digest();
    }
}
