package io.fairbuzz.server.auth;

import io.fairbuzz.server.config.Settings;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The security settings of a node's client port.
 *
 * @param keysFile see {@link KeyFile}
 * @param tlsCertificateFile a PEM certificate chain; null serves plaintext
 * @param tlsPrivateKeyFile the PEM private key of {@code tlsCertificateFile}
 * @param behindTlsProxy permits plaintext beyond loopback, because a proxy terminates TLS
 */
public record ClientSecurityConfig(
        Path keysFile,
        @Nullable Path tlsCertificateFile,
        @Nullable Path tlsPrivateKeyFile,
        boolean behindTlsProxy) {
    /** The name of the default {@code keysFile}, in the directory {@code keys} beside the configuration file. */
    public static final String KEYS_FILE_NAME = "client-keys.json";

    public ClientSecurityConfig {
        if ((tlsCertificateFile == null) != (tlsPrivateKeyFile == null)) {
            throw new IllegalArgumentException("client.tls.certificate_file=" + tlsCertificateFile
                    + " and client.tls.private_key_file=" + tlsPrivateKeyFile + " must be set together");
        }
    }

    public static ClientSecurityConfig parse(Settings settings) {
        return new ClientSecurityConfig(
                settings.resolvePath(settings.getString("client.keys_file", "keys/" + KEYS_FILE_NAME)),
                settings.findValue("client.tls.certificate_file", settings::resolveReadableFile)
                        .orElse(null),
                settings.findValue("client.tls.private_key_file", settings::resolveReadableFile)
                        .orElse(null),
                settings.getBoolean("client.behind_tls_proxy", false));
    }
}
