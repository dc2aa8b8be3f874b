package io.fairbuzz.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.server.storage.AsciiText;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** API keys, player tokens and TLS of the client port. Thread-safe. Changed files take effect without a restart. */
public final class ClientSecurity implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClientSecurity.class);
    /** A revocation in an invalid file takes two reads. */
    private static final int RELOAD_INTERVAL_SECONDS = 1;

    private final ScheduledExecutorService reloadExecutor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("key-reload").daemon().factory());
    private final ReloadingValue<KeyFile> keys;
    private final @Nullable ReloadingValue<ClientTls> tlsContext;
    private final String stampKey;

    /** See {@link KeyRevocations#findDeletedKeys}. */
    private volatile Map<String, String> deletedApiKeys = Map.of();

    /** The keys that the file has not deleted, by {@link ApiKey#hashSecret}. */
    private volatile Map<String, ApiKey> apiKeysByHash = Map.of();

    private volatile Supplier<Map<String, String>> revocationSource = Map::of;

    /** As of the start or the last reload. */
    private volatile @Nullable String certificateProblem;

    private @Nullable CertificateSigner signer;
    private @Nullable KeyFile signerKeys;

    private ClientSecurity(ReloadingValue<KeyFile> keys, @Nullable ReloadingValue<ClientTls> tlsContext) {
        this.keys = keys;
        this.stampKey = keys.get().stampKey();
        this.tlsContext = tlsContext;
        indexApiKeys();
        if (tlsContext != null) {
            checkCertificate(tlsContext.get());
        }
    }

    /** Loads the files of {@code config}. Throws {@link IllegalArgumentException} for plaintext beyond loopback. */
    public static ClientSecurity start(ClientSecurityConfig config, InetAddress bindAddress) throws IOException {
        Path certificateFile = config.tlsCertificateFile();
        Path privateKeyFile = config.tlsPrivateKeyFile();
        ReloadingValue<ClientTls> tlsContext = null;
        if (certificateFile != null && privateKeyFile != null) {
            tlsContext = new ReloadingValue<>(
                    List.of(certificateFile, privateKeyFile),
                    previous -> ClientTls.loadFiles(certificateFile, privateKeyFile, previous));
        } else if (!bindAddress.isLoopbackAddress() && !config.behindTlsProxy()) {
            throw new IllegalArgumentException(
                    "refusing to serve plaintext on " + bindAddress.getHostAddress()
                            + ": set client.tls.certificate_file and client.tls.private_key_file, or client.behind_tls_proxy=true if a proxy terminates TLS");
        }
        ClientSecurity security = new ClientSecurity(
                new ReloadingValue<>(List.of(config.keysFile()), _ -> KeyFile.read(config.keysFile())), tlsContext);
        security.reloadExecutor.scheduleWithFixedDelay(
                security::reloadFiles, RELOAD_INTERVAL_SECONDS, RELOAD_INTERVAL_SECONDS, TimeUnit.SECONDS);
        return security;
    }

    /** Returns an instance with constant keys and no TLS. */
    public static ClientSecurity fromKeys(KeyFile keys) {
        try {
            return new ClientSecurity(new ReloadingValue<>(List.of(), _ -> keys), null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns null for an unknown or revoked key. The lookup is by hash, so its duration reveals nothing about a secret. */
    public @Nullable ApiKey findApiKey(String secret) {
        String hash = ApiKey.hashSecret(secret);
        ApiKey key = apiKeysByHash.get(hash);
        return key == null || isRevoked(key.id(), hash) ? null : key;
    }

    /** {@code source} supplies the hash of each revoked secret by its key's ID, and must not block. */
    public void setRevocationSource(Supplier<Map<String, String>> source) {
        revocationSource = source;
    }

    /** Returns the keys of the last valid file, including revoked ones. */
    public List<ApiKey> listApiKeys() {
        return keys.get().listApiKeys();
    }

    public boolean isRevoked(ApiKey key) {
        return isRevoked(key.id(), ApiKey.hashSecret(key.secret()));
    }

    /** The secret stays revoked under another ID. The ID does too, because another node's file may give it another secret. */
    private boolean isRevoked(String keyId, String secretHash) {
        Map<String, String> revokedKeys = revocationSource.get();
        return revokedKeys.containsKey(keyId) || revokedKeys.containsValue(secretHash);
    }

    public String issuePlayerToken(String roomId, String playerId, Duration lifetime) {
        return issuePlayerToken(new PlayerIdentity(roomId, playerId), lifetime);
    }

    public String issuePlayerToken(PlayerIdentity identity, Duration lifetime) {
        return PlayerTokens.issueToken(
                identity, Instant.now().plus(lifetime), keys.get().tokenKeys().getFirst());
    }

    /** Returns null for a malformed, forged or expired token. */
    public @Nullable PlayerIdentity verifyPlayerToken(String token) {
        PlayerToken authentic = readPlayerToken(token);
        return authentic != null && authentic.remainingLifetime().isPositive() ? authentic.identity() : null;
    }

    /** Like {@link #verifyPlayerToken}, but also returns an expired token. */
    public @Nullable PlayerToken readPlayerToken(String token) {
        return PlayerTokens.readToken(token, Instant.now(), keys.get().tokenKeys());
    }

    /** Derives the keys on first use after each reload, so call it on a worker. */
    public synchronized CertificateSigner getCertificateSigner() {
        KeyFile currentKeys = keys.get();
        if (signer == null || signerKeys != currentKeys) {
            signer = new CertificateSigner(currentKeys);
            signerKeys = currentKeys;
        }
        return signer;
    }

    public byte[] getStampKey() {
        return stampKey.getBytes(UTF_8);
    }

    /** Returns the source of the TLS context for each new connection, or null for plaintext. */
    public @Nullable Supplier<SslContext> getTlsContextSupplier() {
        ReloadingValue<ClientTls> tls = tlsContext;
        return tls == null ? null : () -> tls.get().context();
    }

    public SecurityReport createReport() {
        KeyFile currentKeys = keys.get();
        List<String> problems = new ArrayList<>();
        Optional.ofNullable(keys.findReloadFailure())
                .ifPresent(failure -> problems.add(describeReloadFailure(failure) + describeRevocations()));
        Optional.ofNullable(tlsContext)
                .map(ReloadingValue::findReloadFailure)
                .ifPresent(failure -> problems.add(describeReloadFailure(failure)));
        if (!currentKeys.stampKey().equals(stampKey)) {
            problems.add(
                    "The stamp_key of client.keys_file differs from the one in use. Restore it, or stop all nodes before you start any.");
        }
        currentKeys.listApiKeys().stream()
                .filter(this::isRevoked)
                .forEach(
                        key -> problems.add(
                                "The revoked key " + key.id()
                                        + " is still in client.keys_file, so a cluster that is restored with this file would accept it. Run `fairbuzz keys remove`."));
        Optional.ofNullable(certificateProblem).ifPresent(problems::add);
        return new SecurityReport(
                Map.of(
                        "api_keys",
                        computeFingerprint(currentKeys.apiKeys()),
                        "keys",
                        computeFingerprint(currentKeys.keys().stream()
                                .map(key -> key + key.secret())
                                .toList()),
                        "read_only_api_keys",
                        computeFingerprint(currentKeys.readOnlyApiKeys()),
                        "token_keys",
                        computeFingerprint(currentKeys.tokenKeys()),
                        "signing_keys",
                        computeFingerprint(currentKeys.signingKeys()),
                        "token_keys[0]",
                        computeFingerprint(currentKeys.tokenKeys().subList(0, 1)),
                        "signing_keys[0]",
                        computeFingerprint(
                                currentKeys.signingKeys().stream().limit(1).toList()),
                        "publish_stamp_key",
                        Boolean.toString(currentKeys.listSigningSecrets().contains(currentKeys.stampKey())),
                        SecurityReport.STAMP_KEY_FIELD,
                        computeFingerprint(List.of(stampKey))),
                problems);
    }

    public void registerMeters(MeterRegistry registry) {
        Gauge.builder("fairbuzz.reload.failed", () -> hasReloadFailure() ? 1 : 0)
                .description("1 if a changed key or certificate file is invalid, else 0")
                .register(registry);
        ReloadingValue<ClientTls> tls = tlsContext;
        if (tls != null) {
            Gauge.builder(
                            "fairbuzz.tls.certificate.expiry",
                            () -> tls.get().notAfter().getEpochSecond())
                    .description("The Unix time at which the client port's certificate chain expires")
                    .baseUnit("seconds")
                    .register(registry);
        }
        Gauge.builder(
                        "fairbuzz.tls.certificate.renewal.due",
                        () -> tls != null && tls.get().needsRenewal(Instant.now()) ? 1 : 0)
                .description("1 if the client port's certificate chain expires soon or is not valid, else 0")
                .register(registry);
    }

    /** Returns whether a file on disk is invalid, so that its previous content is still in use. */
    boolean hasReloadFailure() {
        return keys.findReloadFailure() != null || (tlsContext != null && tlsContext.findReloadFailure() != null);
    }

    @Override
    public void close() {
        reloadExecutor.shutdownNow();
    }

    void reloadFiles() {
        keys.reloadIfChanged();
        if (keys.findReloadFailure() == null) {
            deletedApiKeys = Map.of();
        }
        for (ByteBuffer content : keys.getRejectedContents()) {
            KeyRevocations.findDeletedKeys(keys.get(), AsciiText.decodeText(content))
                    .filter(deletedKeys -> !deletedKeys.equals(deletedApiKeys))
                    .ifPresent(deletedKeys -> {
                        deletedApiKeys = deletedKeys;
                        LOGGER.warn("client.keys_file is invalid; refused previous keys: {}", deletedKeys.keySet());
                    });
        }
        indexApiKeys();
        if (tlsContext != null) {
            tlsContext.reloadIfChanged();
            checkCertificate(tlsContext.get());
        }
    }

    /** Logs each new problem, because a client that verifies an invalid certificate can read neither the status nor the metrics. */
    private void checkCertificate(ClientTls tls) {
        Instant now = Instant.now();
        String problem = tls.findProblem(now);
        if (problem != null && !problem.equals(certificateProblem)) {
            LOGGER.atLevel(tls.isValid(now) ? Level.WARN : Level.ERROR).log(problem);
        }
        certificateProblem = problem;
    }

    private void indexApiKeys() {
        apiKeysByHash = keys.get().listApiKeys().stream()
                .filter(key -> !deletedApiKeys.containsValue(key.secret()))
                .collect(Collectors.toUnmodifiableMap(key -> ApiKey.hashSecret(key.secret()), key -> key));
    }

    private static String describeReloadFailure(String failure) {
        return "A changed file is invalid, so its previous content is in use: " + failure + ".";
    }

    private String describeRevocations() {
        Map<String, String> revoked = deletedApiKeys;
        List<String> inForce = new ArrayList<>();
        List<String> refused = new ArrayList<>();
        keys.get()
                .getApiKeysByPosition()
                .forEach((position, key) -> (revoked.containsValue(key) ? refused : inForce).add(position));
        return " Previous API keys in force: " + inForce + ". Refused: " + refused + ".";
    }

    private static String computeFingerprint(List<String> secrets) {
        return HexFormat.of()
                .formatHex(
                        Sha256.hashText("fairbuzz-key-fingerprint:" + String.join(" ", new TreeSet<>(secrets))), 0, 8);
    }
}
