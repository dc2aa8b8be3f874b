package io.fairbuzz.server.cluster.map;

import java.util.Comparator;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tokens that are valid until {@code expiryEpochSeconds} were issued with all of {@code endpoints}, so a drain must leave
 * one of them in service.
 *
 * @param endpoints sorted WebSocket URLs
 */
public record EndpointLease(List<String> endpoints, long expiryEpochSeconds) {
    private static final int MAX_LEASE_COUNT = 256;
    private static final Comparator<EndpointLease> BY_EXPIRY =
            Comparator.comparingLong(EndpointLease::expiryEpochSeconds);

    /** Returns the last lease of each endpoint list unless it has expired, up to {@link #MAX_LEASE_COUNT}, latest first. */
    public static List<EndpointLease> mergeLeases(
            List<EndpointLease> first, List<EndpointLease> second, long nowEpochSeconds) {
        return Stream.concat(first.stream(), second.stream())
                .filter(lease -> lease.expiryEpochSeconds > nowEpochSeconds)
                .collect(Collectors.toMap(EndpointLease::endpoints, lease -> lease, BinaryOperator.maxBy(BY_EXPIRY)))
                .values()
                .stream()
                .sorted(BY_EXPIRY.reversed().thenComparing(lease -> lease.endpoints.toString()))
                .limit(MAX_LEASE_COUNT)
                .toList();
    }

    boolean isCoveredBy(List<EndpointLease> leases) {
        return leases.stream()
                .anyMatch(lease -> lease.expiryEpochSeconds >= expiryEpochSeconds && lease.endpoints.equals(endpoints));
    }
}
