package io.fairbuzz.server.api.rooms;

import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.server.cluster.map.ClusterView;
import io.fairbuzz.server.cluster.map.Member;
import io.fairbuzz.server.cluster.map.MemberEndpoints;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Chooses the WebSocket endpoints of a room's players. Thread-safe; each call is O(replica count). */
public final class EndpointSelector {
    /** A room up to this size stays on its primary's node, where its traffic needs no network hop. */
    public static final int COLOCATED_PLAYER_COUNT = 512;
    /** Further players spread in chunks: large enough to batch, small enough to balance the nodes. */
    static final int CHUNK_PLAYER_COUNT = 256;

    /** Further players load the primary's node so much from other nodes that it gets fewer of their connections. */
    private static final int EVENLY_SPREAD_PLAYER_COUNT = 4096;

    private static final int MIN_ENDPOINT_COUNT = 3;

    /** A failed gateway's players spread over this many nodes. Each also costs streams, for players who merely reconnect. */
    private static final int FALLBACK_NODE_COUNT = 32;

    /** One room uses this many of those nodes. Each costs the primary a copy of the room's prompt and ruling. */
    private static final int ROOM_FALLBACK_NODE_COUNT = 8;

    private static final int STANDBY_ENDPOINT_COUNT = 2;

    /** With two zones of equal size, this many random members include one in the other zone 255 times in 256. */
    private static final int STANDBY_SAMPLE_SIZE = 8;

    private final ClusterView cluster;
    private final MemberEndpoints memberEndpoints;

    public EndpointSelector(ClusterView cluster) {
        this.cluster = cluster;
        this.memberEndpoints = new MemberEndpoints(cluster);
    }

    public @Nullable String findEndpoint(String nodeId) {
        Member member = cluster.findMember(nodeId);
        return member == null ? null : memberEndpoints.getEndpoint(member);
    }

    /** Returns the endpoints for the {@code welcome} of a player who is connected to {@code connectedNodeId}. */
    public List<String> selectEndpoints(String roomId, String connectedNodeId) {
        return addFallbacks(
                cluster.findMember(connectedNodeId),
                getReplicas(roomId),
                roomId.hashCode(),
                ThreadLocalRandom.current().nextInt());
    }

    /**
     * Returns endpoints that are the same on every node. A client dials all that it has been given, so lists that differ
     * between refusals would spread one shard's outage over the whole cluster.
     */
    public List<String> selectReplicaEndpoints(String roomId) {
        return addFallbacks(null, getReplicas(roomId), roomId.hashCode(), 0);
    }

    /**
     * Returns where a player who is connected to {@code connectedNodeId} should keep a standby: in another zone, or else on
     * another machine, or else on another node. The list names the connected node only if no other is available.
     *
     * <p>A replica of the room's shard may be its next primary, so the players of one replica prefer the others. All other
     * players spread over the members, because the replicas could not hold the standbys of a large room.
     *
     * @param isSuspected whether a node, given its ID, may have failed although the map lists it as live. Such nodes are last
     */
    public List<String> selectStandbyEndpoints(String roomId, String connectedNodeId, Predicate<String> isSuspected) {
        Member connected = cluster.findMember(connectedNodeId);
        List<Member> members = cluster.getAvailableMembers();
        if (connected == null || members.isEmpty()) {
            return List.of();
        }
        ThreadLocalRandom random = ThreadLocalRandom.current();
        List<String> replicaIds = new ArrayList<>(getReplicas(roomId));
        Collections.shuffle(replicaIds, random);
        Stream<Member> replicas = replicaIds.stream().map(cluster::findMember).filter(Objects::nonNull);
        List<Member> sample = new ArrayList<>(
                members.size() <= STANDBY_SAMPLE_SIZE
                        ? members
                        : random.ints(STANDBY_SAMPLE_SIZE, 0, members.size())
                                .mapToObj(members::get)
                                .toList());
        Collections.shuffle(sample, random);
        List<String> urls = (replicaIds.contains(connectedNodeId)
                        ? Stream.concat(replicas, sample.stream())
                        : Stream.concat(sample.stream(), replicas))
                .filter(member -> member.isAvailable() && !member.nodeId().equals(connectedNodeId))
                .sorted(Comparator.comparing((Member member) -> isSuspected.test(member.nodeId()))
                        .thenComparing(member -> member.zone().equals(connected.zone()))
                        .thenComparing(member -> member.machine().equals(connected.machine())))
                .map(memberEndpoints::getEndpoint)
                .distinct()
                .limit(STANDBY_ENDPOINT_COUNT)
                .toList();
        return urls.isEmpty() ? List.of(memberEndpoints.getEndpoint(connected)) : urls;
    }

    /** Like {@link #selectEndpoints(String, long)}, and keeps one of them from being drained during {@code lifetime}. */
    public List<String> selectTokenEndpoints(String roomId, long playerOrdinal, Duration lifetime) {
        List<String> endpoints = selectEndpoints(roomId, playerOrdinal);
        cluster.leaseEndpoints(endpoints, lifetime);
        return endpoints;
    }

    /** Returns the endpoints of the room's {@code playerOrdinal}-th token, counted from 0. */
    public List<String> selectEndpoints(String roomId, long playerOrdinal) {
        List<String> replicas = getReplicas(roomId);
        List<Member> members = cluster.getAvailableMembers();
        // A huge game's partitions are spread over the nodes already.
        if (playerOrdinal < COLOCATED_PLAYER_COUNT || members.size() < 2 || RoomIds.isPartition(roomId)) {
            Member leader = replicas.isEmpty() ? null : cluster.findMember(replicas.getFirst());
            return addFallbacks(leader, replicas, roomId.hashCode(), playerOrdinal);
        }
        long chunkIndex = roomId.hashCode() + (playerOrdinal - COLOCATED_PLAYER_COUNT) / CHUNK_PLAYER_COUNT;
        Member gateway = getCyclic(members, chunkIndex);
        if (playerOrdinal >= EVENLY_SPREAD_PLAYER_COUNT && replicas.indexOf(gateway.nodeId()) == 0) {
            gateway = getCyclic(members, chunkIndex + computePrimaryOffset(chunkIndex, members.size()));
        }
        return addFallbacks(gateway, replicas, chunkIndex, playerOrdinal);
    }

    /** Passes an equal part of the primary's chunks to each other member, so that all have equal loads. 0 keeps the chunk. */
    private static int computePrimaryOffset(long chunkIndex, int memberCount) {
        int period = Math.max(ClusterView.REMOTE_PLAYERS_PER_CONNECTION, memberCount - 1);
        int offset = 1 + Math.floorMod(Math.floorDiv(chunkIndex, memberCount), period);
        return offset < memberCount ? offset : 0;
    }

    private List<String> getReplicas(String roomId) {
        return cluster.getReplicas(RoomIds.parseShard(roomId));
    }

    /**
     * Appends a member on another machine, every replica, other members up to the minimum count, and the cluster's
     * fallback endpoints. Unavailable nodes appear only to reach that count, and then last.
     */
    private List<String> addFallbacks(
            @Nullable Member gateway, List<String> replicas, long rotation, long playerIndex) {
        Candidates candidates = new Candidates();
        candidates.addMember(gateway);
        if (gateway != null && gateway.isAvailable()) {
            candidates.addMember(selectFirstFallback(
                    gateway, replicas, rotation + gateway.nodeId().hashCode(), playerIndex));
        }
        for (int index = 0; index < replicas.size(); index++) {
            candidates.addMember(cluster.findMember(getCyclic(replicas, rotation + index)));
        }
        candidates.addUpToMinimum(cluster.getAvailableMembers(), rotation);
        candidates.addUpToMinimum(cluster.getMembers(), rotation);
        return candidates.getUrls(cluster.getFallbackEndpoints(rotation));
    }

    private @Nullable Member selectFirstFallback(Member gateway, List<String> replicas, long seed, long playerIndex) {
        List<Member> members = cluster.getAvailableMembers();
        int roomOffset = new SplittableRandom(seed).nextInt(FALLBACK_NODE_COUNT);
        int playerOffset = Math.floorMod(playerIndex, ROOM_FALLBACK_NODE_COUNT);
        int firstIndex = new SplittableRandom(gateway.nodeId().hashCode()).nextInt(1 << 30)
                + (roomOffset + playerOffset) % FALLBACK_NODE_COUNT;
        // The replicas need their CPU time for the election, unless too few other nodes would share the handshakes.
        List<String> excluded = members.size() > ROOM_FALLBACK_NODE_COUNT + replicas.size() ? replicas : List.of();
        for (long offset = 0; offset < members.size(); offset++) {
            Member member = getCyclic(members, firstIndex + offset);
            if (!member.machine().equals(gateway.machine()) && !excluded.contains(member.nodeId())) {
                return member;
            }
        }
        return null;
    }

    private static <T> T getCyclic(List<T> values, long index) {
        return values.get(Math.floorMod(index, values.size()));
    }

    private final class Candidates {
        private final Set<String> availableUrls = new LinkedHashSet<>();
        private final Set<String> unavailableUrls = new LinkedHashSet<>();

        void addMember(@Nullable Member member) {
            if (member != null) {
                (member.isAvailable() ? availableUrls : unavailableUrls).add(memberEndpoints.getEndpoint(member));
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
