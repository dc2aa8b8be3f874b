package io.fairbuzz.cli.cluster;

import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.protocol.cluster.ClusterJson;
import io.fairbuzz.protocol.cluster.ClusterStatus;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the {@link ClusterStatus}. */
@Command(
        name = "status",
        description = "Shows nodes, shards, leaders, lag and risks. Exits with 3 if anything is at risk.")
public final class StatusCommand implements Callable<Integer> {
    private static final int EXIT_AT_RISK = 3;
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(5);

    @Mixin
    private ClusterAccess access;

    @Option(names = "--json", description = "Prints the response of GET /v1/cluster.")
    private boolean json;

    @Override
    public Integer call() throws IOException {
        HostClientOptions options = access.resolveOptions();
        try (AdminClient client = new AdminClient(options.withTimeouts(options.attemptTimeout(), RETRY_TIMEOUT))) {
            ClusterStatus status = client.getStatus();
            System.out.println(
                    json
                            ? new String(ClusterJson.encodeIndented(status), StandardCharsets.UTF_8)
                            : StatusText.formatStatus(status));
            return status.risks().isEmpty() ? 0 : EXIT_AT_RISK;
        }
    }
}
