package io.fairbuzz.loadtest.link;

import static io.fairbuzz.loadtest.workload.Workloads.createWorkload;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.client.player.EventLoopScheduler;
import io.fairbuzz.client.player.Scheduler;
import io.fairbuzz.loadtest.workload.Draws;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ServerMessage;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LinkTest implements Connection, Connection.Listener, LinkObserver {
    private final EmbeddedChannel channel = new EmbeddedChannel();
    private final List<String> events = new ArrayList<>();
    private long nowMillis;
    private long writeDelayMillis;
    private long oneWayMillis = 10;
    private final Scheduler scheduler = new EventLoopScheduler(channel.eventLoop(), () -> nowMillis * 1000);

    @Test
    void connectionCostsThreeRoundTripsAndKeepsFramesInOrderWhenTheDelayFalls() {
        DelayedConnection connection = openConnection();
        oneWayMillis = 50;
        connection.sendMessage(new ClientMessage.Pass(1));
        oneWayMillis = 5;
        connection.sendMessage(new ClientMessage.Pass(2));
        connection.onMessage(new ServerMessage.Unknown("x"));
        connection.close(1000);
        advanceMillis(100);
        assertThat(events)
                .containsExactly(
                        "60 open",
                        "65 Unknown[type=x]",
                        "110 Pass[question=1]",
                        "111 Pass[question=2]",
                        "111 close 1000");
    }

    @Test
    void silentConnectionLosesFramesInFlightAndIsNeverClosed() {
        DelayedConnection connection = openConnection();
        connection.sendMessage(new ClientMessage.Pass(1));
        connection.onMessage(new ServerMessage.Unknown("x"));
        connection.goSilent();
        connection.close(1000);
        advanceMillis(100);
        assertThat(events).containsExactly("60 open");
    }

    @Test
    void unloadIsAnnouncedAndThenEndsTheSession() {
        DelayedConnection connection = openConnection();
        connection.onMessage(new ServerMessage.Welcome("r", "p", List.of()));
        advanceMillis(10);
        events.clear();
        connection.closeForUnload();
        advanceMillis(100);
        assertThat(events).containsExactly("80 Pong[id=0, unloading=true]", "81 close 4005");
    }

    @Test
    void controlPongCostsARoundTripAndFollowsEarlierFrames() {
        DelayedConnection connection = openConnection();
        connection.onControlPing(() -> events.add(nowMillis + " pong"));
        advanceMillis(20);
        oneWayMillis = 50;
        connection.sendMessage(new ClientMessage.Pass(1));
        oneWayMillis = 5;
        connection.onControlPing(() -> events.add(nowMillis + " pong"));
        advanceMillis(100);

        assertThat(events).containsExactly("60 open", "80 pong", "130 Pass[question=1]", "131 pong");
    }

    @Test
    void observerCanDelayAWrite() {
        DelayedConnection connection = openConnection();
        writeDelayMillis = 30;
        connection.sendMessage(new ClientMessage.Pass(1));
        advanceMillis(100);

        assertThat(events).containsExactly("60 open", "100 Pass[question=1]");
    }

    @Test
    void stalledProxyHoldsBothDirections() {
        DelayedConnection connection = openConnection();
        connection.sendMessage(new ClientMessage.Pass(1));
        connection.stallUntil(200_000);
        connection.onMessage(new ServerMessage.Unknown("x"));
        advanceMillis(200);

        assertThat(events).containsExactly("60 open", "200 Pass[question=1]", "210 Unknown[type=x]");
    }

    @Test
    void resetLosesTheUplinkAndReachesTheClientAfterTheLinkDelay() {
        DelayedConnection connection = openConnection();
        connection.sendMessage(new ClientMessage.Pass(1));
        connection.reset();
        advanceMillis(100);

        assertThat(events).containsExactly("60 open", "60 close 1006", "70 closed by the server");
    }

    @Test
    void handoffsCoverTheirShareOfPlayersInRoundOne() {
        Draws draws = new Draws(createWorkload("""
                'links': [{'name': 'mobile', 'share': 1, 'rtt_ms': 80,
                           'handoff': {'mean_interval_ms': 18000, 'duration_ms': 2000, 'rtt_ms': 900}}]"""));
        assertThat(LongStream.range(0, 10_000)
                        .filter(key -> new PlayerLink(draws, key).getRttMicros(0) == 900_000)
                        .count())
                .isBetween(900L, 1100L);
    }

    @Test
    void linkEventSetsTheRttForItsDuration() {
        PlayerLink link = new PlayerLink(new Draws(createWorkload("""
                'link_events': [{'round': 1, 'offset_ms': 100, 'link': 'fiber', 'share': 1, 'duration_ms': 50,
                                 'rtt_ms': 600}]""")), 0);
        assertThat(LongStream.of(99, 100, 149, 150).map(millis -> link.drawOneWayMicros(millis * 1000) / 1000))
                .containsExactly(10L, 300L, 300L, 10L);
    }

    private DelayedConnection openConnection() {
        channel.freezeTime();
        DelayedConnection connection = new DelayedConnector((_, _) -> this, scheduler, _ -> oneWayMillis * 1000, this)
                .openConnection("a", this);
        advanceMillis(20);
        connection.onOpen();
        advanceMillis(40);
        return connection;
    }

    private void advanceMillis(int millis) {
        for (int step = 0; step < millis; step++) {
            nowMillis++;
            channel.advanceTimeBy(1, TimeUnit.MILLISECONDS);
            channel.runScheduledPendingTasks();
        }
    }

    @Override
    public long getWriteDelayMicros(ClientMessage message) {
        return writeDelayMillis * 1000;
    }

    @Override
    public void sendMessage(ClientMessage message) {
        events.add(nowMillis + " " + message);
    }

    @Override
    public void close(int closeCode) {
        events.add(nowMillis + " close " + closeCode);
    }

    @Override
    public void onOpen() {
        events.add(nowMillis + " open");
    }

    @Override
    public void onMessage(ServerMessage message) {
        events.add(nowMillis + " " + message);
    }

    @Override
    public void onClose(int closeCode) {
        events.add(nowMillis + " closed by the server");
    }
}
