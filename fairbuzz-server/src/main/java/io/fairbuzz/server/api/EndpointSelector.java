package io.fairbuzz.server.api;

import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.cluster.ClusterView;
import io.fairbuzz.server.cluster.Member;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the WebSocket endpoints of a room's players. Thread-safe; each call is O(replica count). */
public final class EndpointSelector {
    /** A room up to this size stays on its primary's node, where its traffic needs no network hop. */
    static final int COLOCATED_PLAYER_COUNT = 128;
    /** Further players spread in chunks: large enough to batch, small enough to balance the nodes. */
    static final int CHUNK_PLAYER_COUNT = 64;

    private static final int MIN_ENDPOINT_COUNT = 3;

    private final ClusterView cluster;

    public EndpointSelector(ClusterView cluster) {
        this.cluster = cluster;
    }

    /** Returns the endpoints for the {@code welcome} of a player who is connected to {@code connectedNodeId}. */
    public List<String> selectEndpoints(String roomId, String connectedNodeId) {
        return addFallbacks(List.of(connectedNodeId), getReplicas(roomId), roomId.hashCode());
    }

    /** Returns the endpoints of the room's {@code playerOrdinal}-th token, counted from 0. */
    List<String> selectEndpoints(String roomId, long playerOrdinal) {
        List<String> replicas = getReplicas(roomId);
        List<Member> members = cluster.getAvailableMembers();
        if (playerOrdinal < COLOCATED_PLAYER_COUNT || members.size() < 2) {
            return addFallbacks(replicas.stream().limit(1).toList(), replicas, roomId.hashCode());
        }
        long chunkIndex = roomId.hashCode() + (playerOrdinal - COLOCATED_PLAYER_COUNT) / CHUNK_PLAYER_COUNT;
        // Each pass over the members uses another distance, so that a failed gateway's chunks go to all the other
        // nodes.
        int fallbackDistance = 1 + Math.floorMod(Math.floorDiv(chunkIndex, members.size()), members.size() - 1);
        List<String> preferredNodeIds = List.of(
                getCyclic(members, chunkIndex).nodeId(),
                getCyclic(members, chunkIndex + fallbackDistance).nodeId());
        return addFallbacks(preferredNodeIds, replicas, chunkIndex);
    }

    private List<String> getReplicas(String roomId) {
        return cluster.getReplicas(RoomIds.parseShard(roomId));
    }

    /**
     * Appends every replica, other members up to the minimum count, and the cluster's fallback endpoints. Unavailable
     * nodes appear only to reach that count, and then last.
     */
    private List<String> addFallbacks(List<String> preferredNodeIds, List<String> replicas, long rotation) {
        List<String> otherReplicas = new ArrayList<>(replicas);
        otherReplicas.removeAll(preferredNodeIds);
        Collections.rotate(otherReplicas, (int) rotation);
        Candidates candidates = new Candidates();
        preferredNodeIds.forEach(nodeId -> candidates.addMember(cluster.findMember(nodeId)));
        otherReplicas.forEach(nodeId -> candidates.addMember(cluster.findMember(nodeId)));
        candidates.addUpToMinimum(cluster.getAvailableMembers(), rotation);
        candidates.addUpToMinimum(cluster.getMembers(), rotation);
        return candidates.getUrls(cluster.getFallbackEndpoints());
    }

    private static Member getCyclic(List<Member> members, long index) {
        return members.get(Math.floorMod(index, members.size()));
    }

    private static final class Candidates {
        private final Set<String> availableUrls = new LinkedHashSet<>();
        private final Set<String> unavailableUrls = new LinkedHashSet<>();

        void addMember(@Nullable Member member) {
            if (member != null) {
                (member.isAvailable() ? availableUrls : unavailableUrls).add(member.getPlayUrl());
            }
        }

        void addUpToMinimum(List<Member> members, long rotation) {
            int candidateCount = Math.min(members.size(), MIN_ENDPOINT_COUNT);
            for (int index = 0; index < candidateCount && availableUrls.size() < MIN_ENDPOINT_COUNT; index++) {
                addMember(getCyclic(members, rotation + index));
            }
        }

        List<String> getUrls(List<String> fallbackUrls) {
            if (availableUrls.size() < MIN_ENDPOINT_COUNT) {
                availableUrls.addAll(unavailableUrls);
            }
            availableUrls.addAll(fallbackUrls);
            return List.copyOf(availableUrls);
        }
    }
}
