package io.fairbuzz.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.server.auth.KeyFile;
import io.fairbuzz.server.memory.MemoryLimits;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A client port with one event loop by default, whose service records what it receives. */
abstract class SocketServerFixture {
    static final ServerMessage WELCOME = new ServerMessage.Welcome("room", "player", List.of());
    static final ClientMessage JOIN = new ClientMessage.Join("token", "session");
    static final ClientMessage SPECTATOR_JOIN = new ClientMessage.Join("spectator-token", "session");

    static final ClientMessage STANDBY_JOIN = new ClientMessage.Join("token", "session").toStandby("n1");

    record Arrival(ClientMessage message, long earliestMicros, long latestMicros, int joinedCount) {}

    final boolean useEpoll;
    final boolean useTls;
    final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
    final BlockingQueue<Integer> clientCloseCodes = new LinkedBlockingQueue<>();
    final BlockingQueue<PlayerChannel> channels = new LinkedBlockingQueue<>();
    final List<RawWebSocket> clients = new ArrayList<>();

    /** By connection, the first iteration of the loop in which it was counted. Confined to the loop. */
    final List<Integer> acceptIterations = new ArrayList<>();

    final List<GatewayEventLoop> loops = new ArrayList<>();

    int eventLoopCount = 1;
    MemoryLimits limits = MemoryLimits.DEFAULT;
    volatile long tickIntervalMicros = 5_000;
    int iterationCount;
    SimpleMeterRegistry meters;
    SocketServer server;
    GatewayEventLoop loop;

    SocketServerFixture(boolean useEpoll, boolean useTls) {
        this.useEpoll = useEpoll && Epoll.isAvailable();
        this.useTls = useTls;
    }

    @BeforeEach
    void startDefaultServer() throws IOException {
        startServer(1000, Duration.ofSeconds(30));
    }

    @AfterEach
    void stopServer() throws IOException {
        server.close();
        for (RawWebSocket client : clients) {
            client.close();
        }
    }

    static byte[] createPaddedPass(int byteCount) {
        String json = "{\"type\":\"pass\",\"question\":1}";
        return (json + " ".repeat(byteCount - json.length())).getBytes(UTF_8);
    }

    RawWebSocket connectClient() throws IOException {
        clients.add(new RawWebSocket(useTls ? TestTls.createClientSocket() : new Socket(), server.getLocalAddress()));
        return clients.getLast();
    }

    RawWebSocket joinPlayer() throws Exception {
        return completeJoin(JOIN);
    }

    RawWebSocket completeJoin(ClientMessage join) throws Exception {
        RawWebSocket client = connectClient().upgradeConnection();
        client.sendMessage(join);
        assertThat(client.readMessage()).isEqualTo(WELCOME);
        return client;
    }

    void startServer(int maxConnectionCount, Duration handshakeTimeout) throws IOException {
        meters = new SimpleMeterRegistry();
        loops.clear();
        ClientPortOptions options = new ClientPortOptions(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                eventLoopCount,
                maxConnectionCount,
                useTls ? TestTls::getServerContext : null,
                SocketServerFixture::addHttpHandler,
                meters);
        server = new SocketServer(options, limits, handshakeTimeout, useEpoll, eventLoop -> {
            loop = eventLoop;
            loops.add(eventLoop);
            return new RecordingService();
        });
    }

    private static void addHttpHandler(ChannelPipeline pipeline) {
        pipeline.addLast(new SimpleChannelInboundHandler<HttpRequest>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
                if (request.headers().contains("Authorization")) {
                    pipeline.fireUserEventTriggered(
                            KeyFile.generate().listApiKeys().getFirst());
                }
                context.writeAndFlush(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.NO_CONTENT));
            }
        });
    }

    private final class RecordingService implements PlayerService, PlayerListener {
        @Override
        public PlayerListener acceptJoin(PlayerChannel channel, ClientMessage.Join join) {
            ConnectionRole mainRole = join.equals(SPECTATOR_JOIN) ? ConnectionRole.SPECTATOR : ConnectionRole.PLAYER;
            if (!channel.tryAdmitJoin(join.isStandby() ? ConnectionRole.STANDBY : mainRole)) {
                return null;
            }
            channels.add(channel);
            channel.sendMessage(WELCOME);
            return this;
        }

        @Override
        public long advanceTime(long nowMicros, long drainedUntilMicros) {
            iterationCount++;
            while (acceptIterations.size()
                    < meters.get("fairbuzz.gateway.connections").gauge().value()) {
                acceptIterations.add(iterationCount);
            }
            return tickIntervalMicros;
        }

        @Override
        public void onMessage(ClientMessage message, long earliestMicros, long latestMicros) {
            arrivals.add(new Arrival(message, earliestMicros, latestMicros, channels.size()));
        }

        @Override
        public void onClose(int clientCloseCode, String reason) {
            clientCloseCodes.add(clientCloseCode);
        }
    }
}
