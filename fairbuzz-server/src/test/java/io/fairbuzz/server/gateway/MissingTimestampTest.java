package io.fairbuzz.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.player.ClientMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class MissingTimestampTest extends SocketServerFixture {
    MissingTimestampTest() {
        super(true, false);
    }

    @Test
    void countsOnlyReadsWithoutKernelTimestamp() throws Exception {
        RawWebSocket client = joinPlayer();
        PlayerChannel player = channels.take();
        // The kernel enables timestamps asynchronously, so the first reads may lack them.
        while (countMissingTimestampsOfOneRead(client) > 0) {
            Thread.sleep(10);
        }

        loop.submit(() -> player.channel.config().setOption(ReceiveTimestamps.OPTION, 0))
                .get();

        assertThat(countMissingTimestampsOfOneRead(client)).isEqualTo(1);
    }

    private double countMissingTimestampsOfOneRead(RawWebSocket client) throws Exception {
        var counter = meters.get("fairbuzz.gateway.missing.timestamps").counter();
        double previousCount = counter.count();
        client.sendMessage(new ClientMessage.Pass(1));
        arrivals.take();
        return counter.count() - previousCount;
    }
}
