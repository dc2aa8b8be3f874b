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
 * the primary, which copies the latest into the log ahead of an opening. The question then opened after that reading.
 */
final class QuestionAges {
    private static final long MARK_INTERVAL_MICROS = 500_000;

    private final ReplicaEnvironment environment;
    private final Map<String, QuestionAge> agesByRoom = new HashMap<>();
    /** On the primary, the readings that are not in the log yet, by node. */
    private final Map<String, LogRecord.MarkClock> receivedReadings = new LinkedHashMap<>();
    /** This replica's latest reading that precedes the proposal of every record applied from now on. */
    private @Nullable Long loggedReading;

    private @Nullable String markedLeader;
    private long nextMarkAt = Long.MIN_VALUE;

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
        receivedReadings.put(nodeId, new LogRecord.MarkClock(packet.clockId(), packet.reading()));
    }

    /** Call before proposing an opening. */
    void proposeReadings(CommitPipeline pipeline) {
        receivedReadings.values().forEach(pipeline::proposeRecord);
        receivedReadings.clear();
    }
}
