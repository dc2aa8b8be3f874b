package io.fairbuzz.server.cluster;

import io.fairbuzz.server.config.HostPort;

/**
 * A node as the control group records it.
 *
 * @param httpUrl base URL for hosts and players, without a trailing slash
 * @param live false once the node has missed heartbeats for some seconds, or has announced its shutdown. It is a
 *     routing hint, and stays unchanged while the control group has no quorum.
 * @param draining true if the operator has asked to move all replicas and players off the node
 */
public record Member(
        String nodeId,
        String httpUrl,
        HostPort peerAddress,
        String machine,
        String zone,
        boolean live,
        boolean draining) {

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

    Member withLive(boolean newLive) {
        return new Member(nodeId, httpUrl, peerAddress, machine, zone, newLive, draining);
    }

    Member withDraining(boolean newDraining) {
        return new Member(nodeId, httpUrl, peerAddress, machine, zone, live, newDraining);
    }
}
