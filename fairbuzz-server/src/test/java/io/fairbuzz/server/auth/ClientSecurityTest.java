package io.fairbuzz.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.signing.Certificate;
import io.fairbuzz.protocol.signing.PublicSigningKey;
import io.fairbuzz.protocol.signing.SignedCertificate;
import io.fairbuzz.protocol.signing.SigningKeySet;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientSecurityTest {
    private static final String HEADER = "{\"alg\":\"HS256\"}";
    private static final String CLAIMS = "{\"sub\":\"ana\",\"room_id\":\"r\",\"exp\":9999999999}";
    private static final PlayerIdentity IDENTITY = new PlayerIdentity("r", "ana");

    private final KeyFile keys = KeyFile.generate();

    @TempDir
    private Path directory;

    private Path keysFile;

    @AutoClose
    private ClientSecurity security;

    @BeforeEach
    void startSecurity() throws IOException {
        keysFile = directory.resolve("keys.json");
        keys.write(keysFile);
        security = ClientSecurity.start(
                new ClientSecurityConfig(keysFile, null, null, false), InetAddress.getLoopbackAddress());
    }

    @Test
    void acceptsATokenMintedWithoutAJwtLibrary() throws Exception {
        assertThat(security.verifyPlayerToken(mintToken(HEADER, CLAIMS))).isEqualTo(IDENTITY);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'sub':'ana','room_id':'r'}",
                "{'sub':'ana','room_id':'r','exp':1}",
                "{'sub':'ana','exp':9999999999}",
                "{'sub':'','room_id':'r','exp':9999999999}",
                "{'sub':'ana','room_id':1,'exp':9999999999}",
                "{'sub':'ana','room_id':'r','exp':9999999999,'nbf':9999999998}",
                "{'sub':'ana','room_id':'r','exp':9999999999,'aud':'billing'}",
                "{'sub':'ana','room_id':'r','exp':9999999999,'aud':['billing','chat']}",
                "{'sub':'ana','room_id':'r','exp':9999999999,'aud':1}",
                "{'sub':'ana','room_id':'r','exp':9999999999,'aud':[]}",
                "{'sub':'ana','room_id':'r','exp':9999999999,'nbf':9223372036854775807}",
                "{'sub':'ana','room_id':'r','exp':-9223372026854775808}",
                "{'sub':'ana','room_id':'r','exp':9999999999,'role':'viewer'}",
                "{'sub':'../ana','room_id':'r','exp':9999999999}",
                "{'sub':'..','room_id':'r','exp':9999999999}",
                "null"
            })
    void rejectsInvalidClaims(String claims) throws Exception {
        assertThat(security.verifyPlayerToken(mintToken(HEADER, claims.replace('\'', '"'))))
                .isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {"'aud':'fairbuzz'", "'aud':['chat','fairbuzz']", "'role':'player'"})
    void acceptsOptionalClaims(String claim) throws Exception {
        assertThat(verifyWithClaim(claim)).isEqualTo(IDENTITY);
    }

    @Test
    void allowsSixtySecondsOfClockSkewBeforeNbf() throws Exception {
        String token = mintToken(HEADER, CLAIMS.replace("}", ",\"nbf\":1000}"));
        assertThat(List.of(939, 940, 1000))
                .map(second -> PlayerTokens.readToken(token, Instant.ofEpochSecond(second), keys.tokenKeys()) != null)
                .containsExactly(false, true, true);
    }

    @Test
    void carriesTheSpectatorRole() throws Exception {
        PlayerIdentity spectator = new PlayerIdentity("r", "ana", true);
        assertThat(verifyWithClaim("'role':'spectator'")).isEqualTo(spectator);
        assertThat(security.verifyPlayerToken(security.issuePlayerToken(spectator, Duration.ofHours(1))))
                .isEqualTo(spectator);
    }

    @Test
    void rejectsForgedTokens() throws Exception {
        assertThat(List.of(
                        "",
                        "a.b.c",
                        encodePart("{\"alg\":\"none\"}".getBytes(UTF_8)) + "." + encodePart(CLAIMS.getBytes(UTF_8))
                                + ".",
                        mintToken("null", CLAIMS),
                        mintToken("{\"alg\":\"RS256\"}", CLAIMS),
                        ClientSecurity.fromKeys(KeyFile.generate()).issuePlayerToken("r", "ana", Duration.ofHours(1))))
                .map(security::verifyPlayerToken)
                .containsOnlyNulls();
    }

    @Test
    void rotatesKeysWithOverlap() throws Exception {
        String oldToken = security.issuePlayerToken("r", "ana", Duration.ofHours(1));
        String oldApiKey = keys.apiKeys().getFirst();
        Certificate content = new Certificate("r", 1, "00", null, List.of(), false, "ana");
        SignedCertificate oldCertificate = security.getCertificateSigner().signCertificate(content);
        KeyFile newKeys = KeyFile.generate();
        new KeyFile(
                        1,
                        List.of(newKeys.apiKeys().getFirst(), oldApiKey),
                        List.of(),
                        List.of(newKeys.tokenKeys().getFirst(), keys.tokenKeys().getFirst()),
                        List.of(
                                newKeys.signingKeys().getFirst(),
                                keys.signingKeys().getFirst()),
                        keys.stampKey(),
                        null)
                .write(keysFile);
        security.reloadFiles();
        String newToken = security.issuePlayerToken("r", "ana", Duration.ofHours(1));
        assertThat(List.of(oldToken, newToken)).map(security::verifyPlayerToken).containsOnly(IDENTITY);
        assertThat(List.of(oldApiKey, newKeys.apiKeys().getFirst()))
                .map(this::getScope)
                .containsOnly(Scope.HOST);
        SignedCertificate newCertificate = security.getCertificateSigner().signCertificate(content);
        assertThat(oldCertificate.verify(security.getCertificateSigner().getPublicKeys()))
                .isEqualTo(content);

        newKeys.write(keysFile);
        security.reloadFiles();
        SigningKeySet newPublicKeys = security.getCertificateSigner().getPublicKeys();
        assertThat(newCertificate.verify(newPublicKeys)).isEqualTo(content);
        assertThatThrownBy(() -> oldCertificate.verify(newPublicKeys)).hasMessageContaining("no trusted key");
        assertThat(List.of(oldToken, newToken)).map(security::verifyPlayerToken).containsExactly(null, IDENTITY);
        assertThat(getScope(oldApiKey)).isEqualTo(Scope.PUBLIC);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "null",
                "{}",
                "{\"version\":1,\"api_keys\":[topsecret]}",
                "{\"version\":1,\"api_keys\":[\"topsecret\"]}",
                "{\"version\":1,\"api_keys\":\"topsecret\"}"
            })
    void keepsItsKeysAfterAnInvalidFileAndQuotesNoSecret(String content) throws IOException {
        Files.writeString(keysFile, content);
        security.reloadFiles();
        assertThat(security.hasReloadFailure()).isTrue();
        assertThat(getScope(keys.apiKeys().getFirst())).isEqualTo(Scope.HOST);
        assertThatThrownBy(() -> KeyFile.read(keysFile))
                .isInstanceOf(IOException.class)
                .hasMessageContaining(keysFile.toString())
                .hasMessageNotContaining("topsecret");
    }

    /** The expected values were computed with Node.js. They must never change. */
    @Test
    void derivesTheSigningKeyOfARelease010FileFromItsStampKey() throws IOException {
        Files.writeString(keysFile, """
                {"version":1,"api_keys":["%s"],"read_only_api_keys":[],"token_keys":["%s"],"stamp_key":"%s"}
                """.formatted("a".repeat(32), "t".repeat(32), "s".repeat(32)));
        security.reloadFiles();
        assertThat(security.getCertificateSigner().getPublicKeys().keys())
                .containsExactly(PublicSigningKey.of(
                        "bD_kI7ib_ifWQW_an8HV6xlLZwzdD9YTkE_zo2Msets", "PbdHnFjt7614pkUHlLPL2-rC4dh4kQZiOBqmYUYCdVg"));
    }

    @Test
    void revokesADeletedApiKeyDespiteATypoAndReportsTheFile() throws IOException {
        String apiKey = keys.apiKeys().getFirst();
        String validText = Files.readString(keysFile);
        reloadKeys(validText.replace(apiKey + '"', "n".repeat(32) + "\","));
        assertThat(getScope(apiKey)).isEqualTo(Scope.PUBLIC);
        assertThat(getScope(keys.readOnlyApiKeys().getFirst())).isEqualTo(Scope.READ);
        assertThat(security.createReport().problems())
                .singleElement()
                .asString()
                .contains("invalid JSON");

        reloadKeys("");
        assertThat(getScope(apiKey)).isEqualTo(Scope.PUBLIC);

        reloadKeys(validText);
        assertThat(getScope(apiKey)).isEqualTo(Scope.HOST);
        assertThat(security.createReport().problems()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
    void revokesADeletedApiKeyInAnInvalidFileWithAByteOrderMark(String charsetName) throws IOException {
        String apiKey = keys.apiKeys().getFirst();
        String text = "\uFEFF" + Files.readString(keysFile).replace(apiKey + '"', "n".repeat(32) + "\",");
        Files.writeString(keysFile, text, Charset.forName(charsetName));
        security.reloadFiles();
        security.reloadFiles();

        assertThat(getScope(apiKey)).isEqualTo(Scope.PUBLIC);
        assertThat(getScope(keys.readOnlyApiKeys().getFirst())).isEqualTo(Scope.READ);
    }

    @Test
    void revokesADeletedApiKeyWhereverTheTypoIs() throws IOException {
        String apiKey = keys.apiKeys().getFirst();
        String validText = Files.readString(keysFile);
        String rotatedText = validText.replace(apiKey, "n".repeat(32)).strip();
        String readOnlyKey = keys.readOnlyApiKeys().getFirst();
        for (String text : List.of(
                rotatedText.substring(0, rotatedText.length() - 1),
                rotatedText + ",",
                validText.replace(apiKey, "n".repeat(32) + "\\x"),
                validText.replace('"' + apiKey + '"', ""),
                rotatedText.replace(keys.stampKey(), "short"),
                rotatedText.replace(readOnlyKey, readOnlyKey + "\",\"" + apiKey) + ",")) {
            reloadKeys(validText);
            reloadKeys(text);
            assertThat(getScope(apiKey)).as(text).isEqualTo(Scope.PUBLIC);
            assertThat(getScope(readOnlyKey)).isEqualTo(Scope.READ);
            assertThat(security.createReport().problems())
                    .singleElement()
                    .asString()
                    .endsWith("in force: [read_only_api_keys[0]]. Refused: [api_keys[0]].");
        }
    }

    @Test
    void keepsAnApiKeyThatAnInvalidFileRestoresEscapesOrLeavesBlank() throws IOException {
        String apiKey = keys.apiKeys().getFirst();
        String validText = Files.readString(keysFile);
        reloadKeys(validText.replace(apiKey, "short"));
        for (String text : List.of(
                validText + ",",
                validText.replace(apiKey, "\\u%04x".formatted((int) apiKey.charAt(0)) + apiKey.substring(1)) + ",",
                "{\"stamp_key\":\"" + keys.stampKey() + "\",\"api_keys\":[\"" + apiKey.substring(0, 9),
                validText.replace(apiKey, ""))) {
            reloadKeys(text);
            assertThat(getScope(apiKey)).as(text).isEqualTo(Scope.HOST);
            assertThat(security.hasReloadFailure()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'api_keys': [\n// 'OLD',\n'KEPT']",
                "'api_keys': ['KEPT' #,'OLD'\n]",
                "'api_keys': [/*\n'OLD',\n*/'KEPT']",
                "// 'api_keys': ['OLD', 'KEPT'],\n'api_keys': ['KEPT']",
                "'api_keys': ['KEPT'], '_comment': 'was OLD'",
                "'old_api_keys': ['OLD'], 'api_keys': ['KEPT']",
                "'api_keys': ['#OLD', 'KEPT',]",
                "'api_keys': ['# OLD', 'KEPT',]",
                "'api_keys': [\n  ; 'OLD',\n'KEPT']",
                "'api_keys': ['KEPT' ; 'OLD'\n]",
                "'api_keys': ['KEPT',;'OLD'\n]",
                "'api_keys': ['KEPT'], 'OLD'",
                "'api_keys': ['KEPT'] (was 'OLD' )",
                "'api_keys': ['KEPT, # 'OLD'\n]",
                "'api_keys': ['KEPT', 'new, // 'OLD'\n]",
                "'api_keys': ['KEPT', /* 'OLD'\n]",
                "'api_keys': ['#new', 'KEPT',]",
                "'api_key': ['KEPT'], '_comment': 'was OLD'",
                "'api_keys' ; ['KEPT']",
                "'api_keys': ['KEPT': 'new']",
                "'api_keys': [KEPT']",
                "'api_keys': ['NEW'; 'NEW'; 'KEPT']",
                "'api_keys': ['NEW': 'KEPT']",
                "'api_keys': ['NEW', ['KEPT']",
                "'api_keys': ['NEW'], 'KEPT'], 'OLD'",
                "'api_keys': [${NEW_KEY:-}, 'KEPT']",
                "'api_keys': ['NEW', added at 12:30\n'KEPT']",
                "'api_keys': ['KEPT'] ; , 'OLD']\n",
                "'api_keys': ['KEPT'] (was ['OLD', 'KEPT'])",
                "'api_keys': ['KEPT'], ['OLD']",
                "'api_keys': ['KEPT', 'old': 'OLD']",
                "'api_keys': ['KEPT', old_api_keys: ['OLD']",
                "'api_key': ['KEPT']"
            })
    void revokesAnApiKeyThatIsCommentedOut(String fields) throws IOException {
        String oldKey = keys.apiKeys().getFirst();
        String keptKey = "a//b#c/*d".repeat(4);
        for (String content : List.of("'api_keys': ['OLD', 'KEPT']", fields)) {
            reloadKeys("{'version': 1,\n%s,\n'token_keys': ['%s'], 'stamp_key': '%s'}"
                    .formatted(content, keys.tokenKeys().getFirst(), keys.stampKey())
                    .replace('\'', '"')
                    .replace("OLD", oldKey)
                    .replace("NEW\"", "n".repeat(32) + '"')
                    .replace("KEPT", keptKey));
        }
        assertThat(security.hasReloadFailure()).isTrue();
        assertThat(List.of(oldKey, keptKey)).map(this::getScope).containsExactly(Scope.PUBLIC, Scope.HOST);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", " ", "\n"})
    void missingQuoteRevokesNoKey(String whitespace) {
        KeyFile previous = new KeyFile(
                1,
                List.of("a".repeat(32), "b,#]".repeat(8), "//c+".repeat(8)),
                keys.readOnlyApiKeys(),
                keys.tokenKeys(),
                List.of(),
                keys.stampKey(),
                null);
        String text = HostJson.MAPPER.valueToTree(previous).toString().replace(",\"", "," + whitespace + '"');
        for (int index = text.indexOf('"'); index >= 0; index = text.indexOf('"', index + 1)) {
            String invalidText = text.substring(0, index) + text.substring(index + 1);
            assertThat(KeyRevocations.findDeletedKeys(previous, invalidText))
                    .as(invalidText)
                    .contains(Map.of());
        }
    }

    /** Deletes or replaces each character outside the keys, or inserts one before it. A semicolon that precedes a line's text is a comment. */
    @ParameterizedTest
    @ValueSource(strings = {"", ";", ":", ",", "[", "]", "{", "}", "\"", "'", ".", "(", "="})
    void singleTypoRevokesNoKey(String typo) {
        KeyFile previous = new KeyFile(
                1,
                List.of("A".repeat(32), "B".repeat(32), "C".repeat(32)),
                List.of("D".repeat(32), "E".repeat(32)),
                List.of("T".repeat(32)),
                List.of(),
                "S".repeat(32),
                null);
        JsonNode json = HostJson.MAPPER.valueToTree(previous);
        List<String> revokingTexts = new ArrayList<>();
        for (String text : List.of(
                json.toString(), json.toPrettyString(), json.toString().replaceAll("([{\\[,])|(?=])", "$1\n"))) {
            for (int index = 1; index < text.length(); index++) {
                String start = text.substring(0, index) + typo;
                for (String edited : List.of(start + text.substring(index), start + text.substring(index + 1))) {
                    boolean startsComment = start.matches("(?s).*\\n *;")
                            || (typo.equals(";")
                                    && edited.lines().count() < text.lines().count());
                    if (!startsComment
                            && previous.getApiKeysByPosition().values().stream().allMatch(edited::contains)
                            && !KeyRevocations.findDeletedKeys(previous, edited)
                                    .orElseThrow()
                                    .isEmpty()) {
                        revokingTexts.add(edited.replaceAll("([A-Z])+", "$1").replace("\n", "\\n"));
                    }
                }
            }
        }
        assertThat(revokingTexts).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "{'id':'a','secret':'NEW'} | scopes",
                "{'id':'a','secret':'NEW','scopes':['public']} | scopes",
                "{'id':'a','secret':'NEW','scopes':['admin']} | unknown scope",
                "{'id':'a','secret':'NEW','scopes':[5]} | unknown scope",
                "{'id':'a','secret':'NEW','scopes':['read'],'namespaces':'a'} | unknown or repeated field",
                "{'id':'a','secret':'NEW','scopes':['read'],'namespace':''} | namespace",
                "{'id':'a','secret':'NEW','scopes':['operate'],'namespace':'a'} | whole cluster",
                "{'id':'NEW','secret':'a','scopes':['read']} | each id",
                "{'id':'a','secret':'FULL','scopes':['read']} | shares",
                "{'id':'a','secret':'NEW','scopes':['read']},{'id':'a','secret':'NEW2','scopes':['read']} | shares",
                "null | object"
            })
    void refusesAnAmbiguousScopedKey(String entries, String expectedReason) throws IOException {
        String secret = "n".repeat(32);
        Files.writeString(
                keysFile,
                Files.readString(keysFile)
                        .replace(
                                "{",
                                "{\"keys\":["
                                        + entries.replace('\'', '"')
                                                .replace("NEW", secret)
                                                .replace("FULL", keys.apiKeys().getFirst())
                                        + "],"));

        assertThatThrownBy(() -> KeyFile.read(keysFile))
                .hasMessageContaining(expectedReason)
                .hasMessageNotContaining(secret);
    }

    @Test
    void invalidFileRevokesOnlyTheScopedKeyThatItLacks() throws IOException {
        ApiKey kept = new ApiKey("kept", "k".repeat(32), List.of(Scope.HOST), "a");
        ApiKey deleted = new ApiKey("deleted", "d".repeat(32), List.of(Scope.HOST), null);
        keys.addApiKey(kept).addApiKey(deleted).write(keysFile);
        security.reloadFiles();
        assertThat(security.findApiKey(deleted.secret())).isEqualTo(deleted);

        keys.addApiKey(kept).write(keysFile);
        reloadKeys(Files.readString(keysFile) + ",");

        assertThat(security.findApiKey(kept.secret())).isEqualTo(kept);
        assertThat(security.findApiKey(deleted.secret())).isNull();
    }

    @Test
    void truncatedOrMisspelledFileRevokesNoScopedKey() throws IOException {
        KeyFile previous = keys.addApiKey(new ApiKey("first", "f".repeat(32), List.of(Scope.HOST), "a"))
                .addApiKey(new ApiKey("second", "]}s".repeat(11), List.of(Scope.HOST), null))
                .addApiKey(new ApiKey("third", "t".repeat(32), List.of(Scope.JUDGE), null));
        previous.write(keysFile);
        String text = Files.readString(keysFile);

        for (int length = 0; length < text.length(); length++) {
            assertThat(KeyRevocations.findDeletedKeys(previous, text.substring(0, length))
                            .orElse(Map.of()))
                    .as("length=%d", length)
                    .isEmpty();
        }
        assertThat(KeyRevocations.findDeletedKeys(previous, text.replaceFirst("\"secret\"", "\"secrets\"")))
                .contains(Map.of());

        String replaced = text.replace("t".repeat(32), "n".repeat(32));
        for (String invalidText : List.of(
                replaced.substring(0, replaced.lastIndexOf('}')),
                replaced.replaceFirst("\\{", "{{"),
                text.replace("t".repeat(32), "n".repeat(32) + "\", \"secret2\": \"" + "t".repeat(32)))) {
            assertThat(KeyRevocations.findDeletedKeys(previous, invalidText).orElseThrow())
                    .containsOnlyKeys("keys[2]");
        }
    }

    @Test
    void revokedSecretStaysRevokedUnderAnotherId() throws IOException {
        ApiKey plain = keys.listApiKeys().getLast();
        security.setRevocationSource(() -> Map.of(plain.id(), ApiKey.hashSecret(plain.secret())));
        keys.removeApiKey(plain.id())
                .addApiKey(new ApiKey("renamed", plain.secret(), List.of(Scope.READ), null))
                .write(keysFile);
        security.reloadFiles();

        assertThat(security.findApiKey(plain.secret())).isNull();
        assertThat(security.createReport().problems())
                .singleElement()
                .asString()
                .startsWith("The revoked key renamed is still in");
    }

    @Test
    void revokesTheKeysOfARenamedReadOnlyList() throws IOException {
        reloadKeys(Files.readString(keysFile).replace("read_only_api_keys", "_read_only_api_keys"));
        assertThat(getScope(keys.readOnlyApiKeys().getFirst())).isEqualTo(Scope.PUBLIC);
        assertThat(getScope(keys.apiKeys().getFirst())).isEqualTo(Scope.HOST);
    }

    @Test
    void fingerprintsShowWhichKeySigns() throws IOException {
        String validText = Files.readString(keysFile);
        String newKey = "n".repeat(32);
        for (String oldKey :
                List.of(keys.tokenKeys().getFirst(), keys.signingKeys().getFirst())) {
            reloadKeys(validText.replace(oldKey, oldKey + "\",\"" + newKey));
            SecurityReport report = security.createReport();
            reloadKeys(validText.replace(oldKey, newKey + "\",\"" + oldKey));
            assertThat(security.createReport().keyFingerprints()).isNotEqualTo(report.keyFingerprints());
        }
    }

    @Test
    void reportsARepeatedField() throws IOException {
        reloadKeys(Files.readString(keysFile).replace("{", "{\"api_keys\":[\"" + "n".repeat(32) + "\"],"));
        assertThat(security.createReport().problems())
                .singleElement()
                .asString()
                .contains("repeated field");
    }

    @Test
    void reportsAChangedStampKeyAndKeepsTheRunningOne() throws IOException {
        SecurityReport initialReport = security.createReport();
        reloadKeys(Files.readString(keysFile).replace(keys.stampKey(), "s".repeat(32)));
        assertThat(security.createReport().hasEqualStampKey(initialReport)).isTrue();
        assertThat(security.createReport().problems())
                .singleElement()
                .asString()
                .contains("stamp_key");
    }

    /** Expected to fail: a key file does not show whether its {@code stamp_key} has ever signed a certificate. */
    @Test
    void generatedKeysDoNotTrustTheStampKey() {
        Certificate content = new Certificate("r", 1, "00", null, List.of(), false, "ana");
        SignedCertificate signed = createSigner(List.of(), null).signCertificate(content);
        SigningKeySet publicKeys = new CertificateSigner(keys).getPublicKeys();

        assertThatThrownBy(() -> assertThatThrownBy(() -> signed.verify(publicKeys)))
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void publishesTheDerivedKeyAfterSigningKeysAreAddedUntilItIsWithdrawn() throws Exception {
        Certificate content = new Certificate("r", 1, "00", null, List.of(), false, "ana");
        SignedCertificate signed = createSigner(List.of(), null).signCertificate(content);
        assertThat(signed.verify(createSigner(keys.signingKeys(), null).getPublicKeys()))
                .isEqualTo(content);
        assertThatThrownBy(() ->
                        signed.verify(createSigner(keys.signingKeys(), false).getPublicKeys()))
                .hasMessageContaining("no trusted key");
    }

    private CertificateSigner createSigner(List<String> signingKeys, Boolean publishStampKey) {
        return new CertificateSigner(new KeyFile(
                1, keys.apiKeys(), List.of(), keys.tokenKeys(), signingKeys, keys.stampKey(), publishStampKey));
    }

    private Scope getScope(String secret) {
        ApiKey key = security.findApiKey(secret);
        return key == null ? Scope.PUBLIC : key.isReadOnly() ? Scope.READ : Scope.HOST;
    }

    private void reloadKeys(String text) throws IOException {
        Files.writeString(keysFile, text);
        security.reloadFiles();
        security.reloadFiles();
    }

    private PlayerIdentity verifyWithClaim(String claim) throws GeneralSecurityException {
        return security.verifyPlayerToken(mintToken(HEADER, CLAIMS.replace("}", "," + claim.replace('\'', '"') + "}")));
    }

    private String mintToken(String header, String claims) throws GeneralSecurityException {
        String signedPart = encodePart(header.getBytes(UTF_8)) + "." + encodePart(claims.getBytes(UTF_8));
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(keys.tokenKeys().getFirst().getBytes(UTF_8), "HmacSHA256"));
        return signedPart + "." + encodePart(mac.doFinal(signedPart.getBytes(UTF_8)));
    }

    private static String encodePart(byte[] bytes) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
    }
}
