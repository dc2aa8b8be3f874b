package io.fairbuzz.server.replication;

import java.util.List;
import java.util.Map;

/**
 * What a node knows about replicas besides its running ones.
 *
 * @param hasStoredReplicas whether its data directory holds any replica
 * @param replicasByGroup the node IDs of each formed group in the cached map of {@code mapVersion}
 */
public record NodeInventory(boolean hasStoredReplicas, long mapVersion, Map<String, List<String>> replicasByGroup) {}
