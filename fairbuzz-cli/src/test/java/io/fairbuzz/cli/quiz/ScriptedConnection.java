package io.fairbuzz.cli.quiz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.PlayerGrant;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** One player connection that answers pings, records all frames, and otherwise sends only what a test dictates. */
public final class ScriptedConnection implements WebSocket.Listener {
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

    public final CompletableFuture<Integer> closeCode = new CompletableFuture<>();
    final CompletableFuture<String> closeReason = new CompletableFuture<>();
    final List<JsonNode> frames = new CopyOnWriteArrayList<>();

    private final CompletableFuture<Void> welcome = new CompletableFuture<>();
    private final StringBuilder fragments = new StringBuilder();
    private CompletableFuture<WebSocket> lastWrite;

    public static ScriptedConnection joinRoom(HttpClient client, PlayerGrant grant, int endpointIndex, String sessionId)
            throws InterruptedException {
        ScriptedConnection connection = sendJoin(client, grant, endpointIndex, sessionId);
        connection.awaitFrame("welcome", 0);
        return connection;
    }

    static ScriptedConnection sendJoin(HttpClient client, PlayerGrant grant, int endpointIndex, String sessionId) {
        ScriptedConnection connection = openConnection(client, grant.endpoints().get(endpointIndex));
        connection.sendFrame(Map.of("type", "join", "token", grant.token(), "session_id", sessionId));
        return connection;
    }

    static ScriptedConnection openConnection(HttpClient client, String endpoint) {
        ScriptedConnection connection = new ScriptedConnection();
        connection.lastWrite = client.newWebSocketBuilder().buildAsync(URI.create(endpoint), connection);
        return connection;
    }

    /**
     * Must precede the join, so that the close is sent from a listener callback. From another thread, it races with the
     * JDK's automatic pong, which then fails the connection with "Output closed".
     */
    void closeOnWelcome(int code, String reason) {
        welcome.thenRun(() -> sendClose(code, reason));
    }

    public synchronized void sendClose(int code, String reason) {
        lastWrite = lastWrite.thenCompose(socket -> socket.sendClose(code, reason));
    }

    public void sendAnswer(int question, Number reactionUs, String choice) throws InterruptedException {
        sendFrame(Map.of(
                "type",
                "answer",
                "question",
                question,
                "stamp",
                awaitFrame("prompt", question).get("stamp"),
                "reaction_us",
                reactionUs,
                "choice",
                choice));
    }

    public synchronized void sendFrame(Map<String, ?> frame) {
        lastWrite = lastWrite.thenCompose(socket -> socket.sendText(new String(HostJson.encode(frame), UTF_8), true));
    }

    /** {@code question} is 0 for a type that has no such field. */
    public JsonNode awaitFrame(String type, int question) throws InterruptedException {
        return awaitFrames(type, question, 1).getFirst();
    }

    synchronized List<JsonNode> awaitFrames(String type, int question, int minCount) throws InterruptedException {
        long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
        while (true) {
            List<JsonNode> matches = frames.stream()
                    .filter(frame -> frame.get("type").asText().equals(type)
                            && frame.path("question").asInt() == question)
                    .toList();
            if (matches.size() >= minCount) {
                return matches;
            }
            long remainingNanos = deadlineNanos - System.nanoTime();
            assertThat(remainingNanos)
                    .as("timeout waiting for %d of type %s, question %d; got %s", minCount, type, question, frames)
                    .isPositive();
            TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        }
    }

    @Override
    public synchronized CompletionStage<?> onText(WebSocket socket, CharSequence text, boolean isLast) {
        fragments.append(text);
        if (isLast) {
            JsonNode frame = HostJson.decode(fragments.toString().getBytes(UTF_8), JsonNode.class);
            fragments.setLength(0);
            frames.add(frame);
            notifyAll();
            if (frame.get("type").asText().equals("ping")) {
                sendFrame(Map.of("type", "pong", "id", frame.get("id")));
            } else if (frame.get("type").asText().equals("welcome")) {
                welcome.complete(null);
            }
        }
        socket.request(1);
        return null;
    }

    @Override
    public void onError(WebSocket socket, Throwable failure) {
        closeCode.completeExceptionally(failure);
    }

    @Override
    public CompletionStage<?> onClose(WebSocket socket, int code, String reason) {
        closeCode.complete(code);
        closeReason.complete(reason);
        return null;
    }
}
