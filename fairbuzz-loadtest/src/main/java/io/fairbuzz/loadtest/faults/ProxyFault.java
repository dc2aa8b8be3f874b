package io.fairbuzz.loadtest.faults;

import org.jspecify.annotations.Nullable;

/**
 * A fault of a proxy between the players and the nodes. Each worker applies it to its own connections.
 *
 * @param index the index of {@code fault} in the schedule, which selects the affected players
 * @param nodeId the node behind the proxy, or null for all nodes
 */
public record ProxyFault(int index, Fault fault, @Nullable String nodeId) {}
