package io.fairbuzz.server.replication.recovery;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import io.fairbuzz.core.recovery.ReplicaReport;
import io.fairbuzz.server.transport.MessageType;
import io.fairbuzz.server.transport.NodeTransport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The JSON encoding of recovery reports and operator overrides. */
public final class RecoveryMessages {
    private static final ObjectMapper MAPPER =
            new ObjectMapper().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(2);

    /**
     * Encoded as two JSON values.
     *
     * @param incarnation that of the requesting replica if the report may admit it to the group, otherwise null
     */
    public record ReportRequest(String groupId, @Nullable Long incarnation) {
        byte[] encode() {
            return (new TextNode(groupId) + " " + incarnation).getBytes(StandardCharsets.UTF_8);
        }

        public static ReportRequest decode(byte[] payload) {
            try (JsonParser parser = MAPPER.createParser(payload)) {
                String groupId = parser.readValueAs(String.class);
                parser.nextToken();
                return new ReportRequest(groupId, parser.readValueAs(Long.class));
            } catch (IOException e) {
                throw new UncheckedIOException("malformed ReportRequest", e);
            }
        }
    }

    private RecoveryMessages() {}

    public static CompletableFuture<ReplicaReport> requestReport(
            NodeTransport transport, String nodeId, String groupId) {
        return requestReport(transport, nodeId, new ReportRequest(groupId, null));
    }

    private static CompletableFuture<ReplicaReport> requestReport(
            NodeTransport transport, String nodeId, ReportRequest request) {
        return transport
                .request(nodeId, MessageType.RAFT_RECOVERY, request.encode(), REPORT_TIMEOUT)
                .thenApply(payload -> decode(payload, ReplicaReport.class));
    }

    /** Returns the reports of those of {@code nodeIds} that reply. Never fails. */
    public static CompletableFuture<List<ReplicaReport>> requestReports(
            NodeTransport transport, List<String> nodeIds, ReportRequest reportRequest) {
        List<CompletableFuture<ReplicaReport>> requests = nodeIds.stream()
                .map(nodeId -> requestReport(transport, nodeId, reportRequest))
                .toList();
        return CompletableFuture.allOf(requests.toArray(CompletableFuture[]::new))
                .handle((_, _) -> requests.stream()
                        .filter(request -> !request.isCompletedExceptionally())
                        .map(CompletableFuture::join)
                        .toList());
    }

    public static byte[] encode(Object message) {
        try {
            return MAPPER.writeValueAsBytes(message);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public static <T> T decode(byte[] payload, Class<T> type) {
        try {
            return MAPPER.readValue(payload, type);
        } catch (IOException e) {
            throw new UncheckedIOException("malformed " + type.getSimpleName(), e);
        }
    }
}
