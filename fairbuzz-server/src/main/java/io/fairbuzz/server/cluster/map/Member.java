package io.fairbuzz.server.cluster.map;

import io.fairbuzz.server.config.HostPort;

/**
 * A node as the control group records it.
 *
 * @param httpUrl base URL for hosts and players, without a trailing slash
 * @param live false once the node has missed heartbeats for some seconds, or has announced its shutdown. It is a
 *     routing hint, and stays unchanged while the control group has no quorum.
 * @param draining true if the operator has asked to move all replicas and players off the node
 * @param slowLevel 0 for a node of normal speed; each level takes a quarter off its {@link #getWeight}
 */
public record Member(
        String nodeId,
        String httpUrl,
        HostPort peerAddress,
        String machine,
        String zone,
        boolean live,
        boolean draining,
        int slowLevel) {
    /** A node above this level also gives up its shards' leadership, and so takes no new rooms. */
    public static final int MAX_LEADER_SLOW_LEVEL = 3;

    private static final double WEIGHT_PER_SLOW_LEVEL = 0.75;

    public Member(
            String nodeId,
            String httpUrl,
            HostPort peerAddress,
            String machine,
            String zone,
            boolean live,
            boolean draining) {
        this(nodeId, httpUrl, peerAddress, machine, zone, live, draining, 0);
    }

    /** Returns whether the node may be given players and replicas. */
    public boolean isAvailable() {
        return live && !draining;
    }

    /** Returns the WebSocket endpoint for players. */
    public String getPlayUrl() {
        return toPlayUrl(httpUrl);
    }

    static String toPlayUrl(String httpUrl) {
        return "ws" + httpUrl.substring("http".length()) + "/v1/play";
    }

    public Member withLive(boolean newLive) {
        return new Member(nodeId, httpUrl, peerAddress, machine, zone, newLive, draining, slowLevel);
    }

    public Member withDraining(boolean newDraining) {
        return new Member(nodeId, httpUrl, peerAddress, machine, zone, live, newDraining, slowLevel);
    }

    public Member withSlowLevel(int newSlowLevel) {
        return new Member(nodeId, httpUrl, peerAddress, machine, zone, live, draining, newSlowLevel);
    }

    /** Returns the node's share of the players, relative to that of a node of normal speed. */
    public double getWeight() {
        return Math.pow(WEIGHT_PER_SLOW_LEVEL, slowLevel);
    }

    public boolean isTooSlowToLead() {
        return slowLevel > MAX_LEADER_SLOW_LEVEL;
    }
}
