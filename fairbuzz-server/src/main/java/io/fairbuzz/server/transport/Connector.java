package io.fairbuzz.server.transport;

import io.fairbuzz.server.transport.TransportException.Reason;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslContext;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Resolves a destination and opens a TCP connection to it, without blocking.
 *
 * @param addressIndexes for each host name with several addresses, the one to dial. A failed attempt selects the next
 * @param addressCounts how many addresses each host name had when it was last resolved
 */
record Connector(
        SslContext sslContext,
        AddressResolver resolver,
        @Nullable InetAddress sourceAddress,
        Map<InetSocketAddress, Integer> addressIndexes,
        Map<InetSocketAddress, Integer> addressCounts) {

    Connector(SslContext sslContext, AddressResolver resolver, @Nullable InetAddress sourceAddress) {
        this(sslContext, resolver, sourceAddress, new ConcurrentHashMap<>(), new ConcurrentHashMap<>());
    }

    /** Returns the address that it dials. */
    @Nullable
    InetSocketAddress connect(Channel channel, Destination destination, ChannelPromise promise) {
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
        return address;
    }

    /** Repeats {@code request} while it is not delivered, once for each further address of the name. */
    CompletableFuture<byte[]> tryEachHost(InetSocketAddress address, Supplier<CompletableFuture<byte[]>> request) {
        CompletableFuture<byte[]> response = new CompletableFuture<>();
        startAttempt(address, request, 1, response);
        return response;
    }

    private void startAttempt(
            InetSocketAddress address,
            Supplier<CompletableFuture<byte[]>> request,
            int attemptCount,
            CompletableFuture<byte[]> response) {
        request.get().whenComplete((payload, failure) -> {
            if (failure == null) {
                response.complete(payload);
            } else if (failure instanceof TransportException cause
                    && (cause.getReason() == Reason.CONNECTION_REFUSED || cause.getReason() == Reason.NOT_DELIVERED)
                    && attemptCount < addressCounts.getOrDefault(address, 1)) {
                startAttempt(address, request, attemptCount + 1, response);
            } else {
                response.completeExceptionally(failure);
            }
        });
    }

    InetAddress selectHost(InetSocketAddress address, InetAddress[] hosts, ChannelPromise attempt) {
        int index = addressIndexes.getOrDefault(address, 0) % hosts.length;
        addressCounts.put(address, hosts.length);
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
