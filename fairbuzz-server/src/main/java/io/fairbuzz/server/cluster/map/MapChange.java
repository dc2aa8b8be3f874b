package io.fairbuzz.server.cluster.map;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.fairbuzz.server.config.HostPort;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The difference between two versions of the {@link ClusterMap}. Its JSON form is an entry of the control log and the
 * unit of distribution. With {@code baseVersion} 0 it is a whole map, as stored in snapshots and in each node's cache.
 *
 * @param members added or replaced members
 * @param assignments added or replaced assignments
 * @param protocolVersion see {@link ClusterView#getProtocolVersion}; 0 in a change that release 0.1.0 wrote
 * @param drainTombstones replaces {@link ClusterMap#drainTombstones}; null if they are unchanged, and before release 0.4.0
 * @param drainWriteIds the same for {@link ClusterMap#drainWriteIds}
 * @param endpointLeases replaces {@link ClusterMap#endpointLeases} in the same way
 * @param founderAddresses replaces {@link ClusterMap#founderAddresses} in the same way; null before release 0.5.0
 * @param shardsPerNode see {@link ClusterMap#shardsPerNode}; 0 before release 0.6.0
 * @param revokedKeys is added to {@link ClusterMap#revokedKeys}; null for none
 */
public record MapChange(
        int format,
        String clusterId,
        long baseVersion,
        long version,
        List<Member> members,
        List<String> removedNodeIds,
        List<Assignment> assignments,
        List<Integer> removedShardIds,
        int nextShardId,
        int protocolVersion,
        @Nullable Map<String, Long> drainTombstones,
        @Nullable List<String> drainWriteIds,
        @Nullable List<EndpointLease> endpointLeases,
        @Nullable Map<String, HostPort> founderAddresses,
        int shardsPerNode,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, String> revokedKeys) {
    static final int FORMAT = 1;

    public MapChange {
        if (format != FORMAT) {
            throw new IllegalArgumentException("cluster map format " + format + " is not the supported " + FORMAT);
        }
    }
}
