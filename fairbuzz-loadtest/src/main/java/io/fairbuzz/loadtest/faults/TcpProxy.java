package io.fairbuzz.loadtest.faults;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.net.StandardSocketOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Forwards a loopback port to another, and refuses connections while the target does. While it is blocked, no data, FIN
 * or RST passes, as when a network drops every packet. What was sent meanwhile arrives afterward, as after a TCP
 * retransmission. Thread-safe.
 */
public final class TcpProxy implements Closeable {
    private static final int ACCEPT_BACKLOG = 1024;
    private static final Duration TARGET_POLL_INTERVAL = Duration.ofMillis(20);

    private final InetSocketAddress targetAddress;
    private final Function<InetAddress, Duration> oneWayDelays;
    private final Set<Socket> acceptedSockets = ConcurrentHashMap.newKeySet();

    /** Bound but never connected: it keeps other sockets off the port while {@link #listener} is closed. */
    private final Socket portReservation = new Socket();

    private volatile ServerSocket listener;
    private int blockCount;
    private final List<InetAddress> blockedSources = new ArrayList<>();

    public TcpProxy(int targetPort) throws IOException {
        this(targetPort, _ -> Duration.ZERO);
    }

    /** {@code oneWayDelays} returns the delay of a connection's bytes, in each direction, for its source address. */
    public TcpProxy(int targetPort, Function<InetAddress, Duration> oneWayDelays) throws IOException {
        this.oneWayDelays = oneWayDelays;
        targetAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), targetPort);
        portReservation.setOption(StandardSocketOptions.SO_REUSEPORT, true);
        portReservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        listener = openListener(portReservation);
        Thread.startVirtualThread(this::acceptConnections);
    }

    /** Returns the listening address as {@code host:port}. */
    public String getAddress() {
        return targetAddress.getAddress().getHostAddress() + ":" + portReservation.getLocalPort();
    }

    /** Stops forwarding until each call has had its {@link #unblock}. */
    public synchronized void block() {
        blockCount++;
    }

    public synchronized void unblock() {
        blockCount--;
        notifyAll();
    }

    /** Like {@link #block}, for the connections from {@code address} only. */
    public synchronized void blockSource(InetAddress address) {
        blockedSources.add(address);
    }

    public synchronized void unblockSource(InetAddress address) {
        blockedSources.remove(address);
        notifyAll();
    }

    private synchronized void waitUntilUnblocked(InetAddress sourceAddress) throws InterruptedException {
        while ((blockCount > 0 || blockedSources.contains(sourceAddress)) && !portReservation.isClosed()) {
            wait();
        }
    }

    private static ServerSocket openListener(Socket portReservation) throws IOException {
        ServerSocket socket = new ServerSocket();
        socket.setOption(StandardSocketOptions.SO_REUSEPORT, true);
        socket.bind(portReservation.getLocalSocketAddress(), ACCEPT_BACKLOG);
        return socket;
    }

    private void acceptConnections() {
        try {
            while (!portReservation.isClosed()) {
                try {
                    Socket socket = listener.accept();
                    if (listener.isClosed()) {
                        // The JDK defers the close until this thread wakes, and its accept() may then still succeed.
                        socket.setSoLinger(true, 0);
                        socket.close();
                        continue;
                    }
                    acceptedSockets.add(socket);
                    Thread.startVirtualThread(() -> serveConnection(socket));
                } catch (SocketException listenerClosed) {
                    Thread.sleep(TARGET_POLL_INTERVAL);
                    updateListener();
                }
            }
        } catch (IOException | InterruptedException e) {
            throw new IllegalStateException("the proxy for " + targetAddress + " cannot accept connections", e);
        }
    }

    /** Listens exactly if the target does, because a node tells a crash from a pause by a refused connection. */
    private synchronized void updateListener() throws IOException {
        try (Socket probe = new Socket()) {
            probe.connect(targetAddress);
        } catch (SocketException refused) {
            listener.close();
            return;
        }
        if (listener.isClosed() && !portReservation.isClosed()) {
            listener = openListener(portReservation);
        }
    }

    private void serveConnection(Socket source) {
        try (source;
                Socket target = new Socket()) {
            try {
                waitUntilUnblocked(source.getInetAddress());
                target.connect(targetAddress);
                Thread.startVirtualThread(() -> forwardToTarget(source, target));
                forwardBytes(target, source, source.getInetAddress());
            } finally {
                updateListener();
            }
        } catch (IOException | InterruptedException ignored) {
            // The target refused or reset the connection. Closing the source reports that to the client.
        } finally {
            acceptedSockets.remove(source);
        }
    }

    private void forwardToTarget(Socket source, Socket target) {
        try (target) {
            forwardBytes(source, target, source.getInetAddress());
        } catch (IOException | InterruptedException ignored) {
            // The source reset the connection. Closing the target also ends the opposite direction.
        }
    }

    private void forwardBytes(Socket input, Socket output, InetAddress sourceAddress)
            throws IOException, InterruptedException {
        try (DelayLine line = new DelayLine(input.getInputStream(), oneWayDelays.apply(sourceAddress))) {
            output.setTcpNoDelay(true);
            for (byte[] bytes = line.takeChunk(); bytes.length > 0; bytes = line.takeChunk()) {
                waitUntilUnblocked(sourceAddress);
                output.getOutputStream().write(bytes);
            }
        } finally {
            waitUntilUnblocked(sourceAddress);
        }
    }

    @Override
    public synchronized void close() throws IOException {
        portReservation.close();
        listener.close();
        notifyAll();
        for (Socket socket : acceptedSockets) {
            socket.close();
        }
    }
}
