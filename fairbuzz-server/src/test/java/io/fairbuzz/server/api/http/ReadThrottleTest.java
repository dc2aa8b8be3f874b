package io.fairbuzz.server.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.memory.MemoryLimits;
import io.fairbuzz.server.memory.RatePacer;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReadThrottleTest {
    private final RatePacer pacer = new RatePacer(10_000);

    @Test
    void pausesALargeBodyUntilItsTurnAndNeverASmallOne() {
        EmbeddedChannel large = receiveBody(MemoryLimits.LARGE_ITEM_BYTES + 1);
        assertThat(large.config().isAutoRead()).isFalse();
        assertThat(receiveBody(MemoryLimits.LARGE_ITEM_BYTES).config().isAutoRead())
                .isTrue();
        large.advanceTimeBy(30, TimeUnit.SECONDS);
        large.runPendingTasks();
        assertThat(large.config().isAutoRead()).isTrue();
    }

    private EmbeddedChannel receiveBody(int byteCount) {
        EmbeddedChannel channel = new EmbeddedChannel(new ReadThrottle(pacer));
        channel.writeInbound(new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, HttpMethod.PUT, "/", Unpooled.wrappedBuffer(new byte[byteCount])));
        return channel;
    }
}
