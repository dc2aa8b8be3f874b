package io.fairbuzz.loadtest.faults;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Forwards a loopback port to another. While it is blocked, no data, FIN or RST passes, as when a network drops every
 * packet. What was sent meanwhile arrives afterward, as after a TCP retransmission. Thread-safe.
 */
public final class TcpProxy implements Closeable {
    private static final int BUFFER_BYTES = 64 * 1024;
    private static final int ACCEPT_BACKLOG = 1024;

    private final ServerSocket listener;
    private final int targetPort;
    private final Set<Socket> acceptedSockets = ConcurrentHashMap.newKeySet();
    private int blockCount;

    public TcpProxy(int targetPort) throws IOException {
        this.targetPort = targetPort;
        this.listener = new ServerSocket(0, ACCEPT_BACKLOG, InetAddress.getLoopbackAddress());
        Thread.startVirtualThread(this::acceptConnections);
    }

    /** Returns the listening address as {@code host:port}. */
    public String getAddress() {
        return listener.getInetAddress().getHostAddress() + ":" + listener.getLocalPort();
    }

    /** Stops forwarding until each call has had its {@link #unblock}. */
    public synchronized void block() {
        blockCount++;
    }

    public synchronized void unblock() {
        blockCount--;
        notifyAll();
    }

    private synchronized void waitUntilUnblocked() throws InterruptedException {
        while (blockCount > 0 && !listener.isClosed()) {
            wait();
        }
    }

    private void acceptConnections() {
        try {
            while (true) {
                Socket socket = listener.accept();
                acceptedSockets.add(socket);
                Thread.startVirtualThread(() -> serveConnection(socket));
            }
        } catch (IOException e) {
            if (!listener.isClosed()) {
                throw new UncheckedIOException("the proxy for targetPort=" + targetPort + " cannot accept", e);
            }
        }
    }

    private void serveConnection(Socket source) {
        try (source;
                Socket target = new Socket()) {
            waitUntilUnblocked();
            target.connect(new InetSocketAddress(listener.getInetAddress(), targetPort));
            Thread.startVirtualThread(() -> forwardBytes(target, source));
            forwardBytes(source, target);
        } catch (IOException | InterruptedException ignored) {
            // The target refused the connection. Closing the source reports that to the client.
        } finally {
            acceptedSockets.remove(source);
        }
    }

    private void forwardBytes(Socket input, Socket output) {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (output) {
            try {
                output.setTcpNoDelay(true);
                InputStream stream = input.getInputStream();
                for (int length = stream.read(buffer); length >= 0; length = stream.read(buffer)) {
                    waitUntilUnblocked();
                    output.getOutputStream().write(buffer, 0, length);
                }
            } finally {
                waitUntilUnblocked();
            }
        } catch (IOException | InterruptedException ignored) {
            // One side reset the connection. Closing the output also ends the opposite direction.
        }
    }

    @Override
    public synchronized void close() throws IOException {
        listener.close();
        notifyAll();
        for (Socket socket : acceptedSockets) {
            socket.close();
        }
    }
}
