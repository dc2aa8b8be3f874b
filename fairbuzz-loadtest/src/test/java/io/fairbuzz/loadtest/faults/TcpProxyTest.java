package io.fairbuzz.loadtest.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class TcpProxyTest {
    @Test
    void withholdsDataAndCloseWhileBlocked() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (ServerSocket listener = new ServerSocket(0, 1, loopback);
                TcpProxy proxy = new TcpProxy(listener.getLocalPort());
                Socket client = new Socket(
                        loopback, URI.create("//" + proxy.getAddress()).getPort());
                Socket server = listener.accept()) {
            client.getOutputStream().write(1);
            assertThat(readByte(server, 10_000)).isEqualTo(1);

            proxy.block();
            server.getOutputStream().write(2);
            assertThatThrownBy(() -> readByte(client, 100)).isInstanceOf(SocketTimeoutException.class);
            proxy.unblock();
            assertThat(readByte(client, 10_000)).isEqualTo(2);

            proxy.block();
            client.shutdownOutput();
            assertThatThrownBy(() -> readByte(server, 100)).isInstanceOf(SocketTimeoutException.class);
            proxy.unblock();
            assertThat(readByte(server, 10_000)).isEqualTo(-1);
        }
    }

    @Test
    void delaysEachDirection() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        Duration delay = new Regions(40_000, 80_000).getOneWayDelay(1, 5);
        try (ServerSocket listener = new ServerSocket(0, 1, loopback);
                TcpProxy proxy = new TcpProxy(listener.getLocalPort(), _ -> delay);
                Socket client = new Socket(
                        loopback, URI.create("//" + proxy.getAddress()).getPort());
                Socket server = listener.accept()) {
            long startNanos = System.nanoTime();
            client.getOutputStream().write(1);
            server.getOutputStream().write(readByte(server, 10_000) + 1);

            assertThat(readByte(client, 10_000)).isEqualTo(2);
            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThanOrEqualTo(Duration.ofMillis(80));
        }
    }

    @Test
    void refusesConnectionsOnceTheTargetDoes() throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        try (Socket closedPort = new Socket()) {
            closedPort.bind(new InetSocketAddress(loopback, 0));
            try (TcpProxy proxy = new TcpProxy(closedPort.getLocalPort());
                    Socket client = new Socket(
                            loopback, URI.create("//" + proxy.getAddress()).getPort())) {
                assertThat(readByte(client, 10_000)).isEqualTo(-1);
                assertThatThrownBy(() -> {
                            try (Socket retry = new Socket(loopback, client.getPort())) {
                                readByte(retry, 10_000);
                            }
                        })
                        .isInstanceOf(SocketException.class);
            }
        }
    }

    private static int readByte(Socket socket, int timeoutMs) throws IOException {
        socket.setSoTimeout(timeoutMs);
        return socket.getInputStream().read();
    }
}
