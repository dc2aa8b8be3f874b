package io.fairbuzz.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.protocol.player.ServerMessage;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class DeferredProgressTest extends SocketServerFixture {
    private RawWebSocket client;
    private PlayerChannel channel;

    DeferredProgressTest() {
        super(true, false);
    }

    @BeforeEach
    void connectPlayer() throws Exception {
        client = joinPlayer();
        channel = channels.take();
    }

    @Test
    void laterProgressReplacesAQueuedOneAndSharesTheWriteOfAReceipt() throws Exception {
        loop.submit(() -> {
                    channel.deferProgress(new ServerMessage.Progress(1, 5, 9, 0));
                    channel.deferReceipt(1, 300_000, Long.MAX_VALUE);
                    channel.deferProgress(new ServerMessage.Progress(1, 6, 9, 0));
                })
                .get();

        assertThat(client.readMessage()).isEqualTo(new ServerMessage.Receipt(1, 300_000));
        assertThat(client.readMessage()).isEqualTo(new ServerMessage.Progress(1, 6, 9, 0));
        assertThat(countWrites("receipt")).isEqualTo(1);
        assertThat(countWrites("progress")).isZero();
    }

    @Test
    void delayIsSubtractedFromTheRemainingTime() throws Exception {
        loop.submit(() -> {
                    channel.deferProgress(new ServerMessage.Progress(1, 5, 9, 60_000));
                    Thread.sleep(20);
                    return null;
                })
                .get();

        assertThat(((ServerMessage.Progress) client.readMessage()).remainingMillis())
                .isBetween(1, 59_980);
    }

    @Test
    void rulingDiscardsAQueuedProgress() throws Exception {
        byte[] prefix = "{\"type\":\"ruling\",\"question\":1".getBytes(StandardCharsets.UTF_8);
        loop.submit(() -> {
                    channel.deferProgress(new ServerMessage.Progress(1, 5, 9, 0));
                    channel.sendRuling(prefix, PlayerOutcome.NO_ANSWER, 1);
                })
                .get();
        client.readFrame();
        loop.submit(() -> channel.sendMessage(WELCOME)).get();

        assertThat(client.readMessage()).isEqualTo(WELCOME);
        assertThat(countWrites("ruling")).isEqualTo(1);
    }

    @Test
    void standingsShareTheWriteOfADeferredRulingAndMakeItDue() throws Exception {
        byte[] prefix = "{\"type\":\"ruling\",\"question\":1".getBytes(StandardCharsets.UTF_8);
        var standings = new ServerMessage.Standings("show", 1, 0, 0, List.of(), null);
        List<Boolean> dueStates = loop.submit(() -> {
                    channel.deferRuling(prefix, PlayerOutcome.NO_ANSWER, Long.MAX_VALUE);
                    boolean wasDue = channel.inWriteQueue;
                    channel.scheduleDeferredRuling(1);
                    channel.deferFrame(new OutboundFrame.Message(standings), Long.MAX_VALUE);
                    return List.of(wasDue, channel.inWriteQueue);
                })
                .get();
        client.readFrame();

        assertThat(client.readMessage()).isEqualTo(standings);
        assertThat(dueStates).containsExactly(false, true);
        assertThat(countWrites("ruling")).isEqualTo(1);
    }

    private double countWrites(String type) {
        return meters.get("fairbuzz.gateway.socket.writes")
                .tag("type", type)
                .counter()
                .count();
    }
}
