package io.fairbuzz.client.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.UnknownHostException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@Timeout(20)
@EnabledOnOs(value = OS.LINUX, disabledReason = "needs 127.0.0.2, and a full accept queue that drops a SYN")
class DialerTest {
    private static final InetAddress LISTENING = NetUtil.createInetAddressFromIpAddressString("127.0.0.1");
    private static final InetAddress OTHER = NetUtil.createInetAddressFromIpAddressString("127.0.0.2");

    private final EventLoopGroup group = new NioEventLoopGroup(1);
    private final ServerSocket server = new ServerSocket(0, 8, LISTENING);

    DialerTest() throws IOException {}

    @AfterEach
    void closeResources() throws IOException {
        server.close();
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void slowLookupDelaysNoOtherConnection() throws Exception {
        CompletableFuture<InetAddress[]> slowLookup = new CompletableFuture<>();
        Future<Channel> slowChannel = openChannel(host -> slowLookup.join());
        assertConnected(openChannel(host -> new InetAddress[] {LISTENING}));
        assertThat(slowChannel.isDone()).isFalse();
        slowLookup.complete(new InetAddress[] {LISTENING});
        assertConnected(slowChannel);
    }

    @Test
    void skipsAnAddressThatRefuses() throws Exception {
        assertConnected(openChannel(host -> new InetAddress[] {OTHER, LISTENING}));
    }

    @Test
    void skipsAnAddressThatDoesNotRespond() throws Exception {
        int port = server.getLocalPort();
        try (ServerSocket unusedServer = new ServerSocket(port, 1, OTHER);
                Socket unusedFirst = new Socket(OTHER, port);
                Socket unusedSecond = new Socket(OTHER, port)) {
            assertConnected(openChannel(host -> new InetAddress[] {OTHER, LISTENING}));
        }
    }

    @Test
    void failsWithTheCauseIfNoAddressConnects() throws Exception {
        assertThat(openChannel(host -> new InetAddress[] {OTHER, OTHER}).await().cause())
                .isInstanceOf(ConnectException.class);
        Future<Channel> unresolved = openChannel(host -> {
            throw new UnknownHostException(host);
        });
        assertThat(unresolved.await().cause()).isInstanceOf(UnknownHostException.class);
    }

    private Future<Channel> openChannel(NameResolver.Lookup lookup) throws Exception {
        Bootstrap bootstrap = new Bootstrap().group(group).channel(NioSocketChannel.class);
        Dialer dialer = new Dialer(bootstrap, URI.create("http://node.test:" + server.getLocalPort()), null);
        return group.submit(() -> dialer.openChannel(new NameResolver(lookup))).get();
    }

    private void assertConnected(Future<Channel> channel) throws Exception {
        assertThat(channel.get().remoteAddress()).isEqualTo(server.getLocalSocketAddress());
    }
}
