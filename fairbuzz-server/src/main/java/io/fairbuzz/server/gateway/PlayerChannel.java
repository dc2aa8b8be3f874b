package io.fairbuzz.server.gateway;

import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ClientMessageCodec;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.MalformedMessageException;
import io.fairbuzz.protocol.player.PlayerProtocol;
import io.fairbuzz.protocol.player.ServerMessage;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.ContinuationWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CorruptedWebSocketFrameException;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One player's WebSocket: applies the protocol's limits, stamps arrivals, and passes messages to its listener. */
final class PlayerChannel extends ChannelInboundHandlerAdapter {
    private static final Logger LOGGER = LoggerFactory.getLogger(PlayerChannel.class);

    /** Fixed, because the kernel would otherwise buffer megabytes for a client that stopped reading. */
    private static final int SOCKET_SEND_BUFFER_BYTES = 64 * 1024;

    /** A connection with more unsent bytes than this, beyond the socket's buffer, is a slow consumer. */
    private static final int MAX_UNSENT_BYTES = 64 * 1024;

    private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(MAX_UNSENT_BYTES, MAX_UNSENT_BYTES);
    private static final byte[] NO_FRAGMENTS = new byte[0];
    private static final String FRAME_SIZE_REASON = "frame exceeds " + PlayerProtocol.MAX_CLIENT_FRAME_BYTES + " bytes";

    private final Channel channel;
    private final GatewayEventLoop loop;
    private final FrameWriter writer;
    private final ConnectionAdmission admission;
    private final FrameRateLimiter rateLimiter = new FrameRateLimiter();
    private byte[] fragments = NO_FRAGMENTS;
    private @Nullable Future<?> joinTimeout;

    /** Null before the join and after {@link PlayerListener#onClose}. */
    private @Nullable PlayerListener listener;

    /** Once true, no frame is read or queued. */
    private boolean closing;

    PlayerChannel(Channel channel, Duration joinTimeoutDelay, ConnectionAdmission admission) {
        this.channel = channel;
        this.admission = admission;
        this.loop = (GatewayEventLoop) channel.eventLoop();
        this.writer = new FrameWriter(this, channel, loop.getWriteScheduler());
        channel.config()
                .setWriteBufferWaterMark(WATER_MARK)
                .setOption(ChannelOption.SO_SNDBUF, SOCKET_SEND_BUFFER_BYTES);

        joinTimeout = loop.scheduleTimeout(joinTimeoutDelay, () -> {
            if (listener == null) {
                close(CloseCodes.POLICY_VIOLATION, "no join within " + joinTimeoutDelay.toMillis() + " ms");
            }
        });
    }

    /** Queues {@code frame}. The frames of a connection are written in order. */
    void sendFrame(OutboundFrame frame) {
        if (!closing) {
            writer.enqueueFrame(frame);
        }
    }

    /** Writes {@code frame} behind the queued frames at once, for a caller that times the write. */
    void writeFrame(OutboundFrame frame) {
        if (!closing) {
            writer.writeFrame(frame);
        }
    }

    void sendMessage(ServerMessage message) {
        sendFrame(new OutboundFrame.Message(message));
    }

    /** Queues a close frame behind the queued frames. The listener is notified when it is written. */
    void close(int code, String reason) {
        if (!closing) {
            sendFrame(new OutboundFrame.Close(code, reason));
            closing = true;
            admission.recordClose(code);
        }
    }

    void onFramesWritten(boolean endedWithClose) {
        if (endedWithClose) {
            notifyClose(false);
        } else if (!channel.isWritable() && channel.isActive()) {
            close(CloseCodes.POLICY_VIOLATION, "slow consumer: more than " + MAX_UNSENT_BYTES + " unsent bytes");
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        try {
            if (!closing && message instanceof WebSocketFrame frame) {
                handleFrame(frame, loop.getDrainedUntilMicros(), GatewayEventLoop.getNowMicros());
            }
        } finally {
            ReferenceCountUtil.release(message);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closing = true;
        cancelJoinTimeout();

        notifyClose(false);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (cause instanceof CorruptedWebSocketFrameException violation) {
            if (violation.closeStatus().code() == CloseCodes.FRAME_TOO_LARGE) {
                close(CloseCodes.FRAME_TOO_LARGE, FRAME_SIZE_REASON);
            } else {
                close(CloseCodes.POLICY_VIOLATION, "invalid WebSocket frame");
            }
            return;
        }
        if (!(cause instanceof IOException || cause instanceof DecoderException)) {
            LOGGER.error("Closing the connection from {} after an unexpected failure", channel.remoteAddress(), cause);
        }
        context.close();
    }

    private void handleFrame(WebSocketFrame frame, long earliestMicros, long latestMicros) {
        if (!rateLimiter.tryAcquire(earliestMicros, latestMicros)) {
            close(
                    CloseCodes.POLICY_VIOLATION,
                    "rate limit: " + PlayerProtocol.MAX_FRAME_BURST + " frames, then "
                            + PlayerProtocol.MAX_FRAMES_PER_SECOND + " per second");
            return;
        }
        switch (frame) {
            case TextWebSocketFrame _, ContinuationWebSocketFrame _ ->
                handleFragment(frame, earliestMicros, latestMicros);
            case PingWebSocketFrame ping ->
                sendFrame(new OutboundFrame.ControlPong(ByteBufUtil.getBytes(ping.content())));
            case CloseWebSocketFrame closeFrame -> {
                boolean normalClosure = closeFrame.statusCode() == CloseCodes.NORMAL;
                close(normalClosure ? CloseCodes.NORMAL : CloseCodes.GOING_AWAY, "");
                notifyClose(normalClosure);
            }
            case BinaryWebSocketFrame _ -> closeForViolation("frames must be text");
            default -> {} // An unsolicited pong control frame needs no reply.
        }
    }

    private void handleFragment(WebSocketFrame frame, long earliestMicros, long latestMicros) {
        ByteBuf content = frame.content();
        int payloadBytes = fragments.length + content.readableBytes();
        if (payloadBytes > PlayerProtocol.MAX_CLIENT_FRAME_BYTES) {
            close(CloseCodes.FRAME_TOO_LARGE, FRAME_SIZE_REASON);
            return;
        }
        byte[] payload = Arrays.copyOf(fragments, payloadBytes);
        content.readBytes(payload, fragments.length, content.readableBytes());
        fragments = frame.isFinalFragment() ? NO_FRAGMENTS : payload;
        if (!frame.isFinalFragment()) {
            return;
        }
        if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(payload), StandardCharsets.UTF_8)) {
            closeForViolation("frames must be valid UTF-8");
            return;
        }
        try {
            handleMessage(ClientMessageCodec.decode(payload, 0, payloadBytes), earliestMicros, latestMicros);
        } catch (MalformedMessageException exception) {
            sendMessage(exception.toFrameError());
            if (listener == null) {
                close(CloseCodes.POLICY_VIOLATION, "the first frame must be a valid join");
            }
        }
    }

    private void handleMessage(ClientMessage message, long earliestMicros, long latestMicros) {
        if (listener != null && !(message instanceof ClientMessage.Join)) {
            listener.onMessage(message, earliestMicros, latestMicros);
        } else if (listener == null && message instanceof ClientMessage.Join join) {
            cancelJoinTimeout();
            listener = loop.getService().acceptJoin(this, join);
        } else {
            closeForViolation("join must be the first frame, and only the first");
        }
    }

    private void closeForViolation(String reason) {
        sendMessage(new ServerMessage.FrameError("protocol_violation", reason));
        close(CloseCodes.POLICY_VIOLATION, reason);
    }

    private void cancelJoinTimeout() {
        if (joinTimeout != null) {
            joinTimeout.cancel(false);
            joinTimeout = null;
        }
    }

    private void notifyClose(boolean normalClosure) {
        PlayerListener closedListener = listener;
        listener = null;
        if (closedListener != null) {
            closedListener.onClose(normalClosure);
        }
    }
}
