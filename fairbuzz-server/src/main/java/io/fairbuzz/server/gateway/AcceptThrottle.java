package io.fairbuzz.server.gateway;

import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;

/**
 * Stops accepting connections while a {@link HandshakeQueue} is full. Beyond its backlog the kernel then drops each SYN,
 * which is the cheapest refusal, and the client's TCP repeats it. Thread-safe.
 */
final class AcceptThrottle {
    /** About 1 s of handshakes. Most connections of a longer backlog are abandoned before they are accepted. */
    static final int BACKLOG_SIZE = 1024;

    private @Nullable Channel serverChannel;
    private int fullQueueCount;

    synchronized void setServerChannel(Channel channel) {
        serverChannel = channel;
        addFullQueues(0);
    }

    synchronized void addFullQueues(int count) {
        fullQueueCount += count;
        if (serverChannel != null) {
            serverChannel.config().setAutoRead(fullQueueCount == 0);
        }
    }
}
