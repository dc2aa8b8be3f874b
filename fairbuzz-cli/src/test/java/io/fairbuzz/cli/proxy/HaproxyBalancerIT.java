package io.fairbuzz.cli.proxy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;

/** The nodes share one {@code client.url}, behind deploy/haproxy.cfg. */
@Tag("slow")
class HaproxyBalancerIT extends RoutingBalancerScenarios {
    @Override
    BalancerProcess startProxy(Path directory, int port, List<String> nodeAddresses) throws Exception {
        return BalancerProcess.startHaproxy(directory, port, nodeAddresses, config -> config);
    }
}
