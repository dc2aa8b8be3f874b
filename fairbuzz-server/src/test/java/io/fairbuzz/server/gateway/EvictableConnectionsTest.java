package io.fairbuzz.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EvictableConnectionsTest {
    private final EvictableConnections connections = new EvictableConnections();

    @Test
    void slowHandshakeOutlastsAFloodOfNewerOnes() {
        Channel slowHandshake = acceptChannel(0);
        List<Channel> newerChannels = new ArrayList<>();
        for (int index = 0; index < 39; index++) {
            newerChannels.add(acceptChannel(index));
        }

        for (int index = 0; index < 1000; index++) {
            Channel evicted = connections.pollHandshake();
            assertThat(evicted).isNotNull().isNotSameAs(slowHandshake);
            assertThat(newerChannels.size() - newerChannels.indexOf(evicted))
                    .as("accepts since the evicted connection's")
                    .isGreaterThanOrEqualTo(20);
            newerChannels.add(acceptChannel(1000L * index));
        }
    }

    @Test
    void onlyClosingAndIdleConnectionsExpire() {
        Channel idle = acceptChannel(0);
        Channel handshake = acceptChannel(1);
        Channel closing = acceptChannel(2);
        connections.addClosing(closing);
        long nowMicros = EvictableConnections.MAX_HANDSHAKE_MICROS + 1;

        assertThat(connections.pollExpired(nowMicros)).isSameAs(idle);
        assertThat(connections.pollExpired(nowMicros)).isSameAs(closing);
        assertThat(connections.pollExpired(nowMicros)).isNull();
        assertThat(connections.pollHandshake()).isSameAs(handshake);
        assertThat(connections.pollHandshake()).isNull();
    }

    private Channel acceptChannel(long nowMicros) {
        Channel channel = new EmbeddedChannel(DefaultChannelId.newInstance());
        connections.addAccepted(channel, nowMicros);
        return channel;
    }
}
