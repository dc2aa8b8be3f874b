package io.fairbuzz.server.cluster.map;

import io.fairbuzz.protocol.player.PlayerProtocol;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Gives each member a WebSocket URL of its own. Members with one {@code client.url} are behind a load balancer, so their
 * URLs name the node in a query parameter, on which the balancer may route. Thread-safe.
 */
public final class MemberEndpoints {
    private record SharedUrls(List<Member> members, Set<String> httpUrls) {}

    private final ClusterView cluster;
    private volatile SharedUrls sharedUrls = new SharedUrls(List.of(), Set.of());

    public MemberEndpoints(ClusterView cluster) {
        this.cluster = cluster;
    }

    /** A node ID needs no percent-encoding. */
    public String getEndpoint(Member member) {
        return getSharedUrls().contains(member.httpUrl())
                ? member.getPlayUrl() + "?" + PlayerProtocol.NODE_PARAMETER + "=" + member.nodeId()
                : member.getPlayUrl();
    }

    @SuppressWarnings("ReferenceEquality") // Each version of the map has one list, and equals would be O(member count).
    private Set<String> getSharedUrls() {
        List<Member> members = cluster.getMembers();
        SharedUrls current = sharedUrls;
        if (current.members() != members) {
            Set<String> seenUrls = new HashSet<>();
            Set<String> repeatedUrls = new HashSet<>();
            for (Member member : members) {
                if (!seenUrls.add(member.httpUrl())) {
                    repeatedUrls.add(member.httpUrl());
                }
            }
            current = new SharedUrls(members, repeatedUrls);
            sharedUrls = current;
        }
        return current.httpUrls();
    }
}
