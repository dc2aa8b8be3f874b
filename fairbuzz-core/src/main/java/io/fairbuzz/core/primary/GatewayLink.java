package io.fairbuzz.core.primary;

import io.fairbuzz.core.link.GatewayPacket;
import io.fairbuzz.core.link.LinkTimeouts;
import io.fairbuzz.core.link.PrimaryMessage;
import io.fairbuzz.core.link.ReplicaPacket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The primary's end of one link; see {@link GatewayPacket}. Times are service times. */
final class GatewayLink {
    /** A gateway handles a batch without reading its sockets, so a batch ends once it causes this many frames. */
    static final int MAX_BATCH_FRAMES = 128;

    final long epoch;
    final Map<Integer, Attachment> attachments = new LinkedHashMap<>();

    private final PrimaryContext context;
    private final String nodeId;
    private final long gatewayId;

    /** The rooms whose prompt the open batch holds. */
    private final Map<String, Integer> promptedQuestions = new HashMap<>();

    private List<PrimaryMessage> outbox = new ArrayList<>();
    private int outboxFrameCount;
    private long nextSentSequence;
    private long nextReceivedSequence;
    private long lastSentAt;
    private long lastReceivedAt;

    GatewayLink(PrimaryContext context, String nodeId, long gatewayId, long epoch) {
        this.context = context;
        this.nodeId = nodeId;
        this.gatewayId = gatewayId;
        this.epoch = epoch;
        this.lastSentAt = context.serviceClock.getServiceTime();
    }

    boolean acceptBatch(GatewayPacket.Batch batch) {
        if (batch.epoch() != epoch || batch.sequence() != nextReceivedSequence) {
            return false;
        }
        nextReceivedSequence++;
        lastReceivedAt = context.serviceClock.getServiceTime();
        return true;
    }

    long getSilenceMicros() {
        return context.serviceClock.getServiceTime() - lastReceivedAt;
    }

    /** Queues a message, in a new batch if the open one is full. */
    void sendMessage(PrimaryMessage message) {
        if (outboxFrameCount >= MAX_BATCH_FRAMES) {
            flush();
        }
        appendMessage(message);
    }

    /** Queues a message in the same batch as the previous one. */
    void appendMessage(PrimaryMessage message) {
        if (message instanceof PrimaryMessage.Prompt prompt
                && Objects.equals(promptedQuestions.put(prompt.roomId(), prompt.question()), prompt.question())
                && prompt.recipients().isEmpty()) {
            return;
        }
        if (outbox.isEmpty()) {
            context.unflushedLinks.add(this);
        }
        outbox.add(message);
        outboxFrameCount += switch (message) {
            case PrimaryMessage.Prompt prompt -> prompt.recipients().size();
            case PrimaryMessage.Ruling ruling -> ruling.recipients().size();
            default -> 1;
        };
    }

    void flush() {
        if (!outbox.isEmpty()) {
            sendBatch();
        }
    }

    void sendDueHeartbeat() {
        if (context.serviceClock.getServiceTime() - lastSentAt >= LinkTimeouts.HEARTBEAT_MICROS) {
            sendBatch();
        }
    }

    void sendReset() {
        context.environment.sendPacket(nodeId, gatewayId, new ReplicaPacket.Reset(epoch));
    }

    private void sendBatch() {
        context.environment.sendPacket(nodeId, gatewayId, new ReplicaPacket.Batch(epoch, nextSentSequence++, outbox));
        outbox = new ArrayList<>();
        outboxFrameCount = 0;
        promptedQuestions.clear();
        lastSentAt = context.serviceClock.getServiceTime();
    }
}
