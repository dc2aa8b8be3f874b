package io.fairbuzz.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.show.ShowCertificate;
import io.fairbuzz.protocol.show.ShowQuestionOptions;
import io.fairbuzz.protocol.signing.Certificate;
import io.fairbuzz.server.auth.CertificateSigner;
import io.fairbuzz.server.auth.KeyFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerifyShowTest {
    /** Computed outside Java from the definition in docs/protocol.md. */
    private static final String DIGEST = "182614e82428989bcee8e98abc8186c9afbea1e6fa072bb4803e2e111e00bb4d";

    private static final List<String> ENTRIES = """
            {"rank":1,"player_id":"é","room_id":"r2","reaction_us":100,"choice":"x","correct":false,"flags":["unexplained_delay"]}
            {"rank":2,"player_id":"c","room_id":"r1","reaction_us":200,"choice":"y","correct":true,"flags":[]}
            {"rank":3,"player_id":"b","room_id":"r2","reaction_us":200,"choice":null,"correct":false,"flags":[]}
            """.lines().toList();

    private final CertificateSigner signer = new CertificateSigner(KeyFile.generate());
    private final StringWriter output = new StringWriter();

    @TempDir
    private Path directory;

    @Test
    void acceptsAPagedRulingWithItsCertificate() throws IOException {
        assertThat(runVerify(createPage(0, 1) + createPage(1, 3) + createCertificate()))
                .isZero();
        assertThat(output.toString())
                .contains(
                        "OK certificate show_id=s question=1",
                        "final=true",
                        "OK show_id=s question=1 ranked_count=3",
                        "signature=valid");
    }

    @Test
    void rejectsAMissingPageAndTheCertificateOfARoom() throws IOException {
        assertThat(runVerify(createPage(0, 2) + createCertificate())).isEqualTo(1);
        Certificate ofRoom = new Certificate("s", 1, DIGEST, null, List.of(), false, "c");
        assertThat(runVerify(createPage(0, 3) + signer.signCertificate(ofRoom).certificate()))
                .isEqualTo(1);
        assertThat(output.toString()).contains("pass every page", "no valid certificate");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "reaction_us":100      | "reaction_us":101      | 1 | the content hashes to
            "room_id":"r1"         | "room_id":"r2"         | 1 | the content hashes to
            "winner_verified":true | "winner_verified":false | 1 | the content hashes to
            "reaction_us":100      | "reaction_us":201      | 1 | wrong order
            "winner_entry":{"rank":2 | "winner_entry":{"rank":1 | 1 | winner_entry differs
            "correct_count":1      | "correct_count":2      | 1 | correct_count=2, expected 1
            "y","count":1          | "y","count":2          | 1 | choice=y has count=2, expected 1
            "other_choice_count":1 | "other_choice_count":0 | 1 | other_choice_count=0, expected 1
            "y","count":1          | "y","count":"1"        | 2 | count has the wrong type
            """)
    void detectsEachAlteration(String original, String replacement, int expectedExitCode, String expectedMessage)
            throws IOException {
        assertThat(runVerify(createPage(0, 3).replace(original, replacement) + createCertificate()))
                .isEqualTo(expectedExitCode);
        assertThat(output.toString()).contains(expectedMessage);
    }

    private String createCertificate() {
        ShowCertificate content = new ShowCertificate(
                "s",
                1,
                DIGEST,
                QuestionBody.of("Capital?"),
                ShowQuestionOptions.DEFAULT,
                List.of(),
                false,
                "c",
                false,
                true);
        return new String(HostJson.encode(signer.signCertificate(content)), UTF_8);
    }

    private static String createPage(int startIndex, int endIndex) {
        return """
                {"show_id":"s","question":1,"cutoff_us":500,"winner":"c","ranked_count":3,"digest":"%s","winner_verified":true,
                "close_reason":"deadline","missing_count":0,"correct_count":1,"other_choice_count":1,
                "choice_counts":[{"choice":"x","count":1},{"choice":"y","count":1}],"winner_entry":%s,"ranking":[%s]}
                """.formatted(DIGEST, ENTRIES.get(1), String.join(",", ENTRIES.subList(startIndex, endIndex)));
    }

    private int runVerify(String content) throws IOException {
        Path keys = Files.write(directory.resolve("jwks.json"), HostJson.encode(signer.getPublicKeys()));
        Path file = Files.writeString(directory.resolve("ruling.json"), content);
        return Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute("verify", "--keys", keys.toString(), file.toString());
    }
}
