package io.fairbuzz.loadtest.socket;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.client.player.WebSocketConnection;
import io.fairbuzz.client.player.WebSocketConnector;
import io.fairbuzz.loadtest.baseline.SocketIoFraming;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ClientMessageCodec;
import io.fairbuzz.protocol.player.MalformedMessageException;
import io.fairbuzz.protocol.player.ServerMessage;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.unix.UnixChannel;
import io.netty.handler.ssl.SslHandler;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * A WebSocket that a {@link SocketPoller} reads after the handshake. Whole text frames and pings without TLS bypass Netty's
 * pipeline. From the first other input, or the first incomplete write, the pipeline handles that direction.
 */
public final class PolledSocket implements Connection, Connection.Listener {
    private static final int FINAL_TEXT = 0x81;
    private static final int FINAL_PING = 0x89;
    private static final int FINAL_PONG = 0x8a;
    private static final int MASKED = 0x80;
    private static final int MAX_SHORT_LENGTH = 125;
    private static final int TWO_BYTE_LENGTH = 126;

    private final SocketPoller poller;
    private final Listener listener;
    private final WebSocketConnection webSocket;

    /** Null until the handshake is complete. */
    private @Nullable Channel channel;

    private @Nullable ClientMessage bufferedMessage;
    private int descriptor;
    private boolean readsDirectly;
    private boolean writesDirectly;
    private boolean hasStoppedReading;

    /** 0 outside a read by the poller. */
    private long arrivalMicros;

    private boolean isLastFrameOfRead;

    PolledSocket(SocketPoller poller, WebSocketConnector connector, String endpoint, Listener listener) {
        this.poller = poller;
        this.listener = listener;
        this.webSocket = connector.openConnection(endpoint, this);
    }

    /** In a call of the listener, returns a time by which its frame had arrived; otherwise {@code nowMicros}. */
    public long getArrivalMicros(long nowMicros) {
        return arrivalMicros == 0 ? nowMicros : arrivalMicros;
    }

    /** Returns by how much the frame may precede {@link #getArrivalMicros}. The kernel dates only a read's last segment. */
    public long getArrivalErrorMicros() {
        if (arrivalMicros == 0) {
            return poller.getReadLagMicros();
        }
        return isLastFrameOfRead ? 0 : arrivalMicros - poller.getDrainedAt();
    }

    /** Leaves the socket open and unread. */
    public void stopReading() {
        hasStoppedReading = true;
    }

    /** Holds {@code message} until the next write, so that both share one system call. */
    public void bufferMessage(ClientMessage message) {
        if (writesDirectly && bufferedMessage == null) {
            bufferedMessage = message;
        } else if (writesDirectly) {
            sendMessage(message);
        } else {
            webSocket.bufferMessage(message);
        }
    }

    @Override
    public void sendMessage(ClientMessage message) {
        if (writesDirectly) {
            writeOutput(appendMessage(appendBufferedMessage(), message));
        } else {
            webSocket.sendMessage(message);
        }
    }

    @Override
    public void close(int closeCode) {
        webSocket.close(closeCode);
    }

    public void close(int closeCode, String reason) {
        webSocket.close(closeCode, reason);
    }

    @Override
    public void onOpen() {
        Channel opened = webSocket.getChannel();
        channel = opened;
        descriptor = ((UnixChannel) opened).fd().intValue();
        readsDirectly = opened.pipeline().get(SslHandler.class) == null
                && opened.pipeline().get(SocketIoFraming.class) == null;
        writesDirectly = readsDirectly;
        // Netty still reads what precedes the end of the stream.
        opened.config().setAutoRead(false);
        poller.addSocket(this, opened, descriptor);
        listener.onOpen();
    }

    @Override
    public void onMessage(ServerMessage message) {
        listener.onMessage(message);
    }

    @Override
    public void onControlPing(Runnable sendPong) {
        listener.onControlPing(() -> {
            flushBufferedMessage();
            sendPong.run();
        });
    }

    @Override
    public void onClose(int closeCode) {
        listener.onClose(closeCode);
    }

    @Override
    public void onClose(int closeCode, String reason) {
        listener.onClose(closeCode, reason);
    }

    /** Empties the socket. Netty notices an error or the end of the stream by itself. */
    void readInput() {
        int byteCount = NativeSockets.BUFFER_BYTES;
        while (byteCount == NativeSockets.BUFFER_BYTES && !hasStoppedReading && channel != null && channel.isOpen()) {
            byteCount = poller.sockets.receiveBytes(descriptor, poller.input);
            if (byteCount > 0) {
                arrivalMicros = poller.computeArrivalMicros();
                handleInput(channel, byteCount);
                arrivalMicros = 0;
            }
        }
    }

    private void handleInput(Channel source, int byteCount) {
        try {
            int offset = readsDirectly && webSocket.isOpen() ? readFrames(poller.input, byteCount) : 0;
            if (offset < byteCount) {
                readsDirectly = false;
                isLastFrameOfRead = false;
                source.pipeline()
                        .fireChannelRead(source.alloc()
                                .buffer(byteCount - offset)
                                .writeBytes(poller.input, offset, byteCount - offset))
                        .fireChannelReadComplete();
            }
        } catch (MalformedMessageException exception) {
            source.pipeline().fireExceptionCaught(exception);
        }
    }

    /** Returns the offset of the first frame that is incomplete, or neither a whole text message nor a ping. */
    private int readFrames(byte[] bytes, int byteCount) throws MalformedMessageException {
        int offset = 0;
        while (byteCount - offset >= 4) {
            int type = bytes[offset] & 0xff;
            int length = bytes[offset + 1] & 0xff;
            int start = offset + 2;
            boolean isSupported = (type == FINAL_TEXT || type == FINAL_PING) && length <= MAX_SHORT_LENGTH;
            if (type == FINAL_TEXT && length == TWO_BYTE_LENGTH) {
                length = (bytes[start] & 0xff) << 8 | (bytes[start + 1] & 0xff);
                start += 2;
                isSupported = length > MAX_SHORT_LENGTH;
            }
            if (!isSupported || length > byteCount - start) {
                break;
            }
            offset = start + length;
            isLastFrameOfRead = offset == byteCount;
            if (type == FINAL_TEXT) {
                listener.onMessage(poller.decoder.decodeMessage(bytes, start, length));
            } else {
                byte[] pingPayload = Arrays.copyOfRange(bytes, start, offset);
                listener.onControlPing(() -> sendPong(pingPayload));
            }
        }
        return offset;
    }

    private void sendPong(byte[] pingPayload) {
        writeOutput(appendFrame(appendBufferedMessage(), FINAL_PONG, pingPayload, pingPayload.length));
    }

    private void flushBufferedMessage() {
        if (bufferedMessage != null) {
            writeOutput(appendBufferedMessage());
        }
    }

    private int appendBufferedMessage() {
        ClientMessage message = bufferedMessage;
        bufferedMessage = null;
        return message == null ? 0 : appendMessage(0, message);
    }

    private int appendMessage(int offset, ClientMessage message) {
        ClientMessageCodec.encode(message, poller.payload.clear());
        return appendFrame(offset, FINAL_TEXT, poller.payload.getArray(), poller.payload.getLength());
    }

    /** Returns the end of the frame in the poller's output. The protocol limits a client's frames to a few kilobytes. */
    private int appendFrame(int offset, int type, byte[] payload, int length) {
        byte[] output = poller.output;
        int position = offset;
        output[position++] = (byte) type;
        output[position++] = (byte) (MASKED | Math.min(length, TWO_BYTE_LENGTH));
        if (length > MAX_SHORT_LENGTH) {
            output[position++] = (byte) (length >> 8);
            output[position++] = (byte) length;
        }
        int mask = ThreadLocalRandom.current().nextInt();
        for (int index = 0; index < Integer.BYTES; index++) {
            output[position++] = (byte) (mask >> (8 * index));
        }
        for (int index = 0; index < length; index++) {
            output[position++] = (byte) (payload[index] ^ (mask >> (8 * (index & 3))));
        }
        return position;
    }

    private void writeOutput(int byteCount) {
        if (!webSocket.isOpen() || !Objects.requireNonNull(channel).isOpen()) {
            return;
        }
        int sentCount = writesDirectly ? poller.sockets.sendBytes(descriptor, poller.output, byteCount) : 0;
        if (sentCount < byteCount) {
            writesDirectly = false;
            channel.writeAndFlush(
                    Unpooled.copiedBuffer(poller.output, sentCount, byteCount - sentCount), channel.voidPromise());
        }
    }
}
