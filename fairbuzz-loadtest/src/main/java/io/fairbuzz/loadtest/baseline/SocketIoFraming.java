package io.fairbuzz.loadtest.baseline;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.client.player.WebSocketConnector;
import io.fairbuzz.protocol.player.CloseCodes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;

/**
 * Carries player messages as Socket.IO "message" events over Engine.IO 4, for the Socket.IO baseline in bench/. A
 * packet starts with its Engine.IO type (0 open, 2 ping, 3 pong, 4 message), and a message continues with its Socket.IO
 * type (0 connect, 1 disconnect, 2 event).
 */
public final class SocketIoFraming extends ChannelDuplexHandler {
    private static final byte[] EVENT_PREFIX = "42[\"message\",".getBytes(UTF_8);

    /** The server disconnects a client that sends an event before its namespace is connected. */
    private final List<Runnable> deferredWrites = new ArrayList<>(1);

    private boolean namespaceConnected;

    /** Adds the framing to a player's pipeline if {@code endpoint} is a Socket.IO URL. */
    public static void installIfRequired(URI endpoint, ChannelPipeline pipeline) {
        if (endpoint.getPath().startsWith("/socket.io/")) {
            pipeline.addBefore(WebSocketConnector.HANDLER_NAME, null, new SocketIoFraming());
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (message instanceof TextWebSocketFrame frame) {
            ByteBuf packet = Unpooled.buffer(
                            EVENT_PREFIX.length + frame.content().readableBytes() + 1)
                    .writeBytes(EVENT_PREFIX)
                    .writeBytes(frame.content())
                    .writeByte(']');
            frame.release();
            if (namespaceConnected) {
                context.write(new TextWebSocketFrame(packet), promise);
            } else {
                deferredWrites.add(() -> context.writeAndFlush(new TextWebSocketFrame(packet), promise));
            }
            return;
        }
        if (message instanceof CloseWebSocketFrame frame && frame.statusCode() == CloseCodes.NORMAL) {
            context.write(new TextWebSocketFrame("41"));
        }
        context.write(message, promise);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        if (!(message instanceof TextWebSocketFrame frame)) {
            context.fireChannelRead(message);
            return;
        }
        ByteBuf packet = frame.content();
        int start = packet.readerIndex();
        if (packet.getByte(start) == '4' && packet.getByte(start + 1) == '2') {
            packet.setIndex(start + EVENT_PREFIX.length, packet.writerIndex() - 1);
            context.fireChannelRead(frame);
            return;
        }
        String text = frame.text();
        frame.release();
        if (text.startsWith("0")) {
            context.writeAndFlush(new TextWebSocketFrame("40"));
        } else if (text.equals("2")) {
            context.writeAndFlush(new TextWebSocketFrame("3"));
        } else if (text.startsWith("40")) {
            namespaceConnected = true;
            deferredWrites.forEach(Runnable::run);
            deferredWrites.clear();
        }
    }
}
