package io.fairbuzz.loadtest.generator;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostResponse;
import io.fairbuzz.loadtest.history.QuestionRecord;
import io.fairbuzz.loadtest.history.QuestionRecord.RulingRead;
import io.fairbuzz.protocol.host.AnswerReport;
import io.fairbuzz.protocol.host.RankingEntry;
import io.fairbuzz.protocol.host.RoomState;
import io.fairbuzz.protocol.host.Ruling;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads stored rulings through the host API into the history. Thread-safe. */
final class RulingReader {
    /** A node that has returned no ruling for this long is not asked again. */
    private static final long REPLICA_TIMEOUT_MICROS = 15_000_000;

    /** A read through the cluster is retried for this long. */
    private static final long CLUSTER_TIMEOUT_MICROS = 120_000_000;

    /** If more rooms than this in a row have timed out, the cluster is taken to be down. */
    private static final int MAX_CONSECUTIVE_TIMEOUT_COUNT = 8;

    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final HostClient client;
    private final TargetCluster cluster;
    private final Map<Integer, HostResponse> abandonedNodes = new ConcurrentHashMap<>();
    private final Map<RoomHost, HostResponse> abandonedRooms = new ConcurrentHashMap<>();
    private final AtomicInteger consecutiveTimeoutCount = new AtomicInteger();
    private volatile @Nullable HostResponse clusterFailure;

    RulingReader(HostClient client, TargetCluster cluster) {
        this.client = client;
        this.cluster = cluster;
    }

    /** Starts a read, on any node, of a ruling that a player has just received. */
    void probeRuling(RoomHost room, QuestionRecord question) {
        client.sendWithRetry("GET", room.getPath() + "/questions/" + question.round + "/ruling?limit=1", null)
                .thenAccept(response -> question.reads.add(new RulingRead(
                        "any node during the run",
                        response.status(),
                        response.status() == 200
                                ? response.decodeBody(Ruling.class).digest()
                                : null,
                        0)));
    }

    /** Blocks until every ruling of {@code room} is read, once through the cluster and once from each replica. */
    void readRulings(RoomHost room) {
        HostResponse state = readFromAnyNode(room, "");
        List<String> replicas =
                state.status() == 200 ? state.decodeBody(RoomState.class).replicas() : List.of();
        for (QuestionRecord question : room.getHistory().questions) {
            question.ruling =
                    readPages(question, "any node", target -> readFromAnyNode(room, target + "&wait_ms=5000"));
            readWinnerEvidence(room, question);
            for (String nodeId : replicas) {
                int nodeIndex = cluster.findNodeIndex(nodeId);
                if (question.ruling != null && nodeIndex >= 0) {
                    readPages(
                            question,
                            nodeId,
                            target -> readReplica(nodeIndex, room.getPath() + target + "&replica=local"));
                }
            }
        }
    }

    private void readWinnerEvidence(RoomHost room, QuestionRecord question) {
        Ruling ruling = question.ruling;
        if (ruling == null
                || ruling.ranking().stream()
                        .noneMatch(entry ->
                                !entry.flags().isEmpty() && entry.playerId().equals(ruling.winner()))) {
            return;
        }
        HostResponse response = readFromAnyNode(room, "/questions/" + question.round + "/answers/" + ruling.winner());
        if (response.status() == 200) {
            JsonNode millis = response.decodeBody(AnswerReport.class).evidence().path("unexplained_delay_ms");
            question.winnerUnexplainedUs = millis.isNumber() ? Math.round(millis.asDouble() * 1000) : null;
        }
    }

    private static @Nullable Ruling readPages(
            QuestionRecord question, String source, Function<String, HostResponse> pageReader) {
        CRC32C checksum = new CRC32C();
        List<RankingEntry> entries = new ArrayList<>();
        while (true) {
            HostResponse response =
                    pageReader.apply("/questions/" + question.round + "/ruling?offset=" + entries.size());
            if (response.status() != 200) {
                question.reads.add(new RulingRead(source, response.status(), null, 0));
                if (question.failure == null) {
                    question.failure =
                            "status " + response.status() + " " + new String(response.body(), StandardCharsets.UTF_8);
                }
                return null;
            }
            checksum.update(response.body());
            Ruling page = response.decodeBody(Ruling.class);
            entries.addAll(page.ranking());
            if (entries.size() >= page.rankedCount() || page.ranking().isEmpty()) {
                question.reads.add(new RulingRead(source, response.status(), page.digest(), checksum.getValue()));

                return page.withRanking(entries);
            }
        }
    }

    /** After a timeout, the remaining reads of {@code room} fail at once, so that the run gets its report. */
    private HostResponse readFromAnyNode(RoomHost room, String subpath) {
        long deadlineAt = RunClock.getTimeMicros() + CLUSTER_TIMEOUT_MICROS;
        while (true) {
            HostResponse failure = abandonedRooms.getOrDefault(room, clusterFailure);
            if (failure != null) {
                return failure;
            }
            HostResponse response = awaitResponse(room.sendRequest("GET", subpath, null));
            if (!isUnavailable(response)) {
                consecutiveTimeoutCount.set(0);
                return response;
            }
            if (RunClock.getTimeMicros() > deadlineAt) {
                abandonedRooms.put(room, response);
                if (consecutiveTimeoutCount.incrementAndGet() > MAX_CONSECUTIVE_TIMEOUT_COUNT) {
                    clusterFailure = response;
                }
            }
            LockSupport.parkNanos(RETRY_NANOS);
        }
    }

    /** Returns status 0 if the request fails. */
    static HostResponse awaitResponse(CompletableFuture<HostResponse> request) {
        return request.exceptionally(
                        failure -> new HostResponse(0, failure.toString().getBytes(StandardCharsets.UTF_8)))
                .join();
    }

    static boolean isUnavailable(HostResponse response) {
        return response.status() == 0 || response.isRetryable();
    }

    private HostResponse readReplica(int nodeIndex, String target) {
        long deadlineAt = RunClock.getTimeMicros() + REPLICA_TIMEOUT_MICROS;
        while (true) {
            HostResponse lastResponse = abandonedNodes.get(nodeIndex);
            if (lastResponse != null) {
                return lastResponse;
            }
            HostResponse response = awaitResponse(client.sendOnce(nodeIndex, "GET", target, null));
            if (!isUnavailable(response)) {
                return response;
            }
            if (RunClock.getTimeMicros() > deadlineAt) {
                abandonedNodes.put(nodeIndex, response);
            }
            LockSupport.parkNanos(RETRY_NANOS);
        }
    }
}
