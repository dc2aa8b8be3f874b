package io.fairbuzz.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a destination and opens a TCP connection to it, without blocking.
 *
 * @param addressIndexes for each host name with several addresses, the one to dial. A failed attempt selects the next
 */
record Connector(
        SslContext sslContext,
        AddressResolver resolver,
        @Nullable InetAddress sourceAddress,
        Map<InetSocketAddress, Integer> addressIndexes) {

    Connector(SslContext sslContext, AddressResolver resolver, @Nullable InetAddress sourceAddress) {
        this(sslContext, resolver, sourceAddress, new ConcurrentHashMap<>());
    }

    void connect(Channel channel, Destination destination, ChannelPromise promise) {
        InetSocketAddress address = switch (destination) {
            case Destination.Node node -> resolver.findAddress(node.nodeId());
            case Destination.Address seed -> seed.address();
        };
        InetSocketAddress source = sourceAddress == null ? null : new InetSocketAddress(sourceAddress, 0);
        if (address == null) {
            promise.tryFailure(new UnknownHostException("its address is unknown"));
        } else if (!address.isUnresolved()) {
            channel.connect(address, source, promise);
        } else {
            Thread.ofPlatform().daemon().name("transport-resolver").start(() -> {
                try {
                    InetAddress host = selectHost(address, InetAddress.getAllByName(address.getHostString()), promise);
                    channel.connect(new InetSocketAddress(host, address.getPort()), source, promise);
                } catch (UnknownHostException e) {
                    promise.tryFailure(e);
                }
            });
        }
    }

    InetAddress selectHost(InetSocketAddress address, InetAddress[] hosts, ChannelPromise attempt) {
        int index = addressIndexes.getOrDefault(address, 0) % hosts.length;
        if (hosts.length > 1) {
            attempt.addListener(result -> {
                if (!result.isSuccess()) {
                    addressIndexes.put(address, index + 1);
                }
            });
        }
        return hosts[index];
    }
}
