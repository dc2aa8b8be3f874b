package io.fairbuzz.server.gateway;

import io.fairbuzz.protocol.player.JsonBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayList;
import java.util.List;

/** The outbound half of a player's connection: queues frames, and writes them together when the scheduler says so. */
final class FrameWriter {
    private static final int FINAL_FRAGMENT_BIT = 0x80;
    private static final int LENGTH_16_BIT = 126;
    private static final int LENGTH_64_BIT = 127;
    private static final int INITIAL_BUFFER_BYTES = 1024;

    // Owned by WriteScheduler.
    boolean inUrgentQueue;
    boolean inDeferredQueue;
    long deferredSinceMicros;

    private final PlayerChannel owner;
    private final Channel channel;
    private final WriteScheduler scheduler;

    /** Bounded by the scheduler's maximum deferral and the connection's input rate limit. */
    private final List<OutboundFrame> queuedFrames = new ArrayList<>(2);

    FrameWriter(PlayerChannel owner, Channel channel, WriteScheduler scheduler) {
        this.owner = owner;
        this.channel = channel;
        this.scheduler = scheduler;
    }

    void enqueueFrame(OutboundFrame frame) {
        queuedFrames.add(frame);
        scheduler.scheduleWrite(this, frame.isUrgent());
    }

    /** Hands the queued frames and {@code frame} to the socket before it returns. */
    void writeFrame(OutboundFrame frame) {
        queuedFrames.add(frame);
        writeQueuedFrames();
    }

    void writeQueuedFrames() {
        if (queuedFrames.isEmpty()) {
            return;
        }
        JsonBuffer encodeBuffer = scheduler.getEncodeBuffer();
        ByteBuf output = channel.alloc().ioBuffer(INITIAL_BUFFER_BYTES);

        for (OutboundFrame frame : queuedFrames) {
            frame.appendPayload(encodeBuffer.clear());
            appendHeader(frame.getOpcode(), encodeBuffer.getLength(), output);
            output.writeBytes(encodeBuffer.getArray(), 0, encodeBuffer.getLength());
        }
        boolean endsWithClose = queuedFrames.getLast() instanceof OutboundFrame.Close;
        queuedFrames.clear();
        if (endsWithClose) {
            ClosingHandler.writeAndClose(channel, output);
        } else {
            channel.writeAndFlush(output, channel.voidPromise());
        }
        owner.onFramesWritten(endsWithClose);
    }

    /** RFC 6455, section 5.2. Netty's encoder would need a buffer and a promise for each frame. */
    private static void appendHeader(int opcode, int payloadBytes, ByteBuf output) {
        output.writeByte(FINAL_FRAGMENT_BIT | opcode);
        if (payloadBytes < LENGTH_16_BIT) {
            output.writeByte(payloadBytes);
        } else if (payloadBytes <= 0xFFFF) {
            output.writeByte(LENGTH_16_BIT).writeShort(payloadBytes);
        } else {
            output.writeByte(LENGTH_64_BIT).writeLong(payloadBytes);
        }
    }
}
