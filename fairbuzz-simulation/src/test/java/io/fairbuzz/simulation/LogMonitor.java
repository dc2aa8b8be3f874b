package io.fairbuzz.simulation;

import io.fairbuzz.core.log.LogEntry;
import io.fairbuzz.core.log.LogRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** What the replicas have committed: the only input of the checks that no client can observe. */
final class LogMonitor {
    private record Slot(int shard, long index) {}

    /** Gets each record at its first commit, whether or not it has an effect. */
    Consumer<LogRecord> commitListener = _ -> {};

    private final Map<Slot, RaftDisk.Entry> committedEntries = new HashMap<>();
    private final Map<String, Integer> lastRuledByRoom = new HashMap<>();
    private Slot firstDivergence;

    void recordCommit(int shard, RaftDisk.Entry entry) {
        Slot slot = new Slot(shard, entry.position.index());
        RaftDisk.Entry earlier = committedEntries.put(slot, entry);
        if (earlier == entry) {
            return;
        }
        if (earlier != null && firstDivergence == null) {
            firstDivergence = slot;
        }
        if (entry.data.length > 0) {
            for (LogRecord record : LogEntry.decode(entry.data).records()) {
                commitListener.accept(record);
                if (record instanceof LogRecord.Ruling ruling) {
                    lastRuledByRoom.merge(ruling.roomId(), ruling.question(), Math::max);
                }
            }
        }
    }

    int getLastRuledQuestion(String roomId) {
        return lastRuledByRoom.getOrDefault(roomId, 0);
    }

    /** Called at the end of a run, so that a divergence that clients can observe is reported by its effect. */
    void checkAgreement() {
        Check.P1_REPLICAS_ARE_IDENTICAL.require(
                firstDivergence == null, () -> "two entries were committed at " + firstDivergence);
    }
}
