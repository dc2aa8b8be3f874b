package io.fairbuzz.cli.proxy;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.loadtest.faults.Polling;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The configurations of deploy/ before three mock nodes, which all fail the same checks. */
@Tag("slow")
@Timeout(120)
class BalancerConfigIT {
    /** No stall of the test may count as a failed check. */
    private static final String LONG_TIMEOUT = "30s";

    private final Set<String> failingPaths = ConcurrentHashMap.newKeySet();
    private final AtomicInteger failedCheckCount = new AtomicInteger();
    private final ServerSocket nodeSocket = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
    private final int proxyPort = BalancerProcess.findFreePort();

    @TempDir
    Path directory;

    BalancerConfigIT() throws IOException {}

    @AfterEach
    void closeNodeSocket() throws IOException {
        nodeSocket.close();
    }

    @ParameterizedTest
    @ValueSource(strings = {"nginx", "haproxy"})
    void nodeThatStopsDuringARequestGivesARetryableProblem(String proxyName) throws Exception {
        try (BalancerProcess _ = startProxy(proxyName)) {
            assertThat(readResponseHead("/stop"))
                    .startsWith("http/1.1 503")
                    .contains("content-type: application/problem+json", "retry-after: 1", "allow-origin: *");
        }
    }

    @Test
    void refusedPlayersDoNotFailHostRequests() throws Exception {
        failingPaths.add("/v1/play");
        try (BalancerProcess _ = startProxy("nginx")) {
            for (int index = 0; index < 6; index++) {
                assertThat(readResponseHead("/v1/play")).startsWith("http/1.1 503");
            }

            assertThat(readResponseHead("/v1/rooms")).startsWith("http/1.1 200");
        }
    }

    @Test
    void statusReachesNodesThatAreNotReady() throws Exception {
        failingPaths.add("/readyz");
        try (BalancerProcess _ = startProxy("nginx")) {
            assertThat(readResponseHead("/v1/cluster")).startsWith("http/1.1 200");
        }
    }

    @Test
    void playerWhoJoinedInAnOverloadOutlastsADrain() throws Exception {
        try (BalancerProcess _ = startProxy("haproxy")) {
            failChecks("/v1/play");
            try (Socket player = sendRequest("/v1/play", "Upgrade: echo\r\nConnection: upgrade")) {
                BufferedReader reader = createReader(player);
                assertThat(readHead(reader)).startsWith("http/1.1 101");
                failingPaths.clear();
                failChecks("/readyz");

                player.getOutputStream().write("frame\n".getBytes(US_ASCII));

                assertThat(reader.readLine()).isEqualTo("frame");
            }
        }
    }

    /** Returns once each of the three nodes has had time for more than the two checks that mark it down. */
    private void failChecks(String path) throws Exception {
        failedCheckCount.set(0);
        failingPaths.add(path);
        Polling.waitUntil(() -> failedCheckCount.get() >= 12, "12 failed checks of " + path, Duration.ofSeconds(60));
    }

    private BalancerProcess startProxy(String proxyName) throws Exception {
        Thread.startVirtualThread(this::acceptConnections);
        List<String> addresses = Collections.nCopies(3, "127.0.0.1:" + nodeSocket.getLocalPort());
        return proxyName.equals("nginx")
                ? BalancerProcess.startNginx(directory, proxyPort, addresses, BalancerConfigIT::extendTimeouts)
                : BalancerProcess.startHaproxy(directory, proxyPort, addresses, BalancerConfigIT::extendTimeouts);
    }

    private static String extendTimeouts(String config) {
        return config.replaceAll("(timeout( \\w+)?) (500ms|1s)", "$1 " + LONG_TIMEOUT);
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket socket = nodeSocket.accept();
                Thread.startVirtualThread(() -> serveRequest(socket));
            }
        } catch (IOException _) {
            // The test has closed nodeSocket.
        }
    }

    /** Closes the connection of {@code /stop} without a response, and echoes one line after an upgrade. */
    private void serveRequest(Socket socket) {
        try (socket) {
            BufferedReader reader = createReader(socket);
            String head = readHead(reader);
            String path = head.replaceFirst("(?s)\\S+ ([^ ?]+).*", "$1");
            if (head.contains("upgrade: echo")) {
                writeResponse(socket, "101 Switching Protocols\r\nUpgrade: echo\r\nConnection: upgrade");
                socket.getOutputStream().write((reader.readLine() + "\n").getBytes(US_ASCII));
            } else if (!path.equals("/stop")) {
                boolean isFailing = failingPaths.contains(path);
                writeResponse(
                        socket,
                        (isFailing ? "503 Service Unavailable" : "200 OK")
                                + "\r\nFairbuzz-Node: n1\r\nContent-Length: 0\r\nConnection: close");
                failedCheckCount.addAndGet(isFailing ? 1 : 0);
            }
        } catch (IOException _) {
            // The proxy has abandoned this request.
        }
    }

    private static void writeResponse(Socket socket, String statusAndHeaders) throws IOException {
        socket.getOutputStream().write(("HTTP/1.1 " + statusAndHeaders + "\r\n\r\n").getBytes(US_ASCII));
    }

    private String readResponseHead(String path) throws IOException {
        try (Socket socket = sendRequest(path, "Connection: close")) {
            return readHead(createReader(socket));
        }
    }

    private Socket sendRequest(String path, String headers) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), proxyPort);
        String request = "GET " + path + " HTTP/1.1\r\nHost: quiz.example.com\r\n" + headers + "\r\n\r\n";
        socket.getOutputStream().write(request.getBytes(US_ASCII));
        return socket;
    }

    private static BufferedReader createReader(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
    }

    private static String readHead(BufferedReader reader) {
        return reader.lines()
                .takeWhile(line -> !line.isEmpty())
                .collect(Collectors.joining("\n"))
                .toLowerCase(Locale.ROOT);
    }
}
