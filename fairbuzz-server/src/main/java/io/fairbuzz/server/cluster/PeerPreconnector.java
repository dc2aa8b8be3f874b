package io.fairbuzz.server.cluster;

import io.fairbuzz.server.cluster.map.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Keeps a connection to each other node open, so that a forwarded host request needs no TLS handshake during a burst. */
public final class PeerPreconnector implements AutoCloseable {
    /** Bounds the rate of handshakes. */
    static final int MAX_MESSAGES_PER_TICK = 16;

    /**
     * A larger full mesh would saturate a host with handshakes, so its nodes connect on demand. See
     * journal/decisions/large-clusters.md.
     */
    private static final int MAX_CONNECTIONS_PER_HOST = 256;

    private static final long TICK_SECONDS = 2;

    /** Below the transport's idle timeout. */
    static final long REFRESH_TICKS = 60 / TICK_SECONDS;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("peer-preconnector").daemon().factory());
    private final String localNodeId;
    private final Supplier<List<Member>> members;
    private final Consumer<String> messageSender;

    /** By node ID, the tick of the next message. */
    private final Map<String, Long> dueTicks = new HashMap<>();

    private long tick;

    /** {@code messageSender} sends a message without effect to a node ID. */
    public PeerPreconnector(String localNodeId, Supplier<List<Member>> members, Consumer<String> messageSender) {
        this.localNodeId = localNodeId;
        this.members = members;
        this.messageSender = messageSender;
    }

    public void start() {
        executor.scheduleWithFixedDelay(this::handleTick, TICK_SECONDS, TICK_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    public void close() {
        executor.shutdownNow();
    }

    void handleTick() {
        List<Member> currentMembers = members.get();
        if (countLocalNodes(currentMembers) * currentMembers.size() > MAX_CONNECTIONS_PER_HOST) {
            return;
        }
        tick++;
        dueTicks.values().removeIf(dueTick -> dueTick <= tick);
        int messageCount = 0;
        for (Member member : currentMembers) {
            if (!member.live() || member.nodeId().equals(localNodeId)) {
                dueTicks.remove(member.nodeId());
            } else if (messageCount < MAX_MESSAGES_PER_TICK && !dueTicks.containsKey(member.nodeId())) {
                dueTicks.put(member.nodeId(), tick + REFRESH_TICKS);
                messageSender.accept(member.nodeId());
                messageCount++;
            }
        }
    }

    /** Counts the members on this node's host, and this node even before it is a member. */
    private long countLocalNodes(List<Member> currentMembers) {
        return currentMembers.stream()
                .filter(member -> member.nodeId().equals(localNodeId))
                .findAny()
                .map(local -> currentMembers.stream()
                        .filter(member -> member.peerAddress()
                                .host()
                                .equals(local.peerAddress().host()))
                        .count())
                .orElse(1L);
    }
}
