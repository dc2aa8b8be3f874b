package io.fairbuzz.cli.launcher;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds unused loopback ports below the ephemeral range, so that no outgoing connection takes a stopped node's port. */
final class PortRanges {
    private static final int FIRST_PORT = 2048;
    private static final int END_PORT = 10_000;
    private static final int MAX_ATTEMPT_COUNT = 100;

    private PortRanges() {}

    static int findFreeRange(int portCount) throws IOException {
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            int basePort = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT - portCount);
            if (IntStream.range(basePort, basePort + portCount).allMatch(PortRanges::isPortFree)) {
                return basePort;
            }
        }
        throw new IOException("found no " + portCount + " consecutive free ports below " + END_PORT);
    }

    static boolean isPortFree(int port) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(new InetSocketAddress(InetAddress.ofLiteral(NodeSlot.HOST), port));
            return true;
        } catch (IOException exception) {
            return false;
        }
    }
}
