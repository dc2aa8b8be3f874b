package io.fairbuzz.client.host;

import io.fairbuzz.protocol.cluster.UrlAuthority;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Settings of a {@link HostClient}.
 *
 * @param nodeUrls HTTP or HTTPS base URLs of any nodes of one cluster
 * @param apiKey surrounding whitespace, such as the final newline of a secret's file, is dropped
 * @param attemptTimeout the longest wait for one response, on top of a long poll's {@code wait_ms}
 * @param retryTimeout no retry starts later than this after the first attempt
 * @param trustedCertificatesFile PEM certificates to trust for HTTPS; null selects the JDK's trust store
 */
public record HostClientOptions(
        List<URI> nodeUrls,
        String apiKey,
        Duration attemptTimeout,
        Duration retryTimeout,
        @Nullable Path trustedCertificatesFile) {
    public HostClientOptions {
        nodeUrls = List.copyOf(nodeUrls);
        apiKey = apiKey.strip();
        if (nodeUrls.isEmpty()) {
            throw new IllegalArgumentException("nodeUrls is empty");
        }
        for (URI url : nodeUrls) {
            if (UrlAuthority.tryParse(url) == null
                    || !("http".equalsIgnoreCase(url.getScheme()) || "https".equalsIgnoreCase(url.getScheme()))) {
                throw new IllegalArgumentException("nodeUrls contains " + url + ", which is not an http or https URL");
            }
        }
    }

    public static HostClientOptions of(List<URI> nodeUrls, String apiKey) {
        return new HostClientOptions(nodeUrls, apiKey, Duration.ofSeconds(8), Duration.ofSeconds(60), null);
    }

    public HostClientOptions withTimeouts(Duration newAttemptTimeout, Duration newRetryTimeout) {
        return new HostClientOptions(nodeUrls, apiKey, newAttemptTimeout, newRetryTimeout, trustedCertificatesFile);
    }

    public HostClientOptions withTrustedCertificatesFile(@Nullable Path file) {
        return new HostClientOptions(nodeUrls, apiKey, attemptTimeout, retryTimeout, file);
    }

    /** Omits {@code apiKey}. */
    @Override
    public String toString() {
        return "HostClientOptions" + nodeUrls;
    }
}
