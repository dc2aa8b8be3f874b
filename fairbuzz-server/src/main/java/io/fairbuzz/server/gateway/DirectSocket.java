package io.fairbuzz.server.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelOutboundInvoker;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.NotYetConnectedException;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * Writes to the socket of an epoll channel, through its TLS engine if it has one. Unlike the pipeline, it needs no
 * buffer, promise or queue entry for each write.
 */
final class DirectSocket {
    /** Exceeds the largest TLS record. */
    static final int RECORD_BUFFER_BYTES = 20 * 1024;

    private final Channel channel;
    private final Socket socket;
    private final @Nullable SSLEngine tlsEngine;

    /** Takes bytes that need no further encryption. */
    private final ChannelOutboundInvoker rawOutput;

    private final ByteBuffer recordBuffer;

    /** {@code recordBuffer} is direct, and may be shared by the connections of one thread. */
    DirectSocket(UnixChannel channel, ByteBuffer recordBuffer) {
        ChannelHandlerContext tlsContext = channel.pipeline().context(SslHandler.class);
        this.channel = channel;
        this.socket = (Socket) channel.fd();
        this.tlsEngine = tlsContext == null ? null : ((SslHandler) tlsContext.handler()).engine();
        this.rawOutput = tlsContext == null ? channel : tlsContext;
        this.recordBuffer = recordBuffer;
    }

    /**
     * Consumes a prefix of {@code bytes}, usually all of it; the caller writes the rest through the pipeline. Requires
     * that the caller's earlier pipeline writes have completed.
     */
    void writePrefix(ByteBuffer bytes) {
        // A closed socket's descriptor may belong to another connection. The TLS handler may have queued a key update.
        ChannelOutboundBuffer unsent = channel.unsafe().outboundBuffer();
        if (!socket.isOpen() || unsent == null || !unsent.isEmpty()) {
            return;
        }
        try {
            ByteBuffer output = bytes;
            if (tlsEngine != null) {
                tlsEngine.wrap(bytes, recordBuffer.clear());
                output = recordBuffer.flip();
            }
            output.position(socket.send(output, 0, output.limit()));
            if (output.hasRemaining()) {
                rawOutput
                        .writeAndFlush(
                                channel.alloc().ioBuffer(output.remaining()).writeBytes(output))
                        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
            }
        } catch (IOException | NotYetConnectedException _) {
            channel.close();
        }
    }
}
