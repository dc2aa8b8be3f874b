package io.fairbuzz.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class AcceptQueueMonitorTest extends SocketServerFixture {
    AcceptQueueMonitorTest() {
        super(true, false);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shortBatchesAreABacklogOnlyIfTheThrottleEndsThem(boolean throttled) throws Exception {
        Channel channel = useEpoll ? new EpollServerSocketChannel() : new NioServerSocketChannel();
        AcceptThrottle throttle = new AcceptThrottle();
        channel.pipeline().addLast(new AcceptQueueMonitor(loop.getAdmission(), throttle, 1));
        throttle.setServerChannel(channel);
        throttle.addPauses(throttled ? 1 : 0);
        loop.register(channel).sync();

        loop.submit(() -> channel.pipeline().fireChannelReadComplete()).sync();
        Thread.sleep(OverloadDetector.OVERLOAD_MICROS / 1000 + 10);
        long beforeBatchMicros = GatewayEventLoop.getNowMicros();
        loop.submit(() -> channel.pipeline().fireChannelReadComplete()).sync();

        assertThat(loop.submit(() -> loop.isRefusingJoins(beforeBatchMicros)).get())
                .isEqualTo(throttled);
    }
}
