package io.fairbuzz.client.player;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ClientMessageCodec;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.MalformedMessageException;
import io.fairbuzz.protocol.player.ServerMessageCodec;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import okhttp3.Dispatcher;
import okhttp3.OkHttpClient;
import okhttp3.Response;
import okhttp3.WebSocket;
import okhttp3.WebSocketListener;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs player sessions over OkHttp, which the application provides. It needs Android API level 26 and no Netty. */
public final class OkHttpPlayerClient extends AbstractPlayerClient {
    private static final Logger LOGGER = LoggerFactory.getLogger(OkHttpPlayerClient.class);

    /** OkHttp reports the end of its sockets after {@link #close}; those events are discarded. */
    private final ScheduledThreadPoolExecutor executor = new ScheduledThreadPoolExecutor(
            1, OkHttpPlayerClient::createThread, new ThreadPoolExecutor.DiscardPolicy());

    private final Set<OkHttpDialer> dialers = new HashSet<>();
    private final OkHttpClient httpClient;

    /** Uses the TLS, DNS and proxy settings of {@code httpClient}, and leaves it open on {@link #close}. */
    public OkHttpPlayerClient(OkHttpClient httpClient) {
        // A WebSocket counts as a running call until it closes, and a default dispatcher runs 64 calls.
        Dispatcher dispatcher = new Dispatcher();
        dispatcher.setMaxRequests(Integer.MAX_VALUE);
        // A redirect would send the token to another host, or without TLS. Browsers follow none either.
        this.httpClient = httpClient
                .newBuilder()
                .dispatcher(dispatcher)
                .followRedirects(false)
                .build();
    }

    @Override
    public Connector getConnector() {
        return OkHttpConnection::new;
    }

    @Override
    public void scheduleAt(long dueMicros, Runnable task) {
        executor.schedule(() -> runTask(task), dueMicros - getTimeMicros(), TimeUnit.MICROSECONDS);
    }

    @Override
    public void execute(Runnable task) {
        executor.execute(() -> runTask(task));
    }

    @Override
    public void close() {
        execute(() -> {
            dialers.forEach(OkHttpDialer::cancelCalls);
            httpClient.dispatcher().executorService().shutdown();
            executor.shutdownNow();
        });
    }

    /** A scheduled executor would store the exception in a future that nothing reads. */
    private static void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            LOGGER.warn("A task or listener of the player client threw an exception", e);
        }
    }

    private static Thread createThread(Runnable task) {
        Thread thread = new Thread(task, "player-client");
        thread.setDaemon(true);
        return thread;
    }

    /** OkHttp calls the {@link WebSocketListener} methods on its reader thread. */
    private final class OkHttpConnection extends WebSocketListener implements Connection {
        private final Listener listener;
        private final OkHttpDialer dialer;
        private @Nullable WebSocket openSocket;

        OkHttpConnection(String endpoint, Listener listener) {
            this.listener = listener;
            this.dialer = new OkHttpDialer(httpClient, endpoint, this, OkHttpPlayerClient.this);
            dialers.add(dialer);
            dialer.start();
        }

        @Override
        public void sendMessage(ClientMessage message) {
            if (openSocket != null) {
                openSocket.send(new String(ClientMessageCodec.encode(message), UTF_8));
            }
        }

        @Override
        public void close(int closeCode) {
            if (openSocket != null && closeCode != ABNORMAL_CLOSURE) {
                openSocket.close(closeCode, CloseCodes.getClientReason(closeCode));
            } else {
                dialer.cancelCalls();
            }
            openSocket = null;
            dialers.remove(dialer);
        }

        @Override
        public void onOpen(WebSocket webSocket, Response response) {
            dispatchEvent(webSocket, () -> {
                openSocket = webSocket;
                listener.onOpen();
            });
        }

        @Override
        public void onMessage(WebSocket webSocket, String text) {
            byte[] bytes = text.getBytes(UTF_8);
            dispatchEvent(webSocket, () -> {
                try {
                    listener.onMessage(ServerMessageCodec.decode(bytes, 0, bytes.length));
                } catch (MalformedMessageException e) {
                    LOGGER.warn("A player connection received a malformed frame", e);
                    reportClose(ABNORMAL_CLOSURE, "");
                }
            });
        }

        @Override
        public void onClosing(WebSocket webSocket, int closeCode, String reason) {
            dispatchEvent(webSocket, () -> reportClose(closeCode, reason));
        }

        @Override
        public void onFailure(WebSocket webSocket, Throwable failure, @Nullable Response response) {
            LOGGER.debug("A player connection failed: {}", failure.toString());
            dispatchEvent(webSocket, () -> reportClose(ABNORMAL_CLOSURE, ""));
        }

        private void dispatchEvent(WebSocket webSocket, Runnable event) {
            execute(() -> {
                if (dialers.contains(dialer) && dialer.trySelectCall(webSocket)) {
                    event.run();
                }
            });
        }

        private void reportClose(int closeCode, String reason) {
            close(CloseReplies.selectCode(closeCode));
            listener.onClose(closeCode, reason);
        }
    }
}
