package io.fairbuzz.server.config;

/** A node to contact at start-up, written {@code NODE_ID@HOST:PORT} with its advertised peer address. */
public record Seed(String nodeId, HostPort peerAddress) {
    public static Seed parse(String text) {
        int separatorIndex = text.indexOf('@');
        if (separatorIndex < 0) {
            throw new IllegalArgumentException("expected NODE_ID@HOST:PORT, got \"" + text + "\"");
        }
        return new Seed(
                NodeConfig.parseNodeId(text.substring(0, separatorIndex)),
                HostPort.parse(text.substring(separatorIndex + 1)));
    }

    @Override
    public String toString() {
        return nodeId + "@" + peerAddress;
    }
}
