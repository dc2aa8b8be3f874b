package io.fairbuzz.loadtest.socket;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.client.player.Connector;
import io.fairbuzz.client.player.WebSocketConnector;
import io.fairbuzz.loadtest.baseline.SocketIoFraming;
import io.fairbuzz.protocol.player.JsonBuffer;
import io.netty.channel.Channel;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the established WebSockets of one event loop in batches. No frame wakes the loop, which would cost both ends more
 * than the frame. The kernel's timestamps give the arrival times, so a late read changes no measure. Confined to the loop.
 */
public final class SocketPoller implements Connector, AutoCloseable {
    /** Far below a link's round trip, which a frame has to wait anyway before its reply is written. */
    public static final long POLL_INTERVAL_MICROS = 4_000;

    /** Bounds the time for which reads delay a due timer. */
    private static final int MAX_READS_PER_CALL = 64;

    private static final long PEAK_RETENTION_MICROS = 3_000_000;

    // Shared by the sockets.
    final NativeSockets sockets = new NativeSockets();
    final byte[] input = new byte[NativeSockets.BUFFER_BYTES];
    final byte[] output = new byte[NativeSockets.BUFFER_BYTES];
    final JsonBuffer payload = new JsonBuffer();
    final FrameDecoder decoder = new FrameDecoder();

    private final WebSocketConnector connector;
    private final LongSupplier clockMicros;
    private @Nullable PolledSocket[] socketsByDescriptor = new PolledSocket[1024];
    private int eventCount;
    private int nextEventIndex;
    private long polledAt;

    /** The start of the poll before the last. The input of every unread socket arrived after it. */
    private long drainedAt;

    /** Wall time less {@link #clockMicros}, measured at each poll. */
    private long wallOffsetMicros;

    private long readLagMicros;
    private long peakLagMicros;
    private long peakAt;

    /** {@code connector} must use an epoll event loop. */
    public SocketPoller(WebSocketConnector connector, LongSupplier clockMicros) {
        this.connector = connector;
        this.clockMicros = clockMicros;
        this.polledAt = clockMicros.getAsLong();
        connector.setDecoder((bytes, length) -> decoder.decodeMessage(bytes, 0, length));
        connector.setPipelineCustomizer(SocketIoFraming::installIfRequired);
    }

    @Override
    public PolledSocket openConnection(String endpoint, Connection.Listener listener) {
        return new PolledSocket(this, connector, endpoint, listener);
    }

    /** Call it at least once in each {@link #POLL_INTERVAL_MICROS}. Returns whether ready sockets remain unread. */
    public boolean readSockets() {
        if (nextEventIndex == eventCount) {
            long nowMicros = clockMicros.getAsLong();
            if (nowMicros / POLL_INTERVAL_MICROS == polledAt / POLL_INTERVAL_MICROS) {
                return false;
            }
            pollSockets(nowMicros);
        }
        int endIndex = Math.min(eventCount, nextEventIndex + MAX_READS_PER_CALL);
        while (nextEventIndex < endIndex) {
            PolledSocket socket = socketsByDescriptor[sockets.getReadyDescriptor(nextEventIndex++)];
            if (socket != null) {
                socket.readInput();
            }
        }
        return nextEventIndex < eventCount;
    }

    /** Returns an upper bound on the wait of the input that is being read. */
    public long getReadLagMicros() {
        return readLagMicros;
    }

    /** Returns the highest read lag of the last few seconds. */
    public long getPeakLagMicros() {
        return peakLagMicros;
    }

    @Override
    public void close() throws IOException {
        sockets.close();
    }

    void addSocket(PolledSocket socket, Channel channel, int descriptor) {
        if (descriptor >= socketsByDescriptor.length) {
            socketsByDescriptor = Arrays.copyOf(socketsByDescriptor, 2 * descriptor);
        }
        socketsByDescriptor[descriptor] = socket;
        sockets.addSocket(channel, descriptor);
    }

    long getDrainedAt() {
        return drainedAt;
    }

    /** Returns when the last segment of the last read arrived. The bounds limit the effect of a step of the wall clock. */
    long computeArrivalMicros() {
        long nowMicros = clockMicros.getAsLong();
        recordReadLag(nowMicros);
        long timestampMicros = sockets.getTimestampMicros();
        return timestampMicros == Long.MAX_VALUE
                ? nowMicros
                : Math.clamp(timestampMicros - wallOffsetMicros, drainedAt, nowMicros);
    }

    private void pollSockets(long nowMicros) {
        // The wall clock is read first, so a pause between the readings makes arrivals later, never earlier.
        Instant wallTime = Instant.now();
        wallOffsetMicros = ChronoUnit.MICROS.between(Instant.EPOCH, wallTime) - clockMicros.getAsLong();
        drainedAt = polledAt;
        polledAt = nowMicros;
        eventCount = sockets.pollSockets();
        nextEventIndex = 0;
        recordReadLag(nowMicros);
    }

    private void recordReadLag(long nowMicros) {
        readLagMicros = nowMicros - drainedAt;
        if (readLagMicros >= peakLagMicros || nowMicros - peakAt > PEAK_RETENTION_MICROS) {
            peakLagMicros = readLagMicros;
            peakAt = nowMicros;
        }
    }
}
