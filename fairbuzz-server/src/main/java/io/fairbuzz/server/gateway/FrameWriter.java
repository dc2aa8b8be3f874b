package io.fairbuzz.server.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.NotYetConnectedException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The outbound half of a player's connection: queues frames, and writes them in order with one system call. */
final class FrameWriter {
    // Owned by WriteScheduler.
    boolean inUrgentQueue;
    WriteScheduler.@Nullable DeferredWrite deferredWrite;

    private final PlayerChannel owner;
    private final Channel channel;
    private final FrameEncoder encoder;

    /** The socket of a plaintext epoll connection. It is written directly while the pipeline holds no unsent byte. */
    private final @Nullable Socket socket;

    /** Bounded by the deadline of a deferred write and the connection's input rate limit. */
    private final List<OutboundFrame> queuedFrames = new ArrayList<>(2);

    /** The last write through the pipeline, until it is known to have succeeded. */
    private @Nullable ChannelFuture pipelineWrite;

    FrameWriter(PlayerChannel owner, ChannelFuture handshakeWrite, FrameEncoder encoder) {
        this.owner = owner;
        this.channel = handshakeWrite.channel();
        this.encoder = encoder;
        this.pipelineWrite = handshakeWrite;
        this.socket = channel.pipeline().get(SslHandler.class) == null && channel instanceof UnixChannel unixChannel
                ? (Socket) unixChannel.fd()
                : null;
    }

    void enqueueFrame(OutboundFrame frame) {
        queuedFrames.add(frame);
    }

    void writeQueuedFrames() {
        deferredWrite = null;
        if (queuedFrames.isEmpty()) {
            return;
        }
        ByteBuffer bytes = encoder.encodeFrames(queuedFrames);
        boolean endsWithClose = queuedFrames.getLast() instanceof OutboundFrame.Close;
        queuedFrames.clear();
        if (endsWithClose) {
            ClosingHandler.writeAndClose(channel, copyRemaining(bytes));
            owner.onCloseWritten();
        } else if (!tryDirectWrite(bytes)) {
            pipelineWrite =
                    channel.writeAndFlush(copyRemaining(bytes)).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            owner.closeIfSlowConsumer();
        }
    }

    /** Returns whether all of {@code bytes} was written, and otherwise leaves the rest in it. */
    private boolean tryDirectWrite(ByteBuffer bytes) {
        // The descriptor of a closed socket may already belong to another connection.
        if (socket == null || !socket.isOpen() || (pipelineWrite != null && !pipelineWrite.isSuccess())) {
            return false;
        }
        pipelineWrite = null;
        try {
            bytes.position(socket.send(bytes, 0, bytes.limit()));
        } catch (IOException | NotYetConnectedException _) {
            channel.close();
        }
        return !bytes.hasRemaining();
    }

    private ByteBuf copyRemaining(ByteBuffer bytes) {
        return channel.alloc().ioBuffer(bytes.remaining()).writeBytes(bytes);
    }
}
