package io.fairbuzz.cli.proxy;

import io.fairbuzz.protocol.host.PlayerGrant;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Tag;

/** Each node announces a {@code client.url} that never responds to players, as its default does in a private network. */
@Tag("slow")
class PrivateUrlBalancerIT extends BalancerScenarios {
    @Override
    BalancerProcess startProxy(Path directory, int port, List<String> nodeAddresses) throws Exception {
        return BalancerProcess.startHaproxy(directory, port, nodeAddresses, config -> config);
    }

    private final ServerSocket silentSocket;

    PrivateUrlBalancerIT() throws IOException {
        silentSocket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
    }

    @Override
    String getClientUrl(String nodeId) {
        return "http://127.0.0.1:" + silentSocket.getLocalPort() + "/" + nodeId;
    }

    @Override
    List<String> selectEndpoints(PlayerGrant grant) {
        return getBalancerEndpoints();
    }

    @AfterAll
    void closeSocket() throws IOException {
        silentSocket.close();
    }
}
