package io.fairbuzz.client.net;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Runs blocking name lookups on their own threads, with at most one in progress for each name. Thread-safe. */
final class NameResolver {
    static final NameResolver SYSTEM = new NameResolver(InetAddress::getAllByName);

    @FunctionalInterface
    interface Lookup {
        InetAddress[] findAddresses(String host) throws UnknownHostException;
    }

    private final Executor executor = Executors.newCachedThreadPool(new DefaultThreadFactory("fairbuzz-dns", true));
    private final Map<String, CompletableFuture<List<InetAddress>>> pendingLookups = new ConcurrentHashMap<>();
    private final Lookup lookup;

    NameResolver(Lookup lookup) {
        this.lookup = lookup;
    }

    /** The result for an IP address literal is complete on return. */
    CompletableFuture<List<InetAddress>> resolveHost(String host) {
        InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            return CompletableFuture.completedFuture(List.of(literal));
        }
        CompletableFuture<List<InetAddress>> result = new CompletableFuture<>();
        CompletableFuture<List<InetAddress>> pendingResult = pendingLookups.putIfAbsent(host, result);
        if (pendingResult != null) {
            return pendingResult;
        }
        executor.execute(() -> {
            try {
                result.complete(List.of(lookup.findAddresses(host)));
            } catch (UnknownHostException | RuntimeException e) {
                result.completeExceptionally(e);
            } finally {
                pendingLookups.remove(host);
            }
        });
        return result;
    }
}
