package io.fairbuzz.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.util.RawValue;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.Judgement;
import io.fairbuzz.protocol.host.QuestionBody;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.host.RulingDigest;
import io.fairbuzz.protocol.signing.Certificate;
import io.fairbuzz.protocol.signing.PublicSigningKey;
import io.fairbuzz.protocol.signing.SignedCertificate;
import io.fairbuzz.protocol.signing.SigningKeySet;
import io.fairbuzz.server.auth.CertificateSigner;
import io.fairbuzz.server.auth.KeyFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.Signature;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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

    @ParameterizedTest
    @ValueSource(
            strings = {"JWS", " JWS\r\nJWS\n", "\"JWS\"\n", "\uFEFFJWS", "JWS<page>", "<page>JWS", "<page>\nJWS\n"})
    void acceptsABareJws(String template) throws IOException {
        String content = template.replace("<page>", createPage(0, 3))
                .replace("JWS", signer.signCertificate(CERTIFICATE).certificate());
        assertThat(runVerify(content, "--keys", writeKeys())).isZero();
        assertThat(output.toString().lines())
                .hasSize(template.split("JWS|<page>", -1).length - 1)
                .allMatch(line -> line.startsWith("OK "));
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void readsEveryDocumentOfALongFile(String charsetName) throws IOException {
        SignedCertificate signed = signer.signCertificate(CERTIFICATE);
        String content =
                "\uFEFF" + (encodeJson(signed) + signed.certificate() + " ".repeat(2000)).repeat(5) + createPage(0, 3);
        assertThat(runVerify(content.getBytes(Charset.forName(charsetName)), "--keys", writeKeys()))
                .isZero();
        assertThat(output.toString().lines()).hasSize(11);
    }

    @Test
    void reportsASupersededCertificateWithoutItsWinner() throws IOException {
        String older = signCertificate(CERTIFICATE.body(), List.of(), "stale");
        String newer = encodeJson(signer.signCertificate(CERTIFICATE));
        for (String content : List.of(older + newer, newer + older)) {
            assertThat(runVerify(content, "--keys", writeKeys(), "--print-certificates"))
                    .isZero();
        }
        assertThat(output.toString())
                .contains("SUPERSEDED certificate room_id=r question=1", "current_winner=null")
                .doesNotContain("stale");
    }

    /** A restore can lose the close of a room, or a judgement before its second close. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsAFinalCertificateThatLacksAJudgement(boolean isRestored) throws IOException {
        String closed = encodeJson(signer.signCertificate(
                new Certificate("r", 1, DIGEST, null, List.of(), false, "stale", isRestored, true)));
        String judged = encodeJson(signer.signCertificate(CERTIFICATE));
        for (String content : List.of(closed + judged, judged + closed)) {
            assertThat(runVerify(content, "--keys", writeKeys())).isEqualTo(1);
        }
        assertThat(output.toString())
                .contains("FAIL certificate room_id=r question=1", "final=true, but another")
                .doesNotContain("SUPERSEDED", "stale");
    }

    /** Expected to fail: a signature cannot show what followed it. */
    @Test
    void namesNoWinnerOfASupersededCertificateAlone() throws IOException {
        String older = signCertificate(CERTIFICATE.body(), List.of(), "stale");

        assertThat(runVerify(older, "--keys", writeKeys(), "--print-certificates"))
                .isZero();
        assertThatThrownBy(
                        () -> assertThat(output.toString()).doesNotContain("current_winner=stale"),
                        "the known issue is fixed; call the assertion directly")
                .isInstanceOf(AssertionError.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsWhetherAJudgementCanFollowACertificate(boolean roomClosed) throws IOException {
        var content = new Certificate("r", 1, DIGEST, null, List.of(), false, "c", false, roomClosed);

        assertThat(runVerify(encodeJson(signer.signCertificate(content)), "--keys", writeKeys()))
                .isZero();
        assertThat(output.toString()).contains("current_winner=c final=" + roomClosed);
    }

    @Test
    void rejectsCertificatesWithDifferentJudgements() throws IOException {
        var judgement =
                new Judgement("r", 1, 1, "disqualification", "other", "reason", DIGEST, false, "c", List.of(), true);
        String content = encodeJson(signer.signCertificate(CERTIFICATE))
                + signCertificate(CERTIFICATE.body(), List.of(judgement), "c");
        assertThat(runVerify(content, "--keys", writeKeys())).isEqualTo(1);
        assertThat(output.toString()).contains("different judgements");
    }

    @Test
    void acceptsAPromptWithAnyNumber() throws IOException {
        String prompt = "{\"a\":[%s,0.%1$s,1e99999999999,null,true],\"b\":\"c\"}".formatted("7".repeat(1_500));
        QuestionBody body = new QuestionBody(
                HostJson.MAPPER.getNodeFactory().rawValueNode(new RawValue(prompt)), 1_000, 0, null, null, null);
        assertThat(runVerify(signCertificate(body, List.of(), "c"), "--keys", writeKeys(), "--print-certificates"))
                .isZero();
        assertThat(output.toString()).contains(prompt);
    }

    private String signCertificate(QuestionBody body, List<Judgement> judgements, String winner) throws IOException {
        return encodeJson(signer.signCertificate(new Certificate("r", 1, DIGEST, body, judgements, false, winner)));
    }

    @Test
    void rejectsAnotherEncodingOfAValidSignature() throws IOException {
        String jws = signer.signCertificate(CERTIFICATE).certificate();
        int lastIndex = jws.length() - 1;
        for (String content : List.of(jws + "==", jws.substring(0, lastIndex) + (char) (jws.charAt(lastIndex) + 1))) {
            assertThat(runVerify(content, "--keys", writeKeys())).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "typ":"application/Fairbuzz-Certificate"          | 0
            "typ":"fairbuzz-certificate","b":1                | 0
            "typ":"fairbuzz-certificate","b":1,"crit":["b"]   | 1
            "typ":"JWT"                                       | 1
            """)
    void checksTheHeaderOfAValidSignature(String headerFields, int expectedExitCode) throws Exception {
        Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
        KeyPair keyPair = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
        byte[] keyInfo = keyPair.getPublic().getEncoded();
        String x = base64.encodeToString(Arrays.copyOfRange(keyInfo, keyInfo.length - 32, keyInfo.length));
        String header = "{\"alg\":\"EdDSA\",\"kid\":\"k\"," + headerFields + "}";
        String input = base64.encodeToString(header.getBytes(UTF_8)) + "."
                + base64.encodeToString(HostJson.encode(CERTIFICATE));
        Signature signature = Signature.getInstance("Ed25519");
        signature.initSign(keyPair.getPrivate());
        signature.update(input.getBytes(UTF_8));
        String keysFile = writeKeys(encodeJson(new SigningKeySet(List.of(PublicSigningKey.of(x, "k")))));
        assertThat(runVerify(input + "." + base64.encodeToString(signature.sign()), "--keys", keysFile))
                .isEqualTo(expectedExitCode);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "kty":"OKP","crv":"Ed25519"                        | 0
            "kty":"OKP","crv":"Ed25519","key_ops":["verify"]   | 0
            "kty":"OKP","crv":"Ed25519","key_ops":["encrypt"]  | 2
            "kty":"OKP","crv":"Ed25519","use":"enc"            | 2
            "kty":"OKP","crv":"Ed25519","alg":"ES256"          | 2
            "kty":"OKP","crv":"X25519"                         | 2
            "kty":"EC","crv":"Ed25519"                         | 2
            """)
    void ignoresKeysThatCannotVerifyACertificate(String keyFields, int expectedExitCode) throws IOException {
        PublicSigningKey key = signer.getPublicKeys().keys().getFirst();
        String keysFile = writeKeys("""
                {"keys":[null,{},{"kty":"RSA","kid":"%1$s","n":"AQAB","e":"AQAB"},{"kid":"%1$s","x":"%2$s",%3$s}]}
                """.formatted(key.kid(), key.x(), keyFields));
        assertThat(runVerify(signer.signCertificate(CERTIFICATE).certificate(), "--keys", keysFile))
                .isEqualTo(expectedExitCode);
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
        return writeKeys(encodeJson(signer.getPublicKeys()));
    }

    private String writeKeys(String json) throws IOException {
        return Files.writeString(directory.resolve("jwks.json"), json).toString();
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
        return runVerify(content.getBytes(UTF_8), options);
    }

    private int runVerify(byte[] content, String... options) throws IOException {
        Path file = Files.write(directory.resolve("ruling.json"), content);
        return Main.createCommandLine()
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(Stream.concat(Stream.of("verify", file.toString()), Stream.of(options))
                        .toArray(String[]::new));
    }
}
