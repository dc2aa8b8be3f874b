package io.fairbuzz.loadtest.generator;

import io.fairbuzz.client.host.HostApiException;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostResponse;
import io.fairbuzz.loadtest.history.QuestionRecord;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.workload.Draws;
import io.fairbuzz.loadtest.workload.Workload;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.host.PlayerGrant;
import io.fairbuzz.protocol.host.TokenResponse;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ObjIntConsumer;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** The host API of one room, as one worker uses it. A request goes first to the node that was primary at the start. */
final class RoomHost {
    private static final long RETRY_MILLIS = 50;

    /** The fields that the states of a room and of a show share. */
    record Placement(String primary, List<String> replicas) {}

    private final String path;
    private final HostClient client;
    private final TargetCluster cluster;
    private final ScheduledExecutorService timers;
    private final ObjIntConsumer<RoomHost> firstRulingListener;
    private final RoomHistory history = new RoomHistory();
    private final AtomicInteger lastRuledRound = new AtomicInteger();
    private int primaryIndex;

    /** Completes when the latest question that was due has opened or failed. Confined to {@link #timers}. */
    private CompletableFuture<?> previousQuestion = CompletableFuture.completedFuture(null);

    /** Blocks until the room's state is read. {@code timers} must have one thread. */
    RoomHost(
            int roomIndex,
            String roomId,
            String path,
            HostClient client,
            TargetCluster cluster,
            ScheduledExecutorService timers,
            ObjIntConsumer<RoomHost> firstRulingListener) {
        this.path = path;
        this.client = client;
        this.cluster = cluster;
        this.timers = timers;
        this.firstRulingListener = firstRulingListener;
        history.roomIndex = roomIndex;
        history.roomId = roomId;
        primaryIndex = cluster.getCreatorIndex(roomIndex);
        Placement state = readState().join();
        history.primary = state.primary();
        history.replicas = state.replicas();
        if (cluster.findNodeIndex(state.primary()) >= 0) {
            primaryIndex = cluster.findNodeIndex(state.primary());
        }
    }

    RoomHistory getHistory() {
        return history;
    }

    String getPath() {
        return path;
    }

    CompletableFuture<Placement> readState() {
        return sendRequest("GET", "", null).thenApply(response -> response.decodeBody(Placement.class));
    }

    CompletableFuture<HostResponse> sendRequest(String method, String subpath, byte @Nullable [] body) {
        return client.sendWithRetry(primaryIndex, method, getPath() + subpath, body);
    }

    /** Blocks, and returns the grants in the order of {@code playerIds}. */
    List<PlayerGrant> createGrants(List<String> playerIds) {
        List<PlayerGrant> grants = playerIds.stream()
                .gather(Gatherers.windowFixed(HostLimits.MAX_TOKEN_COUNT))
                .flatMap(batch -> sendRequest("POST", "/tokens", HostJson.encode(Map.of("player_ids", batch)))
                        .thenApply(response -> response.decodeBody(TokenResponse.class).tokens().stream())
                        .join())
                .toList();
        grants.stream()
                .map(grant -> grant.endpoints().getFirst())
                .distinct()
                .forEach(endpoint -> history.gateways.add(cluster.describeEndpoint(endpoint)));
        return grants;
    }

    /** Opens each question at its scheduled time, or as soon after it as the previous question has a ruling. */
    void scheduleQuestions(Draws draws, List<byte[]> bodies, long startAt, BatchOpener batchOpener) {
        Workload.Host host = draws.workload().host();
        for (byte[] body : bodies) {
            QuestionRecord question = new QuestionRecord();
            history.questions.add(question);
            question.round = history.questions.size();
            question.polled = host.longPolls();

            question.scheduledAt = startAt + draws.drawQuestionMicros(history.roomIndex, question.round);
            Runnable task = () -> {
                question.sendLagUs = RunClock.getTimeMicros() - question.scheduledAt;
                // A room that is behind its schedule, or that fails in its batch, is opened alone.
                CompletableFuture<Boolean> openedInBatch = host.batchSize() > 0 && previousQuestion.isDone()
                        ? openInBatch(question, batchOpener)
                        : previousQuestion.thenApply(_ -> false);
                previousQuestion = openedInBatch
                        .thenCompose(isOpen -> {
                            CompletableFuture<Boolean> opened = new CompletableFuture<>();
                            if (isOpen) {
                                recordOpening(question, opened);
                            } else {
                                openQuestion(question, body, opened);
                            }
                            return opened;
                        })
                        .thenAccept(isOpen -> {
                            if (isOpen && host.longPolls()) {
                                pollRuling(question);
                            }
                        });
            };
            timers.schedule(task, question.scheduledAt - RunClock.getTimeMicros(), TimeUnit.MICROSECONDS);
        }
    }

    /** Returns whether every question has opened, and every long poll has returned its ruling. */
    boolean isSettled() {
        return history.questions.stream().allMatch(question -> question.openedAt != 0 && !question.lacksPolledRuling());
    }

    /** Called on any player's event loop. */
    void handleRulingRead(int round) {
        if (round > lastRuledRound.get() && lastRuledRound.getAndAccumulate(round, Math::max) < round) {
            firstRulingListener.accept(this, round);
        }
    }

    private CompletableFuture<Boolean> openInBatch(QuestionRecord question, BatchOpener batchOpener) {
        question.sentAt = RunClock.getTimeMicros();
        return batchOpener.openQuestion(history.roomId, question.round);
    }

    private static void recordOpening(QuestionRecord question, CompletableFuture<Boolean> opened) {
        question.openedAt = RunClock.getTimeMicros();
        question.failure = null;
        opened.complete(true);
    }

    /** Uses any node, as a backend behind a load balancer does. */
    private void pollRuling(QuestionRecord question) {
        client.awaitRuling(history.roomId, question.round).whenComplete((ruling, failure) -> {
            if (failure == null) {
                question.reads.add(new QuestionRecord.RulingRead("a long poll", 200, ruling.digest(), 0));
                question.ruledAt = RunClock.getTimeMicros();
            } else if (failure.getCause() instanceof HostApiException error && error.getStatus() == 404) {
                question.reads.add(new QuestionRecord.RulingRead("a long poll", 404, null, 0));
            } else {
                question.failure = failure.toString();
                timers.schedule(() -> pollRuling(question), RETRY_MILLIS, TimeUnit.MILLISECONDS);
            }
        });
    }

    private void openQuestion(QuestionRecord question, byte[] body, CompletableFuture<Boolean> opened) {
        if (timers.isShutdown()) {
            return;
        }
        if (question.sentAt == 0) {
            question.sentAt = RunClock.getTimeMicros();
        }
        sendRequest("PUT", "/questions/" + question.round, body).whenComplete((response, failure) -> {
            if (failure == null && response.status() / 100 == 2) {
                recordOpening(question, opened);
                return;
            }
            question.failure =
                    failure != null ? failure.toString() : new String(response.body(), StandardCharsets.UTF_8);
            if (failure != null || response.status() == 409 || response.isRetryable()) {
                timers.schedule(() -> openQuestion(question, body, opened), RETRY_MILLIS, TimeUnit.MILLISECONDS);
            } else {
                opened.complete(false);
            }
        });
    }
}
