package io.fairbuzz.loadtest.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A child process with one {@link TcpProxy} for each target port, and so with an open-file limit of its own. */
final class ProxyProcess implements Closeable {
    private final Process process;
    private final List<String> addresses;

    /** The targets are the nodes from {@code firstNodeIndex} on. */
    ProxyProcess(Regions regions, int firstNodeIndex, List<Integer> targetPorts) throws IOException {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+DisplayVMOutputToStderr",
                "-Xlog:disable",
                "-cp",
                System.getProperty("java.class.path"),
                ProxyProcess.class.getName(),
                String.valueOf(regions.minRoundTripMicros()),
                String.valueOf(regions.maxRoundTripMicros()),
                String.valueOf(firstNodeIndex)));
        targetPorts.forEach(port -> command.add(port.toString()));
        process = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        addresses = List.of(readReply().split(" ", -1));
    }

    /** Returns the proxies' addresses, in the order of the target ports. */
    List<String> getAddresses() {
        return addresses;
    }

    /** Blocks or unblocks the traffic to {@code targetPort} and from {@code sourceAddress}, and waits for the effect. */
    synchronized void setBlocked(int targetPort, String sourceAddress, boolean blocked) {
        try {
            process.outputWriter(UTF_8)
                    .append(targetPort + " " + sourceAddress + " " + blocked + "\n")
                    .flush();
            readReply();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }

    private String readReply() throws IOException {
        String line = process.inputReader(UTF_8).readLine();
        if (line == null) {
            throw new IOException("the proxy process with pid=" + process.pid() + " has exited");
        }
        return line;
    }

    /** Exits at the end of its standard input, so it never outlives its parent. */
    public static void main(String[] arguments) throws IOException {
        Regions regions = new Regions(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]));
        Map<String, TcpProxy> proxiesByPort = new LinkedHashMap<>();
        for (String port : List.of(arguments).subList(3, arguments.length)) {
            int nodeIndex = Integer.parseInt(arguments[2]) + proxiesByPort.size();
            proxiesByPort.put(
                    port,
                    new TcpProxy(
                            Integer.parseInt(port),
                            source -> regions.getOneWayDelay(nodeIndex, PeerNetwork.parseNodeIndex(source))));
        }
        System.out.println(String.join(
                " ", proxiesByPort.values().stream().map(TcpProxy::getAddress).toList()));
        var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            String[] fields = line.split(" ", -1);
            InetAddress sourceAddress = InetAddress.ofLiteral(fields[1]);
            boolean blocked = Boolean.parseBoolean(fields[2]);
            proxiesByPort.forEach((port, proxy) -> updateProxy(proxy, port.equals(fields[0]), sourceAddress, blocked));
            System.out.println();
        }
    }

    private static void updateProxy(TcpProxy proxy, boolean isTarget, InetAddress sourceAddress, boolean blocked) {
        if (isTarget && blocked) {
            proxy.block();
        } else if (isTarget) {
            proxy.unblock();
        } else if (blocked) {
            proxy.blockSource(sourceAddress);
        } else {
            proxy.unblockSource(sourceAddress);
        }
    }
}
