package io.fairbuzz.server.gateway;

import io.fairbuzz.protocol.player.JsonBuffer;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes frames into one direct buffer that all connections of an event loop share, so that it stays in the cache. */
final class FrameEncoder {
    /** Receives the encrypted form of the frames. */
    final ByteBuffer recordBuffer = ByteBuffer.allocateDirect(DirectSocket.RECORD_BUFFER_BYTES);

    private final JsonBuffer payload = new JsonBuffer();
    private ByteBuffer output = ByteBuffer.allocateDirect(4096);

    /** The result is valid until the next call. */
    ByteBuffer encodeFrames(List<OutboundFrame> frames) {
        output.clear();
        for (int index = 0; index < frames.size(); index++) {
            OutboundFrame frame = frames.get(index);
            frame.appendPayload(payload.clear());
            int requiredCapacity = output.position() + FrameHeader.MAX_UNMASKED_BYTES + payload.getLength();
            if (requiredCapacity > output.capacity()) {
                output = ByteBuffer.allocateDirect(2 * requiredCapacity).put(output.flip());
            }
            FrameHeader.appendHeader(frame.getOpcode(), payload.getLength(), output);
            output.put(payload.getArray(), 0, payload.getLength());
        }
        return output.flip();
    }
}
