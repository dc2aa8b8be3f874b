package io.fairbuzz.client.player;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.protocol.player.ClientMessage;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollEventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.util.NetUtil;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(value = OS.LINUX, disabledReason = "needs a full accept queue that drops a SYN")
class WebSocketConnectorTest {
    @Test
    void endedSessionClosesItsConnectingSocket() throws Exception {
        EventLoopGroup group = Epoll.isAvailable() ? new EpollEventLoopGroup(1) : new NioEventLoopGroup(1);
        try (ServerSocket server = new ServerSocket(0, 1, NetUtil.LOCALHOST4);
                Socket unusedFirst = new Socket(NetUtil.LOCALHOST4, server.getLocalPort());
                Socket unusedSecond = new Socket(NetUtil.LOCALHOST4, server.getLocalPort())) {
            WebSocketConnector connector = new WebSocketConnector(group.next());
            PlayerSession session = new PlayerSession(
                    new ClientMessage.Join("token", "session"),
                    List.of("ws://127.0.0.1:" + server.getLocalPort() + "/v1/play"),
                    connector,
                    new FakeEnvironment(),
                    new PlayerListener() {});
            group.submit(session::start).get();
            group.schedule(session::disconnect, 200, TimeUnit.MILLISECONDS).get();

            server.accept().close();
            server.accept().close();
            // An open socket retransmits its SYN after 1 s.
            server.setSoTimeout(1500);
            assertThatThrownBy(server::accept).isInstanceOf(SocketTimeoutException.class);
        } finally {
            group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }
    }
}
