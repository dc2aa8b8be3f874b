package io.fairbuzz.core.primary;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.link.GatewayPacket;
import io.fairbuzz.core.link.ReplicaPacket;
import io.fairbuzz.core.log.LogEntry;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.ShardState;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a shard: the committed state and, while this node leads, the primary. One thread calls this class,
 * and calls {@link #flush} after each group of inputs.
 */
public final class ShardReplica {

    private final ReplicaEnvironment environment;
    private final ShardState state;
    private final boolean readOnly;

    /** When this replica applied the opening of each room's open question; it yields an underestimate of the age. */
    private final Map<String, Long> openedAtByRoom = new HashMap<>();

    private @Nullable Primary primary;

    /** Since when the archive has had unfinished writes, or {@link Long#MAX_VALUE}. */
    private long writesPendingSince = Long.MAX_VALUE;

    /** {@code readOnly} marks a shard that holds a restored backup. */
    public ShardReplica(ReplicaEnvironment environment, ShardState state, boolean readOnly) {
        this.environment = environment;
        this.state = state;
        this.readOnly = readOnly;
    }

    /** Applies an entry that was committed in {@code term}. An entry that was decided in another term has no effect.
     * A {@code replayed} entry may be old, so it says nothing of a question's age. */
    public void applyEntry(long term, byte[] bytes, boolean replayed) {
        LogEntry entry = LogEntry.decode(bytes);
        if (primary != null && primary.getTerm() != term) {
            stopLeading();
        }
        if (entry.term() != term) {
            return;
        }
        long now = environment.readClock();

        for (LogRecord record : entry.records()) {
            boolean effective = primary == null ? state.applyRecord(record) : primary.applyRecord(record);
            if (effective && record instanceof LogRecord.OpenQuestion open && !replayed) {
                openedAtByRoom.put(open.roomId(), now);
            } else if (effective && record instanceof LogRecord.Ruling ruling) {
                openedAtByRoom.remove(ruling.roomId());
            }
        }
    }

    /** Becomes the primary. Requires that every entry of earlier terms has been applied. */
    public void startLeading(long term) {
        stopLeading();
        primary = new Primary(new PrimaryContext(environment, state, term, readOnly), openedAtByRoom);
    }

    /** Discards every uncommitted decision. Gateways replay to the next primary, and hosts retry. */
    public void stopLeading() {
        if (primary != null) {
            primary.stop();
            primary = null;
        }
    }

    public void receivePacket(String fromNodeId, long gatewayId, GatewayPacket packet) {
        if (primary != null && packet instanceof GatewayPacket.Probe) {
            primary.receiveProbe(gatewayId);
        }
        switch (packet) {
            case GatewayPacket.Probe _ ->
                environment.sendPacket(
                        fromNodeId,
                        gatewayId,
                        new ReplicaPacket.ProbeReply(
                                primary == null ? 0 : primary.getTerm(), environment.findLeader()));
            case GatewayPacket.Batch batch -> {
                if (primary == null
                        || batch.term() != primary.getTerm()
                        || !primary.receiveBatch(fromNodeId, gatewayId, batch)) {
                    environment.sendPacket(fromNodeId, gatewayId, new ReplicaPacket.Reset(batch.epoch()));
                }
            }
        }
    }

    /** Handles a request for which {@link io.fairbuzz.core.host.HostQueries#needsPrimary} holds. Returns false
     * unless this replica is the primary, which calls {@code reply} once. */
    public boolean submitRequest(HostRequest request, Consumer<HostReply> reply) {
        if (primary != null) {
            primary.submitRequest(request, reply);
        }
        return primary != null;
    }

    /** Runs the due timers, sends the queued messages, proposes the queued records, and returns the microseconds until the next call is due. */
    public long flush() {
        long intervalMicros = primary == null ? Long.MAX_VALUE : primary.flush();
        return Math.min(intervalMicros, continueArchiveWrites());
    }

    public boolean isLeading() {
        return primary != null;
    }

    public ShardState getState() {
        return state;
    }

    /** Returns the microseconds until the next step is due. */
    private long continueArchiveWrites() {
        if (state.getArchive().hasUnfinishedWrites()) {
            writesPendingSince = Math.min(writesPendingSince, environment.readClock());
            long delayMicros = environment.getBackgroundDelayMicros(writesPendingSince);
            if (delayMicros > 0 || state.getArchive().continueWrites()) {
                return delayMicros;
            }
        }
        writesPendingSince = Long.MAX_VALUE;
        return Long.MAX_VALUE;
    }
}
