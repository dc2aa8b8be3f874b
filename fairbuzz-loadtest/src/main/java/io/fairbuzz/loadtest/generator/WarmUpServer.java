package io.fairbuzz.loadtest.generator;

import io.fairbuzz.protocol.cluster.ClusterManifest;
import io.fairbuzz.protocol.host.CreatedRoom;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.OpenedQuestion;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.RoomState;
import io.fairbuzz.protocol.host.TokenRequest;
import io.fairbuzz.protocol.host.TokenResponse;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ClientMessageCodec;
import io.fairbuzz.protocol.player.MalformedMessageException;
import io.fairbuzz.protocol.player.PlayerProtocol;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.player.ServerMessageCodec;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerProtocolHandler;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** A loopback server for {@link WarmUp}. It sends frames of the right shape at the right times, and ranks nothing. */
final class WarmUpServer implements AutoCloseable {
    private static final String NODE_ID = "warm-up";
    private static final int WINDOW_MILLIS = 100;
    private static final int RULING_DELAY_MILLIS = 115;
    private static final List<ServerMessage.TopEntry> TOP = IntStream.rangeClosed(1, 10)
            .mapToObj(rank -> new ServerMessage.TopEntry(rank, "p" + rank, 200_000L + rank))
            .toList();

    private final EventLoopGroup eventLoop = new MultiThreadIoEventLoopGroup(
            1, Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());

    /** A room's ID, and the token of each of its players, is its index. */
    private final List<Room> rooms = new ArrayList<>();

    private final Channel listener;
    private final String authority;

    WarmUpServer() throws InterruptedException {
        listener = new ServerBootstrap()
                .group(eventLoop)
                .channel(Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(
                                        new HttpServerCodec(),
                                        new HttpObjectAggregator(1 << 20),
                                        new WebSocketServerProtocolHandler(PlayerProtocol.PATH),
                                        new Handler());
                    }
                })
                .bind("127.0.0.1", 0)
                .sync()
                .channel();
        authority = "127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort();
    }

    ClusterManifest getManifest() {
        return new ClusterManifest(
                "unused", List.of(new ClusterManifest.NodeEntry(NODE_ID, 0, "http://" + authority, "", List.of())));
    }

    @Override
    public void close() {
        listener.close().awaitUninterruptibly();
        eventLoop.shutdownGracefully(0, 10, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private Object handleRequest(FullHttpRequest request) {
        String[] segments = request.uri().split("/", -1);
        if (segments.length == 3) {
            rooms.add(new Room());
            return new CreatedRoom(String.valueOf(rooms.size() - 1));
        }
        String roomId = segments[3];
        if (request.method().equals(HttpMethod.POST)) {
            return new TokenResponse(
                    HostJson.decode(ByteBufUtil.getBytes(request.content()), TokenRequest.class).playerIds().stream()
                            .map(playerId -> new PlayerGrant(playerId, roomId, listEndpoints()))
                            .toList());
        }
        if (request.method().equals(HttpMethod.PUT)) {
            int question = Integer.parseInt(segments[5]);
            rooms.get(Integer.parseInt(roomId)).openQuestion(question);
            return new OpenedQuestion(roomId, question);
        }
        return new RoomState(roomId, NODE_ID, List.of(NODE_ID), 0, 0, false, 0, 0, listEndpoints(), null, null, false);
    }

    private void handleMessage(Channel channel, ClientMessage message) {
        if (message instanceof ClientMessage.Join join) {
            sendMessage(channel, new ServerMessage.Welcome(join.token(), "", listEndpoints()));
            rooms.get(Integer.parseInt(join.token())).addPlayer(channel);
        } else if (message instanceof ClientMessage.Answer answer) {
            sendMessage(
                    channel,
                    answer.reactionMicros() % 20 == 0
                            ? new ServerMessage.Refusal(answer.question(), "false_start", "warm-up")
                            : new ServerMessage.Receipt(answer.question(), answer.reactionMicros()));
        }
    }

    private List<String> listEndpoints() {
        return List.of("ws://" + authority + PlayerProtocol.PATH);
    }

    private static void sendMessage(Channel channel, ServerMessage message) {
        channel.writeAndFlush(new TextWebSocketFrame(Unpooled.wrappedBuffer(ServerMessageCodec.encode(message))));
    }

    private final class Room {
        private final List<Channel> channels = new CopyOnWriteArrayList<>();
        private int ruledQuestion;
        private int rulingFrameCount;

        void addPlayer(Channel channel) {
            channels.add(channel);
            channel.closeFuture().addListener(_ -> channels.remove(channel));
            if (ruledQuestion > 0) {
                sendRuling(channel);
            }
        }

        void openQuestion(int question) {
            for (Channel channel : channels) {
                if (question % 3 == 1) {
                    sendMessage(channel, new ServerMessage.Ping(question, 500));
                }
                sendMessage(
                        channel,
                        new ServerMessage.Prompt(question, "s".repeat(32), "{\"text\":\"\"}", WINDOW_MILLIS, 0, true));
            }
            Runnable closeQuestion = () -> {
                ruledQuestion = Math.max(ruledQuestion, question);
                channels.forEach(this::sendRuling);
            };
            eventLoop.schedule(closeQuestion, RULING_DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }

        private void sendRuling(Channel channel) {
            ServerMessage.Outcome outcome = switch (rulingFrameCount++ % 20) {
                case 0 -> new ServerMessage.Outcome("no_answer", null, null, null);
                case 1 -> new ServerMessage.Outcome("refused", null, 50_000L, "false_start");
                default -> new ServerMessage.Outcome("ranked", rulingFrameCount, 200_000L, null);
            };
            sendMessage(
                    channel,
                    new ServerMessage.Ruling(ruledQuestion, "0".repeat(64), "p1", channels.size(), TOP, outcome));
        }
    }

    private final class Handler extends SimpleChannelInboundHandler<Object> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) throws MalformedMessageException {
            if (message instanceof TextWebSocketFrame frame) {
                byte[] payload = ByteBufUtil.getBytes(frame.content());
                handleMessage(context.channel(), ClientMessageCodec.decode(payload, 0, payload.length));
            } else if (message instanceof FullHttpRequest request) {
                byte[] body = HostJson.encode(handleRequest(request));
                FullHttpResponse response = new DefaultFullHttpResponse(
                        HttpVersion.HTTP_1_1, HttpResponseStatus.OK, Unpooled.wrappedBuffer(body));
                HttpUtil.setContentLength(response, body.length);
                context.writeAndFlush(response);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            // Players that reconnect reset their connections.
            if (!(cause instanceof IOException)) {
                context.fireExceptionCaught(cause);
            }
        }
    }
}
