package io.fairbuzz.server.gateway;

import io.fairbuzz.protocol.player.JsonBuffer;
import java.util.ArrayDeque;

/**
 * Orders the socket writes of one event loop. A write is the most expensive step of a round, so connections with an
 * urgent frame go first, and each write carries all queued frames of its connection. A connection is in each queue at
 * most once.
 */
final class WriteScheduler {
    private static final long SLICE_MICROS = 500;

    /** After this delay a deferrable frame goes first. The core may use 400 of the 500 ms in which an answer is owed a frame. */
    private static final long MAX_DEFERRAL_MICROS = 80_000;

    private final ArrayDeque<FrameWriter> urgentWriters = new ArrayDeque<>();
    private final ArrayDeque<FrameWriter> deferredWriters = new ArrayDeque<>();
    private final JsonBuffer encodeBuffer = new JsonBuffer();

    /** Returns the scratch buffer that this loop's writers share. */
    JsonBuffer getEncodeBuffer() {
        return encodeBuffer;
    }

    void scheduleWrite(FrameWriter writer, boolean urgent) {
        if (writer.inUrgentQueue) {
            return;
        }
        if (urgent) {
            writer.inUrgentQueue = true;
            urgentWriters.addLast(writer);
        } else if (!writer.inDeferredQueue) {
            writer.inDeferredQueue = true;
            writer.deferredSinceMicros = GatewayEventLoop.getNowMicros();
            deferredWriters.addLast(writer);
        }
    }

    /** Writes until both queues are empty or the time slice ends. Returns whether anything was queued. */
    boolean writeSlice() {
        if (!hasQueuedWriters()) {
            return false;
        }
        long startMicros = GatewayEventLoop.getNowMicros();
        long nowMicros = startMicros;
        do {
            removeNextWriter(nowMicros).writeQueuedFrames();
            nowMicros = GatewayEventLoop.getNowMicros();
        } while (hasQueuedWriters() && nowMicros - startMicros < SLICE_MICROS);
        return true;
    }

    private boolean hasQueuedWriters() {
        return !urgentWriters.isEmpty() || !deferredWriters.isEmpty();
    }

    private FrameWriter removeNextWriter(long nowMicros) {
        FrameWriter oldest = deferredWriters.peekFirst();
        if (oldest != null
                && (urgentWriters.isEmpty() || nowMicros - oldest.deferredSinceMicros > MAX_DEFERRAL_MICROS)) {
            oldest.inDeferredQueue = false;
            return deferredWriters.removeFirst();
        }
        FrameWriter writer = urgentWriters.removeFirst();
        writer.inUrgentQueue = false;
        return writer;
    }
}
