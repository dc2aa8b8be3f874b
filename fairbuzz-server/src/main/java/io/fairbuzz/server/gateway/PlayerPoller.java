package io.fairbuzz.server.gateway;

import io.netty.channel.IoEvent;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.Native;
import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Polls the sockets of one event loop's joined players, and decides whose input wakes the loop. A wake-up costs more than
 * a frame, and kernel timestamps keep the arrival times, so among many players only an awaited response causes one. All
 * other input is read at the next wake-up. See journal/decisions/player-sockets.md.
 */
final class PlayerPoller implements EpollIoHandle {
    /** With fewer sockets, all input wakes the loop. */
    static final int MIN_BATCHING_SOCKET_COUNT = 256;

    /** With more awaited responses, the loop polls at an interval instead, which grows with their count. */
    static final int MAX_WAKING_SOCKET_COUNT = 64;

    static final long BURST_POLL_INTERVAL_MICROS = 3_000;
    private static final long MAX_BURST_POLL_INTERVAL_MICROS = 12_000;
    private static final long POLL_MICROS_PER_AWAITED_RESPONSE = 6;
    static final long IDLE_POLL_INTERVAL_MICROS = 50_000;

    /** Hardly any answer arrives this soon after its prompt. */
    static final long MIN_RESPONSE_MICROS = 150_000;

    private static final int EVENT_BYTES = Native.sizeofEpollEvent();
    private static final int EVENT_DATA_OFFSET = Native.offsetofEpollData();

    /** Edge-triggered, because the kernel would otherwise examine each socket again in the next poll. */
    private final FileDescriptor readEpoll = Native.newEpollCreate();

    /** Registered with Netty's poll. Holds {@link #wakingSockets}, and {@link #readEpoll} unless reads are batched. */
    private final FileDescriptor wakeUpEpoll = Native.newEpollCreate();

    // Indexed by file descriptor. Each is a subset of the one before it.
    private @Nullable PlayerChannel[] players = new PlayerChannel[1024];
    private final BitSet awaitedSockets = new BitSet();
    private final BitSet wakingSockets = new BitSet();

    /** Has room for an event of every element of {@link #players}, so a poll omits no ready socket. */
    private ByteBuffer events = allocateEvents();

    private int socketCount;
    private int awaitedCount;
    private long awaitingSinceMicros;
    private int wakingCount;
    private boolean batchingReads = true;

    /** Passes the readiness of {@code player}'s open socket to {@link PlayerChannel#readSocket}. */
    void addPlayer(PlayerChannel player) {
        int descriptor = player.getDescriptor();
        if (descriptor >= players.length) {
            players = Arrays.copyOf(players, 2 * descriptor);
            events = allocateEvents();
        }
        PlayerChannel closedPlayer = players[descriptor];
        if (closedPlayer != null) {
            removePlayer(closedPlayer);
        }
        setMembership(readEpoll, descriptor, true);
        players[descriptor] = player;
        socketCount++;
    }

    /** Does nothing unless {@code player} has been added. */
    void removePlayer(PlayerChannel player) {
        if (hasPlayer(player)) {
            setResponseAwaited(player, false);
            players[player.getDescriptor()] = null;
            socketCount--;
            setMembership(readEpoll, player, false);
        }
    }

    /** Sets whether a room waits for {@code player}'s input. Does nothing unless {@code player} has been added. */
    void setResponseAwaited(PlayerChannel player, boolean awaited) {
        int descriptor = player.getDescriptor();
        if (hasPlayer(player) && awaitedSockets.get(descriptor) != awaited) {
            if (awaitedCount == 0) {
                awaitingSinceMicros = GatewayEventLoop.getNowMicros();
            }
            awaitedSockets.set(descriptor, awaited);
            awaitedCount += awaited ? 1 : -1;
            if (wakingSockets.get(descriptor)) {
                wakingSockets.clear(descriptor);
                wakingCount--;
                setMembership(wakeUpEpoll, player, false);
            }
        }
    }

    /** Returns whether every awaited response is too young to have arrived, so that input only acknowledges prompts. */
    boolean isRoundStarting(long nowMicros) {
        return awaitedCount > MAX_WAKING_SOCKET_COUNT && nowMicros - awaitingSinceMicros < MIN_RESPONSE_MICROS;
    }

    /** Selects the sockets that wake the loop, and returns for how many microseconds it may then block. */
    long prepareToBlock() {
        if (batchingReads != (socketCount >= MIN_BATCHING_SOCKET_COUNT)) {
            batchingReads = !batchingReads;
            setMembership(wakeUpEpoll, readEpoll.intValue(), !batchingReads);
        }
        if (!batchingReads) {
            return Long.MAX_VALUE;
        }
        if (awaitedCount > MAX_WAKING_SOCKET_COUNT) {
            return Math.clamp(
                    awaitedCount * POLL_MICROS_PER_AWAITED_RESPONSE,
                    BURST_POLL_INTERVAL_MICROS,
                    MAX_BURST_POLL_INTERVAL_MICROS);
        }
        for (int descriptor = -1; wakingCount < awaitedCount; ) {
            descriptor = awaitedSockets.nextSetBit(descriptor + 1);
            if (!wakingSockets.get(descriptor)) {
                wakingSockets.set(descriptor);
                wakingCount++;
                setMembership(wakeUpEpoll, Objects.requireNonNull(players[descriptor]), true);
            }
        }
        return IDLE_POLL_INTERVAL_MICROS;
    }

    /** Empties every socket that holds input, and returns their count. */
    int readSockets() {
        ByteBuffer readyEvents = events; // A read can complete a join, which can replace the field.
        int eventCount = SystemCalls.pollEvents(readEpoll.intValue(), readyEvents, players.length);
        for (int index = 0; index < eventCount; index++) {
            PlayerChannel player = players[readyEvents.getInt(index * EVENT_BYTES + EVENT_DATA_OFFSET)];
            if (player != null) {
                player.readSocket();
            }
        }
        return eventCount;
    }

    @Override
    public FileDescriptor fd() {
        return wakeUpEpoll;
    }

    /** Every wake-up is followed by {@link #readSockets}. */
    @Override
    public void handle(IoRegistration registration, IoEvent event) {}

    /** Netty calls this before it has closed all channels, so {@link #closeDescriptors} does the work. */
    @Override
    public void close() {}

    void closeDescriptors() {
        try {
            wakeUpEpoll.close();
            readEpoll.close();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    private boolean hasPlayer(PlayerChannel player) {
        return player.getDescriptor() < players.length && players[player.getDescriptor()] == player;
    }

    private ByteBuffer allocateEvents() {
        return ByteBuffer.allocateDirect(players.length * EVENT_BYTES).order(ByteOrder.nativeOrder());
    }

    /** The kernel removes a closed socket, whose descriptor may already belong to another file. */
    private void setMembership(FileDescriptor epoll, PlayerChannel player, boolean member) {
        if (player.isSocketOpen()) {
            setMembership(epoll, player.getDescriptor(), member);
        }
    }

    private void setMembership(FileDescriptor epoll, int descriptor, boolean member) {
        try {
            if (member) {
                Native.epollCtlAdd(
                        epoll.intValue(), descriptor, Native.EPOLLIN | (epoll == readEpoll ? Native.EPOLLET : 0));
            } else {
                Native.epollCtlDel(epoll.intValue(), descriptor);
            }
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
