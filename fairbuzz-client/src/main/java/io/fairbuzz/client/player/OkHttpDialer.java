package io.fairbuzz.client.player;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import javax.net.SocketFactory;
import okhttp3.Dns;
import okhttp3.OkHttpClient;
import okhttp3.Request;
import okhttp3.WebSocket;
import okhttp3.WebSocketListener;
import org.jspecify.annotations.Nullable;

/**
 * Opens one WebSocket, and races the addresses of its host (RFC 8305, section 5). OkHttp 4 tries them in sequence, each
 * for its whole connect timeout. So this starts one call for each address, and keeps the first whose TCP connection is
 * established. Use it only on the thread of {@code scheduler}.
 */
final class OkHttpDialer {
    private static final long CALL_DELAY_MICROS = 250_000;

    /** OkHttp reports no connection events for a WebSocket, so the sockets are polled. */
    private static final long POLL_INTERVAL_MICROS = 50_000;

    private record Call(WebSocket webSocket, RecordingSocketFactory socketFactory) {}

    private final List<Call> calls = new ArrayList<>(1);
    private final OkHttpClient httpClient;
    private final Request request;
    private final WebSocketListener listener;
    private final Scheduler scheduler;
    private long nextCallMicros;
    private boolean isRacing = true;

    /** 0 until a thread of OkHttp has resolved the host. */
    private volatile int addressCount;

    OkHttpDialer(OkHttpClient httpClient, String endpoint, WebSocketListener listener, Scheduler scheduler) {
        this.httpClient = httpClient;
        this.request = new Request.Builder().url(endpoint).build();
        this.listener = listener;
        this.scheduler = scheduler;
    }

    void start() {
        startCall();
        scheduler.scheduleAfter(POLL_INTERVAL_MICROS, this::pollCalls);
    }

    /** Cancels every call but that of {@code webSocket}. Returns false, and cancels none, if that one is canceled. */
    boolean trySelectCall(WebSocket webSocket) {
        for (Call call : calls) {
            if (call.webSocket() == webSocket) {
                calls.remove(call);
                cancelCalls();
                calls.add(call);
                return true;
            }
        }
        return false;
    }

    void cancelCalls() {
        isRacing = false;
        calls.forEach(call -> call.webSocket().cancel());
        calls.clear();
    }

    private void pollCalls() {
        for (Call call : calls) {
            if (call.socketFactory().isConnected()) {
                trySelectCall(call.webSocket());
                return;
            }
        }
        if (isRacing) {
            if (calls.size() < addressCount && scheduler.getTimeMicros() >= nextCallMicros) {
                startCall();
            }
            scheduler.scheduleAfter(POLL_INTERVAL_MICROS, this::pollCalls);
        }
    }

    private void startCall() {
        nextCallMicros = scheduler.getTimeMicros() + CALL_DELAY_MICROS;
        int firstAddressIndex = calls.size();
        Dns dns = host -> resolveHost(host, firstAddressIndex);
        RecordingSocketFactory socketFactory = new RecordingSocketFactory(httpClient.socketFactory());
        OkHttpClient callClient =
                httpClient.newBuilder().dns(dns).socketFactory(socketFactory).build();
        calls.add(new Call(callClient.newWebSocket(request, listener), socketFactory));
    }

    /** Returns every address, so that a call fails only if all of them fail. */
    private List<InetAddress> resolveHost(String host, int firstAddressIndex) throws UnknownHostException {
        List<InetAddress> addresses = new ArrayList<>(httpClient.dns().lookup(host));
        addressCount = addresses.size();
        Collections.rotate(addresses, -firstAddressIndex);
        return addresses;
    }

    /** Records the latest unconnected socket, which is the only kind that OkHttp requests. */
    static final class RecordingSocketFactory extends SocketFactory {
        private final SocketFactory delegate;
        private volatile @Nullable Socket latestSocket;

        RecordingSocketFactory(SocketFactory delegate) {
            this.delegate = delegate;
        }

        boolean isConnected() {
            Socket socket = latestSocket;
            return socket != null && socket.isConnected();
        }

        @Override
        public Socket createSocket() throws IOException {
            Socket socket = delegate.createSocket();
            // Otherwise an answer waits for the acknowledgement of the frame before it.
            socket.setTcpNoDelay(true);
            latestSocket = socket;
            return socket;
        }

        @Override
        public Socket createSocket(String host, int port) throws IOException {
            return delegate.createSocket(host, port);
        }

        @Override
        public Socket createSocket(String host, int port, InetAddress localAddress, int localPort) throws IOException {
            return delegate.createSocket(host, port, localAddress, localPort);
        }

        @Override
        public Socket createSocket(InetAddress address, int port) throws IOException {
            return delegate.createSocket(address, port);
        }

        @Override
        public Socket createSocket(InetAddress address, int port, InetAddress localAddress, int localPort)
                throws IOException {
            return delegate.createSocket(address, port, localAddress, localPort);
        }
    }
}
