package io.fairbuzz.server.replication;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.server.transport.MessageType;
import io.fairbuzz.server.transport.NodeTransport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The JSON encoding of recovery reports and operator overrides. */
final class RecoveryMessages {
    private static final ObjectMapper MAPPER =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

    private RecoveryMessages() {}

    static CompletableFuture<ReplicaReport> requestReport(NodeTransport transport, String nodeId, String groupId) {
        return transport
                .request(nodeId, MessageType.RAFT_RECOVERY, encode(groupId), REPORT_TIMEOUT)
                .thenApply(payload -> decode(payload, ReplicaReport.class));
    }

    /** Returns the reports of those of {@code nodeIds} that reply. Never fails. */
    static CompletableFuture<List<ReplicaReport>> requestReports(
            NodeTransport transport, List<String> nodeIds, String groupId) {
        List<CompletableFuture<ReplicaReport>> requests = nodeIds.stream()
                .map(nodeId -> requestReport(transport, nodeId, groupId))
                .toList();
        return CompletableFuture.allOf(requests.toArray(CompletableFuture[]::new))
                .handle((_, _) -> requests.stream()
                        .filter(request -> !request.isCompletedExceptionally())
                        .map(CompletableFuture::join)
                        .toList());
    }

    static byte[] encode(Object message) {
        try {
            return MAPPER.writeValueAsBytes(message);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static <T> T decode(byte[] payload, Class<T> type) {
        try {
            return MAPPER.readValue(payload, type);
        } catch (IOException e) {
            throw new UncheckedIOException("malformed " + type.getSimpleName(), e);
        }
    }
}
