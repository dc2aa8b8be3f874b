package io.fairbuzz.loadtest.baseline;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class SocketIoFramingTest {
    private final EmbeddedChannel channel = new EmbeddedChannel(new SocketIoFraming());

    @Test
    void defersEventsUntilTheNamespaceIsConnected() {
        channel.writeOutbound(new TextWebSocketFrame("{\"type\":\"join\"}"));
        channel.writeInbound(new TextWebSocketFrame("0{\"sid\":\"a\"}"));
        assertThat(getTexts(channel.outboundMessages())).containsExactly("40");

        channel.writeInbound(new TextWebSocketFrame("40{\"sid\":\"b\"}"));
        assertThat(getTexts(channel.outboundMessages())).containsExactly("40", "42[\"message\",{\"type\":\"join\"}]");
    }

    @Test
    void unwrapsEventsAndAnswersHeartbeats() {
        channel.writeInbound(new TextWebSocketFrame("2"), new TextWebSocketFrame("42[\"message\",{\"id\":1}]"));
        assertThat(getTexts(channel.inboundMessages())).containsExactly("{\"id\":1}");
        assertThat(getTexts(channel.outboundMessages())).containsExactly("3");
    }

    @Test
    void disconnectsTheNamespaceOnlyForANormalClose() {
        channel.writeOutbound(new CloseWebSocketFrame(1001, ""));
        assertThat(getTexts(channel.outboundMessages())).isEmpty();
        channel.writeOutbound(new CloseWebSocketFrame(1000, ""));
        assertThat(getTexts(channel.outboundMessages())).containsExactly("41");
    }

    private static List<String> getTexts(Queue<Object> frames) {
        return frames.stream()
                .filter(TextWebSocketFrame.class::isInstance)
                .map(frame -> ((TextWebSocketFrame) frame).text())
                .toList();
    }
}
