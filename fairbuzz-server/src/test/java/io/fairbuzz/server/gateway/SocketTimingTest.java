package io.fairbuzz.server.gateway;

import static io.fairbuzz.server.gateway.PlayerPoller.BURST_POLL_INTERVAL_MICROS;
import static io.fairbuzz.server.gateway.PlayerPoller.IDLE_POLL_INTERVAL_MICROS;
import static io.fairbuzz.server.gateway.RawWebSocket.FINAL_TEXT;
import static io.fairbuzz.server.gateway.RawWebSocket.encodeFrame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.fairbuzz.protocol.player.ClientMessage;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

@ParameterizedClass(name = "epoll={0}, tls={1}")
@CsvSource({"true,false", "true,true", "false,false", "false,true"})
@Timeout(60)
class SocketTimingTest extends SocketServerFixture {
    SocketTimingTest(boolean useEpoll, boolean useTls) {
        super(useEpoll, useTls);
    }

    @Test
    void deadlineDuringPauseExpiresOnlyAfterBacklogIsRead() throws Exception {
        int playerCount = useTls ? 20 : 300;
        int backlogFrameCount = 10;
        for (int index = 0; index < playerCount; index++) {
            joinPlayer();
        }
        CompletableFuture<Long> pauseStartMicros = new CompletableFuture<>();
        CompletableFuture<Long> pauseEndMicros = new CompletableFuture<>();
        CompletableFuture<Integer> arrivalCountAtExpiry = new CompletableFuture<>();
        loop.execute(() -> {
            loop.scheduleTimeout(Duration.ofNanos(1), () -> arrivalCountAtExpiry.complete(arrivals.size()));
            pauseStartMicros.complete(GatewayEventLoop.getNowMicros());
            pauseEndMicros.join();
        });
        pauseStartMicros.join();
        // Indexed by the question of a pass. The padded ones have question 1.
        long[] sentMicros = new long[playerCount + 2];
        long[] sendEndMicros = new long[playerCount + 2];
        for (int index = 0; index < playerCount; index++) {
            sentMicros[index + 2] = GatewayEventLoop.getNowMicros();
            clients.get(index).sendMessage(new ClientMessage.Pass(index + 2));
            sendEndMicros[index + 2] = GatewayEventLoop.getNowMicros();
        }
        sentMicros[1] = GatewayEventLoop.getNowMicros();
        for (int index = 0; index < backlogFrameCount; index++) {
            clients.getFirst().sendBytes(encodeFrame(FINAL_TEXT, createPaddedPass(4000)));
        }
        sendEndMicros[1] = GatewayEventLoop.getNowMicros();
        pauseEndMicros.complete(GatewayEventLoop.getNowMicros());

        assertThat(arrivalCountAtExpiry.get()).isEqualTo(playerCount + backlogFrameCount);
        assertThat(arrivals)
                .allMatch(arrival -> arrival.earliestMicros()
                                <= (useEpoll
                                        ? sendEndMicros[((ClientMessage.Pass) arrival.message()).question()]
                                        : pauseStartMicros.join())
                        && arrival.latestMicros()
                                >= (useEpoll
                                        ? sentMicros[((ClientMessage.Pass) arrival.message()).question()]
                                        : pauseEndMicros.join()));
    }

    @Test
    void arrivalIsTheKernelsTimeOfTheLastSegment() throws Exception {
        RawWebSocket client = joinPlayer();
        Thread.sleep(100); // The kernel enables timestamps asynchronously.
        byte[] frame = RawWebSocket.encodeMessage(new ClientMessage.Pass(1));
        record Pause(long sendStartMicros, long sendEndMicros, long endMicros) {}
        Pause pause = loop.submit(() -> {
                    client.sendBytes(Arrays.copyOf(frame, 8));
                    Thread.sleep(20);
                    long sendStartMicros = GatewayEventLoop.getNowMicros();
                    client.sendBytes(Arrays.copyOfRange(frame, 8, frame.length));
                    long sendEndMicros = GatewayEventLoop.getNowMicros();
                    Thread.sleep(50);
                    return new Pause(sendStartMicros, sendEndMicros, GatewayEventLoop.getNowMicros());
                })
                .get();

        var arrival = arrivals.take();
        long latestMicros = arrival.latestMicros();
        if (useEpoll) {
            assertThat(arrival.earliestMicros()).isBetween(pause.sendStartMicros() - 2_000, pause.sendEndMicros());
            assertThat(latestMicros).isBetween(pause.sendStartMicros(), pause.sendEndMicros() + 2_000);
        } else {
            assertThat(latestMicros).isBetween(pause.endMicros(), GatewayEventLoop.getNowMicros());
        }
    }

    @Test
    void earlierFrameOfOneReadKeepsItsLowerBound() throws Exception {
        RawWebSocket client = joinPlayer();
        long firstSentMicros = loop.submit(() -> {
                    client.sendMessage(new ClientMessage.Pass(1));
                    long sentMicros = GatewayEventLoop.getNowMicros();
                    Thread.sleep(20);
                    client.sendMessage(new ClientMessage.Pass(2));
                    return sentMicros;
                })
                .get();

        assertThat(arrivals.take().earliestMicros()).isLessThanOrEqualTo(firstSentMicros);
    }

    @Test
    void amongManyPlayersOnlyAwaitedResponsesAreReadAtOnce() throws Exception {
        assumeTrue(useEpoll && !useTls);
        tickIntervalMicros = 1_000_000;
        RawWebSocket client = joinPlayer();
        PlayerChannel channel = channels.take();
        assertThat(measureMedianReadDelay(client)).isLessThan(BURST_POLL_INTERVAL_MICROS / 2);

        while (clients.size() < PlayerPoller.MIN_BATCHING_SOCKET_COUNT) {
            joinPlayer();
        }
        assertThat(measureMedianReadDelay(client))
                .isBetween(IDLE_POLL_INTERVAL_MICROS / 2, 4 * IDLE_POLL_INTERVAL_MICROS);

        loop.submit(() -> channel.setResponseAwaited(true)).get();
        assertThat(measureMedianReadDelay(client)).isLessThan(BURST_POLL_INTERVAL_MICROS / 2);

        loop.submit(() -> channels.forEach(other -> other.setResponseAwaited(true)))
                .get();
        assertThat(measureMedianReadDelay(clients.getLast()))
                .isBetween(BURST_POLL_INTERVAL_MICROS / 2, IDLE_POLL_INTERVAL_MICROS / 2);

        loop.submit(() ->
                        channels.stream().limit(channels.size() - 1).forEach(other -> other.setResponseAwaited(false)))
                .get();
        assertThat(measureMedianReadDelay(clients.getLast())).isLessThan(BURST_POLL_INTERVAL_MICROS / 2);
    }

    @Test
    void waitingWorkPostponesReadsOnlyAtTheStartOfARound() throws Exception {
        assumeTrue(useEpoll && !useTls);
        while (clients.size() <= PlayerPoller.MAX_WAKING_SOCKET_COUNT) {
            joinPlayer();
        }
        long startMicros = GatewayEventLoop.getNowMicros();
        loop.submit(() -> {
                    tickIntervalMicros = 0;
                    channels.forEach(channel -> channel.setResponseAwaited(true));
                })
                .get();
        clients.getFirst().sendMessage(new ClientMessage.Pass(1));
        long sentMicros = GatewayEventLoop.getNowMicros();

        assertThat(arrivals.take().earliestMicros()).isLessThan(sentMicros);
        assertThat(GatewayEventLoop.getNowMicros() - startMicros).isGreaterThan(PlayerPoller.MIN_RESPONSE_MICROS);
        assertThat(measureMedianReadDelay(clients.getFirst())).isLessThan(IDLE_POLL_INTERVAL_MICROS);
    }

    /** Sends each frame just after the previous one was read, so a batched read takes a whole interval. */
    private long measureMedianReadDelay(RawWebSocket client) throws Exception {
        long[] delaysMicros = new long[21];
        for (int index = 0; index < delaysMicros.length; index++) {
            long sentMicros = GatewayEventLoop.getNowMicros();
            client.sendMessage(new ClientMessage.Pass(1));
            arrivals.take();
            delaysMicros[index] = GatewayEventLoop.getNowMicros() - sentMicros;
        }
        Arrays.sort(delaysMicros);
        return delaysMicros[delaysMicros.length / 2];
    }
}
