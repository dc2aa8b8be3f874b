package io.fairbuzz.cli.proxy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The nodes share one {@code client.url}, behind a balancer that ignores the {@code node} parameter. */
@Tag("slow")
class RoundRobinBalancerIT extends BalancerScenarios {
    @Override
    BalancerProcess startProxy(Path directory, int port, List<String> nodeAddresses) throws Exception {
        return BalancerProcess.startHaproxy(
                directory, port, nodeAddresses, config -> config.replaceAll("use-server .*", ""));
    }

    /** The balancer alone would put a quarter of them there. */
    @Test
    void mostPlayersReachTheirPrimaryByRepeatedMoves() throws Exception {
        assertPlayersMoveToTheirPrimary(60);
    }
}
