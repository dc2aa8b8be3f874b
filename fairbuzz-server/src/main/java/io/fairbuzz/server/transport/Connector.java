package io.fairbuzz.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import org.jspecify.annotations.Nullable;

/** Resolves a destination and opens a TCP connection to it, without blocking. */
record Connector(
        SslContext sslContext,
        AddressResolver resolver,
        @Nullable InetAddress sourceAddress) {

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
                    InetAddress host = InetAddress.getAllByName(address.getHostString())[0];
                    channel.connect(new InetSocketAddress(host, address.getPort()), source, promise);
                } catch (UnknownHostException e) {
                    promise.tryFailure(e);
                }
            });
        }
    }
}
