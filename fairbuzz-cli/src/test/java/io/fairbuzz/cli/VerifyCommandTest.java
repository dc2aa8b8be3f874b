package io.fairbuzz.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.Judgement;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.host.RulingDigest;
import io.fairbuzz.protocol.signing.Certificate;
import io.fairbuzz.protocol.signing.SignedCertificate;
import io.fairbuzz.server.auth.CertificateSigner;
import io.fairbuzz.server.auth.KeyFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VerifyCommandTest {
    /** Computed outside Java from the definition in docs/protocol.md. */
    private static final String DIGEST = "7160055fa0415ccb0592a10e54138af8ab67a31b02fd9fb448abab49db5b9eaa";

    private static final List<String> ENTRIES = """
            {"rank":1,"player_id":"é","reaction_us":100,"choice":"x","correct":false,"flags":["unexplained_delay"]}
            {"rank":2,"player_id":"c","reaction_us":200,"choice":"y","correct":true,"flags":[]}
            {"rank":3,"player_id":"b","reaction_us":200,"choice":null,"correct":false,"flags":[]}
            """.lines().toList();

    private static final Certificate CERTIFICATE = new Certificate(
            "r",
            1,
            DIGEST,
            QuestionBody.of("Capital?").withCorrectChoices(List.of("y")),
            List.of(new Judgement(
                    "r", 1, 1, "disqualification", "c", "second device", DIGEST, false, null, List.of(), false)),
            false,
            null);

    private final CertificateSigner signer = new CertificateSigner(KeyFile.generate());
    private final StringWriter output = new StringWriter();

    @TempDir
    private Path directory;

    @Test
    void acceptsAWholeOrPagedRuling() throws IOException {
        assertThat(runVerify(createPage(0, 3), "--digest", DIGEST)).isZero();
        assertThat(runVerify(createPage(0, 1) + "\r\n" + createPage(1, 3), "--digest-only"))
                .isZero();
        assertThat(output.toString())
                .containsSubsequence("OK room_id=r question=1", "OK room_id=r question=1", "signature=unchecked");
    }

    @Test
    void acceptsACertificateAloneOrOnEitherSideOfItsRuling() throws IOException {
        String certificate = encodeJson(signer.signCertificate(CERTIFICATE));
        for (String content : List.of(certificate, certificate + createPage(0, 3), createPage(0, 3) + certificate)) {
            assertThat(runVerify(content, "--keys", writeKeys(), "--print-certificates"))
                    .isZero();
        }
        assertThat(output.toString())
                .contains("judgement_count=1 voided=false current_winner=null", "winner=c signature=valid", "Capital?");
    }

    @Test
    void comparesTheExpectedDigestWithACertificate() throws IOException {
        String certificate = encodeJson(signer.signCertificate(CERTIFICATE));
        assertThat(runVerify(certificate, "--keys", writeKeys(), "--digest", "0".repeat(64)))
                .isEqualTo(1);
        assertThat(output.toString())
                .contains("FAIL certificate", "--digest=000")
                .doesNotContain("OK");
        assertThat(runVerify(certificate, "--keys", writeKeys(), "--digest", DIGEST))
                .isZero();
    }

    @Test
    void rejectsAnEditedRulingWithARecomputedDigest() throws IOException {
        String edited = createPage(0, 3).replace("\"reaction_us\":100", "\"reaction_us\":101");
        String forgedDigest = RulingDigest.computeDigest(HostJson.decode(edited.getBytes(UTF_8), Ruling.class));
        String forged = edited.replace(DIGEST, forgedDigest);
        SignedCertificate foreign = new CertificateSigner(KeyFile.generate())
                .signCertificate(new Certificate("r", 1, forgedDigest, null, List.of(), false, "c"));
        for (String certificate : List.of(encodeJson(signer.signCertificate(CERTIFICATE)), "", encodeJson(foreign))) {
            assertThat(runVerify(forged + certificate, "--keys", writeKeys())).isEqualTo(1);
        }
        assertThat(output.toString())
                .containsSubsequence("the signed digest is " + DIGEST, "no valid certificate", "no trusted key");
        assertThat(runVerify(forged, "--digest", DIGEST)).isEqualTo(1);
        assertThat(runVerify(forged, "--digest-only", "--keys", writeKeys())).isEqualTo(1);
        assertThat(runVerify(forged)).isEqualTo(2);
        assertThat(output.toString())
                .contains("without --keys", "--digest-only")
                .doesNotContain("OK room_id");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Capital?      | Colour?
            ["y"]         | ["x"]
            second device | mistake
            "winner":null | "winner":"c"
            7160          | 7161
            """)
    void rejectsAnEditedCertificate(String original, String replacement) throws IOException {
        String[] parts = signer.signCertificate(CERTIFICATE).certificate().split("\\.", -1);
        String payload = new String(Base64.getUrlDecoder().decode(parts[1]), UTF_8).replace(original, replacement);
        parts[1] = Base64.getUrlEncoder().withoutPadding().encodeToString(payload.getBytes(UTF_8));
        assertThat(runVerify(encodeJson(new SignedCertificate(String.join(".", parts))), "--keys", writeKeys()))
                .isEqualTo(1);
        assertThat(output.toString()).contains("the signature is invalid");
    }

    @Test
    void rejectsMalformedCertificatesAndKeys() throws IOException {
        for (String text : List.of("", "a.b.c", "e30.e30.", "..")) {
            assertThat(runVerify(encodeJson(new SignedCertificate(text)), "--keys", writeKeys()))
                    .isEqualTo(1);
        }
        assertThat(runVerify(encodeJson(signer.signCertificate(CERTIFICATE)), "--digest-only"))
                .isEqualTo(2);
        for (String keys : List.of("", "null", "{}", "{\"keys\":[{}]}")) {
            Path file = Files.writeString(directory.resolve("jwks.json"), keys);
            assertThat(runVerify(createPage(0, 3), "--keys", file.toString())).isEqualTo(2);
        }
    }

    @Test
    void rejectsMissingPagesAndAnUnexpectedDigest() throws IOException {
        assertThat(runVerify(createPage(0, 2), "--digest-only")).isEqualTo(1);
        assertThat(runVerify(createPage(0, 3), "--digest", "00")).isEqualTo(1);
        assertThat(runVerify("", "--digest-only")).isEqualTo(2);
        assertThat(output.toString()).contains("pass every page", "--digest=00", "empty");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "reaction_us":100   | "reaction_us":101          | 1 | the content hashes to
            "unexplained_delay" | ''                         | 1 | the content hashes to
            "reaction_us":100   | "reaction_us":201          | 1 | wrong order
            "player_id":"b"     | "player_id":"a"            | 1 | wrong order
            "player_id":"b"     | "player_id":"c"            | 1 | repeats player_id
            "winner":"c"        | "winner":"b"               | 1 | expected c
            "cutoff_us":500     | "cutoff_us":199            | 1 | outside 0 to cutoff_us
            "rank":3            | "rank":2                   | 1 | expected 3
            "winner":"c"        | "winner":"b","winner":"c"  | 2 | Duplicate
            "reaction_us":100   | "reaction_us":100.9        | 2 | reaction_us has the wrong type
            "ranking"           | "rows"                     | 2 | ranking is missing
            """)
    void detectsEachAlteration(String original, String replacement, int expectedExitCode, String expectedMessage)
            throws IOException {
        assertThat(runVerify(createPage(0, 3).replace(original, replacement), "--digest-only"))
                .isEqualTo(expectedExitCode);
        assertThat(output.toString()).contains(expectedMessage);
    }

    private String writeKeys() throws IOException {
        return Files.writeString(directory.resolve("jwks.json"), encodeJson(signer.getPublicKeys()))
                .toString();
    }

    private static String encodeJson(Object value) {
        return new String(HostJson.encode(value), UTF_8);
    }

    private static String createPage(int startIndex, int endIndex) {
        return """
                {"room_id":"r","question":1,"cutoff_us":500,"winner":"c","ranked_count":3,"digest":"%s","ranking":[%s]}
                """.formatted(DIGEST, String.join(",", ENTRIES.subList(startIndex, endIndex)));
    }

    private int runVerify(String content, String... options) throws IOException {
        Path file = Files.writeString(directory.resolve("ruling.json"), content);
        return Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(Stream.concat(Stream.of("verify", file.toString()), Stream.of(options))
                        .toArray(String[]::new));
    }
}
