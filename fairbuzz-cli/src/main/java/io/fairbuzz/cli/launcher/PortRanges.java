package io.fairbuzz.cli.launcher;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds unused loopback ports. A port is not reserved until a node binds it, so concurrent test processes need disjoint
 * values of the environment variable {@code FAIRBUZZ_PORT_RANGE}.
 */
public final class PortRanges {
    /** Below the ephemeral range, so that no outgoing connection takes a stopped node's port. */
    private static final String DEFAULT_RANGE = "2048-9999";

    private static final Pattern RANGE_PATTERN = Pattern.compile("(\\d{1,5})-(\\d{1,5})");
    private static final int MAX_ATTEMPT_COUNT = 100;

    private PortRanges() {}

    public static int findFreeRange(int portCount) throws IOException {
        String range = System.getenv().getOrDefault("FAIRBUZZ_PORT_RANGE", DEFAULT_RANGE);
        Matcher bounds = RANGE_PATTERN.matcher(range);
        if (!bounds.matches()) {
            throw new IllegalArgumentException("FAIRBUZZ_PORT_RANGE=" + range + " is not of the form FIRST-LAST");
        }
        int minBasePort = Integer.parseInt(bounds.group(1));
        int maxBasePort = Integer.parseInt(bounds.group(2)) - portCount + 1;
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && minBasePort <= maxBasePort; attempt++) {
            int basePort = ThreadLocalRandom.current().nextInt(minBasePort, maxBasePort + 1);
            if (IntStream.range(basePort, basePort + portCount).allMatch(PortRanges::isPortFree)) {
                return basePort;
            }
        }
        throw new IOException("found no " + portCount + " consecutive free ports in " + range);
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
