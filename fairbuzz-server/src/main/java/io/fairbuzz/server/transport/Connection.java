package io.fairbuzz.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.EOFException;
import java.io.IOException;
import java.util.List;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** One end of a TLS connection that carries frames. Confined to the thread of its {@link TransportLoop}. */
abstract class Connection extends ByteToMessageDecoder {
    /** A connection with more unsent data is closed. */
    static final int MAX_QUEUED_BYTES = 2 * NodeTransport.MAX_PAYLOAD_BYTES;

    final Channel channel;
    TransportLoop loop;
    int ticksSinceRead;

    /** Whether bytes have been read since the last frame was written. */
    boolean acknowledgementDue;

    private final SslHandler sslHandler;
    private boolean flushScheduled;
    private boolean closed;

    Connection(TransportLoop loop, Channel channel, SslContext sslContext) {
        this.loop = loop;
        this.channel = channel;
        sslHandler = sslContext.newHandler(channel.alloc());
        sslHandler.setHandshakeTimeoutMillis(0); // Ticks time the handshake.
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(MAX_QUEUED_BYTES, MAX_QUEUED_BYTES));
        channel.pipeline().addLast(sslHandler);
    }

    abstract void handleFrame(Frame frame) throws IOException;

    /** Called every {@link TransportLoop#TICK_MILLIS}. Timeouts count ticks, so a local pause expires nothing. */
    abstract void handleTick();

    /** Called once. {@code cause} is null if the connection was idle, so that no message was lost. */
    abstract void handleClose(@Nullable Throwable cause);

    final String readPeerNodeId() throws SSLPeerUnverifiedException {
        return NodeCredentials.parseNodeId(
                sslHandler.engine().getSession().getPeerPrincipal().getName());
    }

    /** Frames written by tasks that are already queued on the event loop share one flush. */
    final void writeFrame(Frame frame) {
        if (closed) {
            return;
        }
        if (!channel.isWritable()) {
            close(new IOException("connection is closed or has more than " + MAX_QUEUED_BYTES + " unsent bytes"));
            return;
        }
        acknowledgementDue = false;
        loop.sentBytes.increment(Frame.HEADER_BYTES + frame.payload().length);
        channel.write(frame.encode(channel.alloc()), channel.voidPromise());
        if (!flushScheduled) {
            flushScheduled = true;
            loop.execute(() -> {
                flushScheduled = false;
                channel.flush();
            });
        }
    }

    final boolean isClosed() {
        return closed;
    }

    final void close(@Nullable Throwable cause) {
        if (closed) {
            return;
        }
        closed = true;
        // Starts below the TLS handler, whose close_notify would wait behind unsent data. Frames reveal truncation.
        ChannelHandlerContext sslContext = channel.pipeline().context(sslHandler);
        if (sslContext != null) {
            sslContext.close();
        }
        handleClose(cause);
    }

    @Override
    protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) throws IOException {
        ticksSinceRead = 0;
        acknowledgementDue = true;
        for (Frame frame = Frame.decode(input); frame != null && !closed; frame = Frame.decode(input)) {
            loop.receivedBytes.increment(Frame.HEADER_BYTES + frame.payload().length);
            handleFrame(frame);
        }
    }

    @Override
    public final void channelInactive(ChannelHandlerContext context) throws Exception {
        super.channelInactive(context);
        close(new EOFException("connection closed"));
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        close(cause);
    }
}
