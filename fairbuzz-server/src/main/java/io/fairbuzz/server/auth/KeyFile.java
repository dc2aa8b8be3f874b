package io.fairbuzz.server.auth;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.fairbuzz.protocol.files.DurableFiles;
import io.fairbuzz.protocol.host.HostJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's client-facing secrets, stored as one JSON file that is equal on every node. Every key of a list is
 * accepted, so old and new keys can overlap during a rotation.
 *
 * @param apiKeys secrets with every scope
 * @param readOnlyApiKeys secrets with the scopes {@code metrics} and {@code read}
 * @param tokenKeys HS256 keys of player tokens, used as UTF-8 bytes; the first one signs
 * @param signingKeys secrets of {@link CertificateSigner}; the first one signs; empty in a file of release 0.1.0
 * @param stampKey the MAC key of prompt stamps; read only when a node starts
 * @param publishStampKey false withdraws the public key that derives from {@code stampKey}; null means true
 * @param keys API keys with their own ID, scopes and namespace
 */
public record KeyFile(
        int version,
        List<String> apiKeys,
        List<String> readOnlyApiKeys,
        List<String> tokenKeys,
        List<String> signingKeys,
        String stampKey,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Boolean publishStampKey,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) List<ApiKey> keys) {
    static final int MIN_KEY_LENGTH = 32;

    private static final int FORMAT_VERSION = 1;
    private static final Pattern KEY_PATTERN = Pattern.compile("[!-~]{" + MIN_KEY_LENGTH + ",512}");
    private static final SecureRandom RANDOM = new SecureRandom();

    public KeyFile {
        if (version != FORMAT_VERSION) {
            throw new IllegalArgumentException("version=" + version + " is not supported; expected " + FORMAT_VERSION);
        }
        keys = keys == null ? List.of() : keys;
        apiKeys = validateKeys("api_keys", apiKeys, keys.isEmpty() ? 1 : 0);
        readOnlyApiKeys = validateKeys("read_only_api_keys", readOnlyApiKeys, 0);
        tokenKeys = validateKeys("token_keys", tokenKeys, 1);
        signingKeys = validateKeys("signing_keys", signingKeys, 0);
        validateKey("stamp_key", stampKey);
        Set<String> secrets = new HashSet<>(List.of(stampKey));
        Stream.of(apiKeys, readOnlyApiKeys, tokenKeys, signingKeys).forEach(secrets::addAll);
        Set<String> ids =
                listPlainKeys(apiKeys, readOnlyApiKeys).map(ApiKey::id).collect(Collectors.toCollection(HashSet::new));
        for (ApiKey key : keys) {
            if (key == null) {
                throw new IllegalArgumentException("each element of keys must be an object");
            }
            // The holder of a restricted key would gain the other use of its secret.
            if (!ids.add(key.id()) || !secrets.add(key.secret())) {
                throw new IllegalArgumentException(
                        "key id=" + key.id() + " shares its id or its secret with another key");
            }
        }
        keys = List.copyOf(keys);
    }

    /** Creates a file that has only plain API keys. */
    public KeyFile(
            int version,
            List<String> apiKeys,
            List<String> readOnlyApiKeys,
            List<String> tokenKeys,
            List<String> signingKeys,
            String stampKey,
            @Nullable Boolean publishStampKey) {
        this(version, apiKeys, readOnlyApiKeys, tokenKeys, signingKeys, stampKey, publishStampKey, List.of());
    }

    /** Returns the API keys of all three fields. A secret that is in both plain lists has every scope. */
    public List<ApiKey> listApiKeys() {
        return Stream.concat(listPlainKeys(apiKeys, readOnlyApiKeys), keys.stream())
                .toList();
    }

    /** Returns the first secret with the scope {@code operate}, or else the first of any API key. */
    public String selectOperatorSecret() {
        List<ApiKey> candidates = listApiKeys();
        return candidates.stream()
                .filter(key -> key.hasScope(Scope.OPERATE))
                .findFirst()
                .orElse(candidates.getFirst())
                .secret();
    }

    public KeyFile addApiKey(ApiKey key) {
        return new KeyFile(
                version,
                apiKeys,
                readOnlyApiKeys,
                tokenKeys,
                signingKeys,
                stampKey,
                publishStampKey,
                Stream.concat(keys.stream(), Stream.of(key)).toList());
    }

    /** Throws {@link IllegalArgumentException} if no key has {@code keyId}, or it is the last one. */
    public KeyFile removeApiKey(String keyId) {
        String secret = listApiKeys().stream()
                .filter(key -> key.id().equals(keyId))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException("no key has this id; the file has "
                        + listApiKeys().stream().map(ApiKey::id).toList()))
                .secret();
        Predicate<String> isKept = Predicate.not(secret::equals);
        return new KeyFile(
                version,
                apiKeys.stream().filter(isKept).toList(),
                readOnlyApiKeys.stream().filter(isKept).toList(),
                tokenKeys,
                signingKeys,
                stampKey,
                publishStampKey,
                keys.stream().filter(key -> isKept.test(key.secret())).toList());
    }

    private static Stream<ApiKey> listPlainKeys(List<String> apiKeys, List<String> readOnlyApiKeys) {
        return Stream.concat(apiKeys.stream(), readOnlyApiKeys.stream())
                .distinct()
                .map(secret -> ApiKey.fromSecret(
                        secret,
                        apiKeys.contains(secret)
                                ? List.of(Scope.METRICS, Scope.READ, Scope.HOST, Scope.JUDGE, Scope.OPERATE)
                                : List.of(Scope.METRICS, Scope.READ)));
    }

    public static KeyFile generate() {
        return new KeyFile(
                FORMAT_VERSION,
                List.of(generateKey()),
                List.of(generateKey()),
                List.of(generateKey()),
                List.of(generateKey()),
                generateKey(),
                null);
    }

    /** Reads {@code file}. An error message never quotes the file's values. */
    public static KeyFile read(Path file) throws IOException {
        try {
            KeyFile keys = HostJson.MAPPER
                    .readerFor(KeyFile.class)
                    .with(
                            DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES,
                            DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
                    .with(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
                    .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
                    .readValue(file.toFile());
            if (keys == null) {
                throw new IOException("client.keys_file=" + file + " is not a JSON object");
            }
            return keys;
        } catch (JsonProcessingException e) {
            // Jackson's own message can quote a secret, so it is neither copied nor chained.
            String reason = e.getCause() instanceof IllegalArgumentException cause
                    ? cause.getMessage()
                    : "invalid JSON, an unknown scope, or an unknown or repeated field, at "
                            + e.getLocation().offsetDescription();
            throw new IOException("client.keys_file=" + file + ": " + reason);
        }
    }

    /** Replaces {@code file} atomically, and keeps its owner, group and mode. A new file has mode 0600. */
    public void write(Path file) throws IOException {
        String json = HostJson.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this);
        DurableFiles.updateFile(file, (json + "\n").getBytes(StandardCharsets.UTF_8));
    }

    /** Returns the API keys by their position, such as {@code api_keys[0]}. */
    Map<String, String> getApiKeysByPosition() {
        Map<String, String> keysByPosition = new LinkedHashMap<>();
        for (int index = 0; index < apiKeys.size(); index++) {
            keysByPosition.put("api_keys[" + index + "]", apiKeys.get(index));
        }
        for (int index = 0; index < readOnlyApiKeys.size(); index++) {
            keysByPosition.put("read_only_api_keys[" + index + "]", readOnlyApiKeys.get(index));
        }
        for (int index = 0; index < keys.size(); index++) {
            keysByPosition.put("keys[" + index + "]", keys.get(index).secret());
        }
        return keysByPosition;
    }

    /** Returns the secrets whose public keys are published. The first one signs. */
    List<String> listSigningSecrets() {
        // The stamp key signs until signingKeys is set, and those certificates must stay verifiable.
        return signingKeys.isEmpty() || !Boolean.FALSE.equals(publishStampKey)
                ? Stream.concat(signingKeys.stream(), Stream.of(stampKey))
                        .distinct()
                        .toList()
                : signingKeys;
    }

    /** Omits the secrets. */
    @Override
    public String toString() {
        return "KeyFile[version=" + version + "]";
    }

    public static String generateKey() {
        byte[] bytes = new byte[32];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    private static List<String> validateKeys(String field, @Nullable List<String> keys, int minCount) {
        List<String> presentKeys = keys == null ? List.of() : keys;
        if (presentKeys.size() < minCount) {
            throw new IllegalArgumentException(field + " must list at least " + minCount + " key");
        }
        for (int index = 0; index < presentKeys.size(); index++) {
            validateKey(field + "[" + index + "]", presentKeys.get(index));
        }
        return List.copyOf(presentKeys);
    }

    static void validateKey(String field, @Nullable String key) {
        if (key == null || !KEY_PATTERN.matcher(key).matches()) {
            throw new IllegalArgumentException(field + " must be 32 to 512 printable ASCII characters without spaces");
        }
    }
}
