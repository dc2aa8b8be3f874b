package io.fairbuzz.cli.storage;

import io.fairbuzz.cli.cluster.AdminClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.protocol.cluster.ClusterManifest;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Imports {@code -Danswers=N} answers into the read-only shards 0 to 2 of the cluster with the given manifest. */
final class FillStore {
    public static void main(String[] arguments) throws IOException {
        ClusterManifest manifest = ClusterManifest.readFile(Path.of(arguments[0]));
        URI url = URI.create(manifest.nodes().getFirst().httpUrl());
        try (AdminClient admin = new AdminClient(HostClientOptions.of(List.of(url), manifest.apiKey()))) {
            IntStream.range(0, StorageScaleIT.SHARD_COUNT)
                    .parallel()
                    .forEach(shard -> StorageScaleIT.playRounds(admin, shard));
        }
    }
}
