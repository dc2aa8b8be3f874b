package io.fairbuzz.loadtest.generator;

import io.fairbuzz.client.player.EventLoopScheduler;
import io.fairbuzz.client.player.Scheduler;
import io.fairbuzz.client.player.WebSocketConnector;
import io.fairbuzz.loadtest.socket.SocketPoller;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;

/**
 * One event loop and the players that it owns. Within a timer the time is that timer's due time, so a late timer does
 * not postpone its successors, and the lag of a write is the whole lag since the read that caused it.
 */
final class PlayerLoop implements Scheduler {
    /** The number of initial joins in progress at once. */
    private static final int JOIN_WINDOW = 128;

    private static final int MAX_HANDSHAKE_EVENTS_PER_POLL = 64;
    private static final long MIN_OVERLOAD_LAG_MICROS = 250_000;
    private static final long UNKNOWN_START_DELAY_MICROS = 86_400_000_000L;

    private final PollStrategy pollStrategy = new PollStrategy();
    private final EventLoop eventLoop;
    private final EventLoopScheduler timers;
    private final SocketPoller poller;
    private final List<SimulatedPlayer> players = new ArrayList<>();
    private final Queue<SimulatedPlayer> pendingJoins = new ArrayDeque<>();
    private long startAt = RunClock.getTimeMicros() + UNKNOWN_START_DELAY_MICROS;

    PlayerLoop(WorkerOptions options) throws SSLException {
        IoHandlerFactory ioHandlers = EpollIoHandler.newFactory(MAX_HANDSHAKE_EVENTS_PER_POLL, () -> pollStrategy);
        this.eventLoop =
                new MultiThreadIoEventLoopGroup(1, new DefaultThreadFactory("players", true), ioHandlers).next();
        this.timers = new EventLoopScheduler(eventLoop, RunClock::getTimeMicros);
        WebSocketConnector connector = new WebSocketConnector(eventLoop);
        this.poller = new SocketPoller(connector, RunClock::getTimeMicros);
        Path certificatesFile = options.cluster().getTrustedCertificatesFile();
        if (certificatesFile != null) {
            connector.setSslContext(SslContextBuilder.forClient()
                    .trustManager(certificatesFile.toFile())
                    .build());
        }
        // One source address has about 28,000 ports for each node, and connect() slows down beyond half of them.
        if (options.cluster().isOnLoopback()) {
            connector
                    .getBootstrap()
                    .option(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true)
                    .localAddress(new InetSocketAddress("127.0.200." + (1 + options.workerIndex() % 254), 0));
        }
        eventLoop.execute(() -> {
            pollStrategy.setSocketReader(poller::readSockets);
            scheduleWakeUp();
        });
        eventLoop.terminationFuture().addListener(_ -> poller.close());
    }

    @Override
    public long getTimeMicros() {
        return timers.getRunningDueMicros(RunClock.getTimeMicros());
    }

    /** Returns the delay that this loop's backlog adds to a round trip, or 0 if the loop is not overloaded. */
    long getLocalLagMicros() {
        long peakMicros = poller.getPeakLagMicros();
        // The lag delays both the write of a frame and the read of its reply.
        return peakMicros < MIN_OVERLOAD_LAG_MICROS ? 0 : 2 * peakMicros;
    }

    @Override
    public void scheduleAt(long dueMicros, Runnable task) {
        timers.scheduleAt(dueMicros, task);
    }

    PollStrategy getPollStrategy() {
        return pollStrategy;
    }

    SocketPoller getPoller() {
        return poller;
    }

    /** Returns the start of round 1, which is far in the future until {@link #scheduleRounds} is called. */
    long getStartAt() {
        return startAt;
    }

    void joinNextPlayer() {
        SimulatedPlayer player = pendingJoins.poll();
        if (player != null) {
            player.joinRoom();
        }
    }

    /** The loop polls its sockets whenever it wakes. */
    private void scheduleWakeUp() {
        long dueMicros =
                (RunClock.getTimeMicros() / SocketPoller.POLL_INTERVAL_MICROS + 1) * SocketPoller.POLL_INTERVAL_MICROS;
        timers.scheduleAt(dueMicros, this::scheduleWakeUp);
    }

    // The methods below may be called from any thread.

    /** Without affinity, Linux often runs two loops that wake together on one CPU while another CPU is idle. */
    void pinThread(int cpu) throws IOException {
        Path thread = eventLoop
                .submit(() -> Files.readSymbolicLink(Path.of("/proc/thread-self")))
                .syncUninterruptibly()
                .getNow();
        Process process = new ProcessBuilder(
                        "taskset", "-p", "-c", String.valueOf(cpu), String.valueOf(thread.getFileName()))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException("taskset failed to pin an event loop to cpu=" + cpu);
        }
    }

    void addPlayer(SimulatedPlayer player) {
        eventLoop.execute(() -> players.add(player));
    }

    void joinInitialPlayers() {
        eventLoop.execute(() -> {
            players.stream().filter(player -> player.getRecord().initial).forEach(pendingJoins::add);
            for (int index = 0; index < JOIN_WINDOW; index++) {
                joinNextPlayer();
            }
        });
    }

    void scheduleRounds(long firstRoundAt) {
        eventLoop.execute(() -> startAt = firstRoundAt);
        visitPlayers(SimulatedPlayer::scheduleEvents);
    }

    CompletableFuture<Void> visitPlayers(Consumer<SimulatedPlayer> action) {
        return CompletableFuture.runAsync(() -> players.forEach(action), eventLoop);
    }

    /** Closes every socket and ends the thread. Idempotent. */
    Future<?> stopPlayers() {
        if (!eventLoop.isShuttingDown()) {
            visitPlayers(SimulatedPlayer::closeSockets).join();
        }
        return eventLoop.parent().shutdownGracefully(0, 10, TimeUnit.SECONDS);
    }

    boolean matchAllPlayers(Predicate<SimulatedPlayer> condition) {
        return CompletableFuture.supplyAsync(() -> players.stream().allMatch(condition), eventLoop)
                .join();
    }
}
