package io.fairbuzz.loadtest.faults;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/** Reads a stream ahead, and returns each chunk a fixed time after its arrival. For one consumer. */
final class DelayLine implements AutoCloseable {
    private static final int BUFFER_BYTES = 16 * 1024;

    /** A full queue stops the reads, as a full TCP window does. */
    private static final int MAX_CHUNK_COUNT = 1024;

    private record Chunk(ByteBuffer bytes, long dueNanos) {}

    private final BlockingQueue<Chunk> chunks = new LinkedBlockingQueue<>(MAX_CHUNK_COUNT);
    private final Thread reader;

    DelayLine(InputStream stream, Duration delay) {
        reader = Thread.startVirtualThread(() -> readChunks(stream, delay.toNanos()));
    }

    /** Returns an empty array once the stream has ended or failed. */
    byte[] takeChunk() throws InterruptedException {
        Chunk chunk = chunks.take();
        Thread.sleep(Duration.ofNanos(chunk.dueNanos() - System.nanoTime()));
        return chunk.bytes().array();
    }

    private void readChunks(InputStream stream, long delayNanos) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try {
            int length;
            do {
                length = readBytes(stream, buffer);
                chunks.put(new Chunk(ByteBuffer.wrap(Arrays.copyOf(buffer, length)), System.nanoTime() + delayNanos));
            } while (length > 0);
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private static int readBytes(InputStream stream, byte[] buffer) {
        try {
            return Math.max(0, stream.read(buffer));
        } catch (IOException reset) {
            return 0;
        }
    }

    @Override
    public void close() {
        reader.interrupt();
    }
}
