package io.fairbuzz.cli.launcher;

/** The node ID and the four loopback ports of the local node with the zero-based {@code index}. */
public record NodeSlot(int index, int basePort) {
    public static final int PORTS_PER_NODE = 4;
    public static final String HOST = "127.0.0.1";

    public String getNodeId() {
        return "n" + (index + 1);
    }

    public int getClientPort() {
        return basePort + PORTS_PER_NODE * index;
    }

    public int getPeerPort() {
        return getClientPort() + 1;
    }
}
