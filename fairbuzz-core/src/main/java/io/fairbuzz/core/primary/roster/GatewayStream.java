package io.fairbuzz.core.primary.roster;

import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.core.stream.GatewayStatus;
import io.fairbuzz.core.stream.PrimaryMessage;
import io.fairbuzz.core.stream.ReplicaPacket;
import io.fairbuzz.core.timing.RemoteReading;
import io.fairbuzz.core.timing.ServiceClock;
import io.fairbuzz.core.timing.Timeouts;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The primary's end of one stream; see {@link GatewayPacket}. Times are service times. */
public final class GatewayStream {
    /** A gateway handles a batch without reading its sockets, so a batch ends once it causes this many frames. */
    public static final int MAX_BATCH_FRAMES = 128;

    final String nodeId;
    public final long epoch;
    public GatewayStatus status = GatewayStatus.IDLE;
    /** Whether the stream has ended, which detaches connections that may still be open. */
    public boolean lost;
    /** The last time at which the stream was stalled or lost, or its gateway delayed joins or prompts. */
    public long faultAt = Long.MIN_VALUE;
    /** The last time at which the stream had a connection, or a message about one. */
    public long usedAt = Long.MIN_VALUE;
    /** The last time at which the gateway reported an alarm. */
    long alarmAt = Long.MIN_VALUE;

    private final ServiceClock clock;
    private final LongSupplier readSendTime;
    private final Consumer<ReplicaPacket> sendPacket;
    private final Consumer<GatewayStream> requestFlush;
    /** The rooms whose prompt the open batch holds. */
    private final Map<String, Integer> promptedQuestions = new HashMap<>();

    private List<PrimaryMessage> outbox = new ArrayList<>();
    private int outboxFrameCount;
    private long nextSentSequence;
    private long nextReceivedSequence;
    private long heartbeatDueAt;
    private long lastReceivedAt;

    /** The tightest bound on the gateway's clock. Null before protocol version 3. */
    private @Nullable RemoteReading gatewayClock;

    public GatewayStream(
            String nodeId,
            long epoch,
            ServiceClock clock,
            LongSupplier readSendTime,
            Consumer<ReplicaPacket> sendPacket,
            Consumer<GatewayStream> requestFlush) {
        this.nodeId = nodeId;
        this.epoch = epoch;
        this.clock = clock;
        this.readSendTime = readSendTime;
        this.sendPacket = sendPacket;
        this.requestFlush = requestFlush;
        this.heartbeatDueAt = clock.getServiceTime();
    }

    public boolean acceptBatch(GatewayPacket.Batch batch, long now) {
        if (batch.epoch() != epoch || batch.sequence() != nextReceivedSequence) {
            return false;
        }
        nextReceivedSequence++;
        lastReceivedAt = clock.getServiceTime();
        status = batch.status();
        alarmAt = status.trafficState().isAlarm() ? now : alarmAt;
        if (batch.sentAt() > getMinGatewayReading(now)) {
            gatewayClock = new RemoteReading(batch.sentAt(), now);
        }
        return true;
    }

    /** Returns a lower bound on the gateway's clock at the clock reading {@code time}, or {@link RemoteReading#NONE}. */
    public long getMinGatewayReading(long time) {
        return gatewayClock == null ? RemoteReading.NONE : gatewayClock.getMinReading(time);
    }

    public long getSilenceMicros() {
        return clock.getServiceTime() - lastReceivedAt;
    }

    /** Queues a message, in a new batch if the open one is full. */
    public void sendMessage(PrimaryMessage message) {
        flushIfFull();
        appendMessage(message);
    }

    public void flushIfFull() {
        if (outboxFrameCount >= MAX_BATCH_FRAMES) {
            flush();
        }
    }

    /** Queues a message in the same batch as the previous one. */
    public void appendMessage(PrimaryMessage message) {
        if (message instanceof PrimaryMessage.Prompt prompt
                && Objects.equals(promptedQuestions.put(prompt.roomId(), prompt.question()), prompt.question())
                && prompt.recipients().isEmpty()) {
            return;
        }
        if (outbox.isEmpty()) {
            requestFlush.accept(this);
        }
        outbox.add(message);
        outboxFrameCount += switch (message) {
            case PrimaryMessage.Prompt prompt -> prompt.recipients().size();
            case PrimaryMessage.Ruling ruling -> ruling.recipients().size();
            case PrimaryMessage.Message sent -> sent.handles().size();
            case PrimaryMessage.Media media -> media.handles().size();
            default -> 1;
        };
    }

    public void flush() {
        if (!outbox.isEmpty()) {
            sendBatch();
        }
    }

    public void sendDueHeartbeat() {
        if (clock.getServiceTime() >= heartbeatDueAt) {
            sendBatch();
        }
    }

    public void sendReset() {
        sendPacket.accept(new ReplicaPacket.Reset(epoch));
    }

    private void sendBatch() {
        boolean active = status.active() || !promptedQuestions.isEmpty();
        sendPacket.accept(new ReplicaPacket.Batch(epoch, nextSentSequence++, active, outbox, readSendTime.getAsLong()));
        outbox = new ArrayList<>();
        outboxFrameCount = 0;
        promptedQuestions.clear();
        heartbeatDueAt = clock.getServiceTime() + Timeouts.getHeartbeatMicros(active);
    }
}
