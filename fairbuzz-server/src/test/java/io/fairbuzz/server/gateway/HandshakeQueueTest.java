package io.fairbuzz.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The ClientHellos have no cipher suite, so a connection closes when its handshake starts. */
class HandshakeQueueTest {
    private static final int PRE_SHARED_KEY = 41;
    private static final int SESSION_TICKET = 35;
    private static final int PADDING = 21;

    private final EmbeddedChannel serverChannel = new EmbeddedChannel();
    private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
    private final AcceptThrottle throttle = new AcceptThrottle();
    private final List<EmbeddedChannel> closedChannels = new ArrayList<>();
    private int overloadCount;
    private int refusalCount;
    private final HandshakeQueue queue = new HandshakeQueue(
            serverChannel.eventLoop(),
            TestTls::getServerContext,
            () -> overloadCount++,
            () -> refusalCount++,
            throttle,
            meters);

    @BeforeEach
    void freezeTime() {
        serverChannel.freezeTime();
        throttle.setServerChannel(serverChannel);
    }

    @AfterEach
    void releaseAlerts() {
        closedChannels.forEach(EmbeddedChannel::releaseOutbound);
    }

    @Test
    void startsReturningClientsFirstAndOthersInRandomOrder() {
        List<EmbeddedChannel> newChannels = connectNewClients(50);
        EmbeddedChannel returning = connectClient(createClientHello(PRE_SHARED_KEY, 8));
        assertThat(closedChannels).isEmpty();
        serverChannel.runPendingTasks();
        assertThat(closedChannels.getFirst()).isSameAs(returning);
        assertThat(closedChannels.subList(1, closedChannels.size()))
                .containsExactlyInAnyOrderElementsOf(newChannels)
                .isNotEqualTo(newChannels);
        assertThat(getOutcomeCount("started_new")).isEqualTo(50);
        assertThat(overloadCount).isZero();
    }

    @Test
    void startsNoHandshakeForAnAbandonedOrExpiredConnection() {
        List<EmbeddedChannel> channels = connectNewClients(2);
        channels.getFirst().close();
        serverChannel.advanceTimeBy(HandshakeQueue.MAX_WAIT_NANOS + 1, TimeUnit.NANOSECONDS);
        serverChannel.runPendingTasks();
        assertThat(closedChannels).isEqualTo(channels);
        assertThat(Stream.of("abandoned", "refused", "started_new").map(this::getOutcomeCount))
                .containsExactly(1L, 1L, 0L);
        assertThat(overloadCount).isEqualTo(1);
        assertThat(refusalCount).isEqualTo(1);
    }

    @Test
    void returningClientsCannotStarveANewOne() {
        EmbeddedChannel monitor = connectNewClients(1).getFirst();
        for (int index = 0; index < 100; index++) {
            connectClient(createClientHello(PRE_SHARED_KEY, 8));
        }

        serverChannel.runPendingTasks();

        assertThat(closedChannels.indexOf(monitor)).isEqualTo(HandshakeQueue.OLDEST_FIRST_INTERVAL - 1);
    }

    @Test
    void stopsAcceptingWhileFull() {
        connectNewClients(HandshakeQueue.CAPACITY - 1);
        assertThat(serverChannel.config().isAutoRead()).isTrue();
        connectNewClients(1);
        assertThat(serverChannel.config().isAutoRead()).isFalse();
        serverChannel.runPendingTasks();
        assertThat(serverChannel.config().isAutoRead()).isTrue();
    }

    @Test
    void queuesOnlyACompleteRecordAndClosesAConnectionWithExcessInput() {
        ByteBuf hello = createClientHello(PADDING, 8);
        EmbeddedChannel channel = connectClient(hello.readRetainedSlice(20));
        serverChannel.runPendingTasks();
        assertThat(channel.isOpen()).isTrue();
        channel.writeInbound(hello, Unpooled.buffer().writeZero(40_000));
        serverChannel.runPendingTasks();
        assertThat(channel.isOpen()).isFalse();
        assertThat(getOutcomeCount("started_new")).isZero();
    }

    @Test
    void emptyOrTruncatedTicketIsNoTicket() {
        ByteBuf hello = createClientHello(SESSION_TICKET, 8);
        assertThat(ClientHello.hasSessionTicket(hello)).isTrue();
        assertThat(ClientHello.hasSessionTicket(createClientHello(SESSION_TICKET, 0)))
                .isFalse();
        for (int length = 0; length < hello.readableBytes(); length++) {
            assertThat(ClientHello.hasSessionTicket(hello.slice(0, length))).isFalse();
        }
    }

    private long getOutcomeCount(String outcome) {
        return (long) meters.counter("fairbuzz.gateway.tls.handshakes", "outcome", outcome)
                .count();
    }

    private List<EmbeddedChannel> connectNewClients(int count) {
        return Stream.generate(() -> connectClient(createClientHello(PADDING, 8)))
                .limit(count)
                .toList();
    }

    private EmbeddedChannel connectClient(ByteBuf input) {
        EmbeddedChannel channel = new EmbeddedChannel(queue.createGate(), new ChannelInboundHandlerAdapter() {
            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                context.close();
            }
        });
        channel.closeFuture().addListener(_ -> closedChannels.add(channel));
        channel.writeInbound(input);
        return channel;
    }

    private static ByteBuf createClientHello(int extensionType, int extensionLength) {
        int bodyLength = 2 + 32 + 1 + 2 + 1 + 2 + 4 + extensionLength;
        ByteBuf record = Unpooled.buffer().writeByte(22).writeShort(0x0303).writeShort(4 + bodyLength);
        record.writeByte(1).writeMedium(bodyLength).writeShort(0x0303).writeZero(32 + 1 + 2 + 1);
        return record.writeShort(4 + extensionLength)
                .writeShort(extensionType)
                .writeShort(extensionLength)
                .writeZero(extensionLength);
    }
}
