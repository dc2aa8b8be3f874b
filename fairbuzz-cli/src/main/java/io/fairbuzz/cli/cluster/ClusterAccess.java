package io.fairbuzz.cli.cluster;

import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.server.auth.KeyFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which an operator command reaches a running cluster's host API. */
public final class ClusterAccess {
    @Option(names = "--cluster", paramLabel = "MANIFEST", description = "The cluster.json of the cluster.")
    private @Nullable Path manifestFile;

    @Option(
            names = "--url",
            split = ",",
            paramLabel = "URL",
            description = "The HTTP URL of any node, in place of --cluster.")
    private List<URI> urls = new ArrayList<>();

    @Option(
            names = "--keys-file",
            paramLabel = "FILE",
            description = "With --url: the cluster's client-keys.json (default: the key in FAIRBUZZ_API_KEY).")
    private @Nullable Path keysFile;

    @Option(
            names = "--ca-file",
            paramLabel = "FILE",
            description = "PEM certificates to trust for HTTPS (default: the manifest's ca_file, or the JDK's).")
    private @Nullable Path trustedCertificatesFile;

    public HostClientOptions resolveOptions() throws IOException {
        if ((manifestFile == null) == urls.isEmpty()) {
            throw new IllegalArgumentException("give exactly one of --cluster and --url");
        }
        if (manifestFile != null) {
            ClusterManifest manifest = ClusterManifest.readFile(manifestFile);
            List<URI> nodeUrls = manifest.nodes().stream()
                    .map(node -> URI.create(node.httpUrl()))
                    .toList();
            return HostClientOptions.of(nodeUrls, manifest.apiKey())
                    .withTrustedCertificatesFile(manifest.selectCaFile(trustedCertificatesFile));
        }
        String apiKey =
                keysFile != null ? KeyFile.read(keysFile).selectOperatorSecret() : System.getenv("FAIRBUZZ_API_KEY");
        if (apiKey == null) {
            throw new IllegalArgumentException("--url needs --keys-file or the environment variable FAIRBUZZ_API_KEY");
        }
        return HostClientOptions.of(urls, apiKey.strip()).withTrustedCertificatesFile(trustedCertificatesFile);
    }
}
