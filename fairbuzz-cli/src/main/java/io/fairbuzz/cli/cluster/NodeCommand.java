package io.fairbuzz.cli.cluster;

import io.fairbuzz.server.FatalError;
import io.fairbuzz.server.LogOutput;
import io.fairbuzz.server.Node;
import io.fairbuzz.server.config.HostPort;
import io.fairbuzz.server.config.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.security.Security;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node until SIGTERM. */
@Command(name = "node", description = "Runs one node. SIGTERM hands over its leadership and players before it exits.")
public final class NodeCommand implements Callable<Integer> {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The file from cluster init.")
    private Path configFile;

    @Option(names = "--node-id", paramLabel = "ID", description = "Sets node.id.")
    private @Nullable String nodeId;

    @Option(names = "--data-dir", paramLabel = "DIR", description = "Sets node.data_dir.")
    private @Nullable Path dataDirectory;

    @Option(
            names = "--host",
            paramLabel = "HOST",
            description = "Sets node.host, the address to listen on and advertise.")
    private @Nullable String host;

    @Option(names = "--port", paramLabel = "PORT", description = "Sets node.port for clients; nodes use the next port.")
    private @Nullable String port;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "Overrides any setting. Repeatable.")
    private Map<String, String> overrides = new HashMap<>();

    @Option(
            names = "--peer-route",
            paramLabel = "NODE_ID=HOST:PORT",
            description =
                    "Connects to that node at this address, such as a tunnel's, not at its advertised one. Repeatable.")
    private Map<String, String> peerRoutes = new HashMap<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        // A restarted peer may keep its name and change its address. By default, the JVM caches lookups for 30 s and
        // failed ones for 10 s.
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
        putOverride("node.id", nodeId);
        putOverride(
                "node.data_dir",
                dataDirectory == null ? null : dataDirectory.toAbsolutePath().toString());
        putOverride("node.host", host);
        putOverride("node.port", port);
        Map<String, HostPort> routes = new HashMap<>();
        peerRoutes.forEach((peerId, address) -> routes.put(peerId, HostPort.parse(address)));

        LogOutput.installOutput();
        Thread.setDefaultUncaughtExceptionHandler(
                (thread, failure) -> FatalError.halt("uncaught exception in thread " + thread.getName(), failure));
        Node.start(
                Settings.loadFile(configFile, overrides),
                routes,
                node -> Runtime.getRuntime().addShutdownHook(new Thread(node::close, "node-shutdown")));
        Thread.currentThread().join();
        return 0;
    }

    private void putOverride(String key, @Nullable String value) {
        if (value != null) {
            overrides.put(key, value);
        }
    }
}
