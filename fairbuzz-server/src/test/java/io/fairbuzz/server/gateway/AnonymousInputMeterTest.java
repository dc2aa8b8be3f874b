package io.fairbuzz.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.auth.KeyFile;
import io.fairbuzz.server.memory.ConnectionBudget;
import io.fairbuzz.server.memory.MemoryLimits;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnonymousInputMeterTest {
    private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
    private final ConnectionBudget budget = new ConnectionBudget("input", 100_000, meters);
    private final ConnectionAdmission admission = new ConnectionAdmission(100, MemoryLimits.DEFAULT, meters);

    @Test
    void closesTheOldestAnonymousConnectionWithALargeHead() {
        EmbeddedChannel host = receiveBytes(60_000);
        host.pipeline().fireUserEventTriggered(KeyFile.generate().listApiKeys().getFirst());
        List<EmbeddedChannel> channels =
                List.of(host, receiveBytes(1_000), receiveBytes(60_000), receiveBytes(9_000), receiveBytes(60_000));
        channels.forEach(EmbeddedChannel::runPendingTasks);
        assertThat(channels).map(EmbeddedChannel::isOpen).containsExactly(true, true, false, true, true);
    }

    private EmbeddedChannel receiveBytes(int byteCount) {
        EmbeddedChannel channel = new EmbeddedChannel(new AnonymousInputMeter(budget, admission));
        channel.writeInbound(Unpooled.wrappedBuffer(new byte[byteCount]));
        return channel;
    }
}
