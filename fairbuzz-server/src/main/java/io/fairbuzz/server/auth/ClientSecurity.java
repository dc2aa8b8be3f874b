package io.fairbuzz.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** API keys, player tokens and TLS of the client port. Thread-safe. Changed files take effect without a restart. */
public final class ClientSecurity implements AutoCloseable {
    private static final int RELOAD_INTERVAL_SECONDS = 2;

    private final ScheduledExecutorService reloadExecutor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("key-reload").daemon().factory());
    private final ReloadingValue<KeyFile> keys;
    private final @Nullable ReloadingValue<SslContext> tlsContext;
    private @Nullable CertificateSigner signer;
    private @Nullable KeyFile signerKeys;

    private ClientSecurity(ReloadingValue<KeyFile> keys, @Nullable ReloadingValue<SslContext> tlsContext) {
        this.keys = keys;
        this.tlsContext = tlsContext;
    }

    /** Loads the files of {@code config}. Throws {@link IllegalArgumentException} for plaintext beyond loopback. */
    public static ClientSecurity start(ClientSecurityConfig config, InetAddress bindAddress) throws IOException {
        Path certificateFile = config.tlsCertificateFile();
        Path privateKeyFile = config.tlsPrivateKeyFile();
        ReloadingValue<SslContext> tlsContext = null;
        if (certificateFile != null && privateKeyFile != null) {
            tlsContext = new ReloadingValue<>(
                    List.of(certificateFile, privateKeyFile),
                    () -> ClientTls.loadContext(certificateFile, privateKeyFile));
        } else if (!bindAddress.isLoopbackAddress() && !config.behindTlsProxy()) {
            throw new IllegalArgumentException(
                    "refusing to serve plaintext on " + bindAddress.getHostAddress()
                            + ": set client.tls.certificate_file and client.tls.private_key_file, or client.behind_tls_proxy=true if a proxy terminates TLS");
        }
        ClientSecurity security = new ClientSecurity(
                new ReloadingValue<>(List.of(config.keysFile()), () -> KeyFile.read(config.keysFile())), tlsContext);
        security.reloadExecutor.scheduleWithFixedDelay(
                security::reloadFiles, RELOAD_INTERVAL_SECONDS, RELOAD_INTERVAL_SECONDS, TimeUnit.SECONDS);
        return security;
    }

    /** Returns an instance with constant keys and no TLS. */
    public static ClientSecurity fromKeys(KeyFile keys) {
        try {
            return new ClientSecurity(new ReloadingValue<>(List.of(), () -> keys), null);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the privilege of {@code apiKey}: {@link Access#PUBLIC} for an unknown key. */
    public Access getAccess(String apiKey) {
        KeyFile currentKeys = keys.get();
        if (containsKey(currentKeys.apiKeys(), apiKey)) {
            return Access.WRITE;
        }
        return containsKey(currentKeys.readOnlyApiKeys(), apiKey) ? Access.READ : Access.PUBLIC;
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
        return keys.get().stampKey().getBytes(UTF_8);
    }

    /** Returns the source of the TLS context for each new connection, or null for plaintext. */
    public @Nullable Supplier<SslContext> getTlsContextSupplier() {
        return tlsContext;
    }

    /** Returns whether a file on disk is invalid, so that its previous content is still in use. */
    public boolean hasReloadFailure() {
        return keys.hasReloadFailure() || (tlsContext != null && tlsContext.hasReloadFailure());
    }

    @Override
    public void close() {
        reloadExecutor.shutdownNow();
    }

    void reloadFiles() {
        keys.reloadIfChanged();
        if (tlsContext != null) {
            tlsContext.reloadIfChanged();
        }
    }

    private static boolean containsKey(List<String> validKeys, String key) {
        byte[] keyBytes = key.getBytes(UTF_8);
        for (String validKey : validKeys) {
            if (MessageDigest.isEqual(keyBytes, validKey.getBytes(UTF_8))) {
                return true;
            }
        }
        return false;
    }
}
