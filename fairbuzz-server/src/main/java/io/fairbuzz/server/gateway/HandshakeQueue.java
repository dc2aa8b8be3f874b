package io.fairbuzz.server.gateway;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.EventExecutor;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Holds one event loop's new connections before their TLS handshakes, and starts those in short time slices. Connected
 * players and started handshakes therefore go first, and a connection that closes or is refused while it waits costs no
 * cryptography. Use it only on that loop. See journal/decisions/mass-reconnects.md.
 */
final class HandshakeQueue {
    /** A client replaces an attempt after 8 s, of which a 900 ms link needs 3.6 s. */
    static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(4);

    /** About 0.25 s of handshakes on a node that has just started. */
    static final int CAPACITY = 128;

    private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** One in this many handshakes goes to the oldest connection, so that returning clients cannot starve hosts and monitors. */
    static final int OLDEST_FIRST_INTERVAL = 8;

    private final SequencedSet<Gate> gatesByArrival = new LinkedHashSet<>();

    /**
     * Returning clients first, and otherwise in random order. A client waits at every endpoint at once, so with FIFO
     * queues all nodes would serve it at the same moment, before it can withdraw its other attempts.
     */
    private final NavigableSet<Gate> gatesByPriority = new TreeSet<>(
            Comparator.<Gate, Boolean>comparing(gate -> !gate.isReturning).thenComparingLong(gate -> gate.randomKey));

    /** Its {@code nextLong} repeats no value within 2^64 calls. */
    private final SplittableRandom random = new SplittableRandom();

    private final EventExecutor loop;
    private final Supplier<SslContext> tlsContext;
    private final Runnable onOverload;
    private final Runnable onRefusal;
    private final AcceptThrottle acceptThrottle;
    private final Counter newCount;
    private final Counter returningCount;
    private final Counter abandonedCount;
    private final Counter refusedCount;
    private long startCount;
    private boolean isSliceScheduled;
    private boolean isFull;

    /**
     * {@code onOverload} runs repeatedly while a connection has waited for {@link OverloadDetector#OVERLOAD_MICROS}, and
     * {@code onRefusal} when one is closed after {@link #MAX_WAIT_NANOS}.
     */
    HandshakeQueue(
            EventExecutor loop,
            Supplier<SslContext> tlsContext,
            Runnable onOverload,
            Runnable onRefusal,
            AcceptThrottle acceptThrottle,
            MeterRegistry meterRegistry) {
        this.loop = loop;
        this.tlsContext = tlsContext;
        this.onOverload = onOverload;
        this.onRefusal = onRefusal;
        this.acceptThrottle = acceptThrottle;
        this.newCount = createCounter("started_new", meterRegistry);
        this.returningCount = createCounter("started_returning", meterRegistry);
        this.abandonedCount = createCounter("abandoned", meterRegistry);
        this.refusedCount = createCounter("refused", meterRegistry);
    }

    /** Returns a handler that queues its connection at the ClientHello, and is later replaced by the TLS handler. */
    ChannelHandler createGate() {
        return new Gate();
    }

    private void scheduleSlice() {
        if (!isSliceScheduled && !gatesByArrival.isEmpty()) {
            isSliceScheduled = true;
            // Unlike execute, schedule lets the loop read its sockets before the next slice.
            loop.schedule(this::runSlice, 0, TimeUnit.NANOSECONDS);
        }
    }

    private void runSlice() {
        isSliceScheduled = false;
        long startNanos = loop.ticker().nanoTime();
        if (getLongestWaitNanos(startNanos) > TimeUnit.MICROSECONDS.toNanos(OverloadDetector.OVERLOAD_MICROS)) {
            onOverload.run();
        }
        while (getLongestWaitNanos(startNanos) > MAX_WAIT_NANOS) {
            gatesByArrival.getFirst().refuseConnection();
            onRefusal.run();
        }
        long durationNanos = 0;
        while (!gatesByPriority.isEmpty() && durationNanos < SLICE_NANOS) {
            (++startCount % OLDEST_FIRST_INTERVAL == 0 ? gatesByArrival : gatesByPriority)
                    .getFirst()
                    .startHandshake();
            durationNanos = loop.ticker().nanoTime() - startNanos;
        }
        scheduleSlice();
    }

    private void updateThrottle() {
        if (isFull ? gatesByArrival.size() <= CAPACITY / 2 : gatesByArrival.size() >= CAPACITY) {
            isFull = !isFull;
            acceptThrottle.addPauses(isFull ? 1 : -1);
        }
    }

    private long getLongestWaitNanos(long nowNanos) {
        return gatesByArrival.isEmpty() ? 0 : nowNanos - gatesByArrival.getFirst().queuedAtNanos;
    }

    private static Counter createCounter(String outcome, MeterRegistry meterRegistry) {
        return Counter.builder("fairbuzz.gateway.tls.handshakes")
                .description("Connections that left the queue before the TLS handshake, by outcome")
                .tag("outcome", outcome)
                .register(meterRegistry);
    }

    /** It keeps reading, in order to see the client's close. */
    private final class Gate extends ByteToMessageDecoder {
        /** Two TLS records. */
        private static final int MAX_BUFFERED_BYTES = 33_000;

        @SuppressWarnings("NullAway.Init")
        private ChannelHandlerContext context;

        private boolean hasClientHello;
        private boolean isReturning;
        private long randomKey;
        private long queuedAtNanos;

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
            if (input.readableBytes() > MAX_BUFFERED_BYTES) {
                input.skipBytes(input.readableBytes());
                context.close();
            } else if (!hasClientHello && !ClientHello.isIncomplete(input)) {
                this.context = context;
                hasClientHello = true;
                isReturning = ClientHello.hasSessionTicket(input);
                randomKey = random.nextLong();
                queuedAtNanos = loop.ticker().nanoTime();
                gatesByArrival.add(this);
                gatesByPriority.add(this);
                scheduleSlice();
                updateThrottle();
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) throws Exception {
            leaveQueue(abandonedCount);
            super.channelInactive(context);
        }

        void startHandshake() {
            if (context.channel().isActive()) {
                leaveQueue(isReturning ? returningCount : newCount);
                SslHandler tlsHandler = tlsContext.get().newHandler(context.alloc());
                tlsHandler.setHandshakeTimeoutMillis(0); // UpgradeHandler's timeout covers it, and tolerates pauses.
                context.pipeline().replace(this, null, tlsHandler);
            } else {
                leaveQueue(abandonedCount);
            }
        }

        void refuseConnection() {
            leaveQueue(refusedCount);
            context.close();
        }

        private void leaveQueue(Counter outcomeCount) {
            if (gatesByArrival.remove(this)) {
                gatesByPriority.remove(this);
                outcomeCount.increment();
                updateThrottle();
            }
        }
    }
}
