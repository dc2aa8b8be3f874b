package io.fairbuzz.core.primary;

import io.fairbuzz.core.link.GatewayPacket;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.timing.QuestionAge;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one replica knows of the ages of open questions, on its own clock, for the time when it becomes the primary.
 *
 * <p>A question opened before the replica applied it. For the opposite bound, a follower sends readings of its clock to
 * the primary, which advances each by the time that it has held it, and logs them ahead of an opening. The question then opened after that reading.
 */
final class QuestionAges {
    private static final long MARK_INTERVAL_MICROS = 500_000;
    /** The openings of one burst share a reading. */
    private static final long PROPOSAL_INTERVAL_MICROS = 5_000;
    /** Drops the readings of a replica that has been removed. */
    private static final long MAX_READING_AGE_MICROS = 10_000_000;
    /** Two clocks differ in rate by less than one part in this many. */
    private static final long DRIFT_DIVISOR = 500;

    private record ReceivedReading(GatewayPacket.ClockReading packet, long receivedAt) {}

    private final ReplicaEnvironment environment;
    private final Map<String, QuestionAge> agesByRoom = new HashMap<>();
    /** On the primary, the last reading of each node. */
    private final Map<String, ReceivedReading> receivedReadings = new LinkedHashMap<>();
    /** This replica's latest reading that precedes the proposal of every record applied from now on. */
    private @Nullable Long loggedReading;

    private @Nullable String markedLeader;
    private long nextMarkAt = Long.MIN_VALUE;
    private long nextProposalAt = Long.MIN_VALUE;

    QuestionAges(ReplicaEnvironment environment) {
        this.environment = environment;
    }

    QuestionAge getAge(String roomId, long now) {
        return agesByRoom.getOrDefault(roomId, QuestionAge.createUnknown(now));
    }

    /** Observes a record that took effect. A {@code replayed} record may be old, so it says nothing of a question's age. */
    void observeRecord(LogRecord record, boolean replayed, long now) {
        if (record instanceof LogRecord.MarkClock mark && mark.clockId() == environment.getClockId()) {
            loggedReading = mark.reading();
        } else if (record instanceof LogRecord.OpenQuestion open && !replayed) {
            agesByRoom.put(open.roomId(), QuestionAge.createInherited(loggedReading, now));
        } else if (record instanceof LogRecord.Ruling ruling) {
            agesByRoom.remove(ruling.roomId());
        }
    }

    /** Sends a reading to the leader, which may be this replica, if one is due. Returns the microseconds until the next. */
    long sendDueReading() {
        long now = environment.readClock();
        if (now >= nextMarkAt || markedLeader == null) {
            nextMarkAt = now + MARK_INTERVAL_MICROS;
            markedLeader = environment.findLeader();
            if (markedLeader != null) {
                environment.sendToReplica(markedLeader, new GatewayPacket.ClockReading(environment.getClockId(), now));
            }
        }
        return nextMarkAt - now;
    }

    void receiveReading(String nodeId, GatewayPacket.ClockReading packet) {
        receivedReadings.put(nodeId, new ReceivedReading(packet, environment.readClock()));
    }

    /** Returns the latest time at which a replica has missed a reading that is now overdue, or {@link Long#MIN_VALUE}. */
    long findLastReplicaFailure(long now) {
        long failedAt = Long.MIN_VALUE;
        for (ReceivedReading received : receivedReadings.values()) {
            if (now - received.receivedAt() > 3 * MARK_INTERVAL_MICROS) {
                failedAt = Math.max(failedAt, received.receivedAt() + MARK_INTERVAL_MICROS);
            }
        }
        return failedAt;
    }

    /** Call before proposing an opening. */
    void proposeReadings(CommitPipeline pipeline) {
        long now = environment.readClock();
        if (now < nextProposalAt) {
            return;
        }
        nextProposalAt = now + PROPOSAL_INTERVAL_MICROS;
        receivedReadings.values().removeIf(received -> now - received.receivedAt() > MAX_READING_AGE_MICROS);
        for (ReceivedReading received : receivedReadings.values()) {
            long heldMicros = now - received.receivedAt();
            pipeline.proposeRecord(new LogRecord.MarkClock(
                    received.packet().clockId(),
                    received.packet().reading() + heldMicros - heldMicros / DRIFT_DIVISOR));
        }
    }
}
