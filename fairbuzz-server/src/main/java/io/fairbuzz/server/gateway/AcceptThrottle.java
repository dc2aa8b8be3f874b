package io.fairbuzz.server.gateway;

import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/**
 * Stops accepting connections while a {@link HandshakeQueue} is full, or {@link AcceptQueueMonitor} paces them. Beyond its backlog the kernel then drops each SYN,
 * which is the cheapest refusal, and the client's TCP repeats it. Thread-safe.
 */
final class AcceptThrottle {
    /** About 1 s of handshakes. Most connections of a longer backlog are abandoned before they are accepted. */
    static final int BACKLOG_SIZE = 1024;

    private @Nullable Channel serverChannel;
    private int pauseCount;

    synchronized void setServerChannel(Channel channel) {
        serverChannel = channel;
        addPauses(0);
    }

    synchronized void addPauses(int count) {
        pauseCount += count;
        if (serverChannel != null) {
            serverChannel.config().setAutoRead(pauseCount == 0);
        }
    }
}
