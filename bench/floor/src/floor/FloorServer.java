package floor;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;

/** The durable baseline: commits every opening, answer and ruling on 2 of 3 disks before it replies. */
public final class FloorServer {
    private static final long ALLOWANCE_US = 3_000_000;
    private static final String USAGE = """
            usage: floor-server IPV4_ADDRESS PORT[,PORT...] PING_INTERVAL_MS DATA_DIRECTORY HOST:PORT,HOST:PORT
              Each PORT has one event loop. The last argument names the first port of each of the two followers.
              A server receives replication on its first port plus 1.""";

    public static void main(String[] arguments) throws Exception {
        Thread.setDefaultUncaughtExceptionHandler((thread, exception) -> {
            exception.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        try {
            startServer(arguments);
        } catch (IllegalArgumentException | IndexOutOfBoundsException exception) {
            System.err.println(exception.getMessage() + "\n" + USAGE);
            System.exit(2);
        }
    }

    private static void startServer(String[] arguments) throws Exception {
        requireArgument(arguments.length == 5, "expected 5 arguments, but got " + arguments.length);
        String address = arguments[0];
        int[] ports = Arrays.stream(arguments[1].split(","))
                .mapToInt(Integer::parseInt)
                .toArray();
        int pingIntervalMs = Integer.parseInt(arguments[2]);
        Path dataDirectory = Path.of(arguments[3]);
        List<InetSocketAddress> followers = Arrays.stream(arguments[4].split(","))
                .map(follower -> follower.split(":"))
                .map(parts -> InetSocketAddress.createUnresolved(parts[0], Integer.parseInt(parts[1]) + 1))
                .toList();
        requireArgument(pingIntervalMs >= 10, "PING_INTERVAL_MS=" + pingIntervalMs + " must be at least 10");
        requireArgument(followers.size() == 2, "expected 2 followers, but got " + followers.size());
        int replicaPort = ports[0] + 1;
        Files.createDirectories(dataDirectory);
        new FollowerServer(address, replicaPort, dataDirectory);
        ReplicatedLog log = new ReplicatedLog(dataDirectory, address + "-" + replicaPort, followers);
        WarmUp.runWarmUp(ports[0], replicaPort, dataDirectory);
        startLoops(address, ports, new Settings(pingIntervalMs, ALLOWANCE_US), log);
        System.err.println("listening on " + address + ":" + arguments[1]);
    }

    private static void requireArgument(boolean condition, String message) {
        if (!condition) throw new IllegalArgumentException(message);
    }

    static EventLoop[] startLoops(String address, int[] ports, Settings settings, ReplicatedLog log)
            throws IOException {
        EventLoop[] loops = new EventLoop[ports.length];
        for (int index = 0; index < ports.length; index++)
            loops[index] = new EventLoop(index, address, ports[index], settings, log);
        if (log != null) log.setLoops(loops);
        for (EventLoop loop : loops) loop.start();
        return loops;
    }
}
