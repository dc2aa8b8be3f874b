package io.fairbuzz.core.primary.commit;

import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.log.LogEntry;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.timing.LeakyBucket;
import io.fairbuzz.core.timing.Timeouts;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Groups a primary's records into entries, and defers every visible effect until the records before it are committed.
 * Callbacks run in log order, each right after its record is applied, so they see exactly that committed state.
 */
public final class CommitPipeline {
    /** An entry costs far more than a record, so records that no room is waiting for are collected for this long. */
    private static final long LAZY_DELAY_MICROS = 100_000;

    /** The same for an entry that holds only departures, and delays no reply. */
    private static final long DEPARTURE_DELAY_MICROS = 500_000;

    /**
     * In a stream of joins or rulings, one entry carries all that arrive within an interval. That grows with
     * the shard's seats, because only a busy node gains more from fewer entries than its rooms lose by waiting.
     */
    private static final long PACED_INTERVAL_MICROS_PER_SEAT = 10;

    private static final long MIN_PACED_INTERVAL_MICROS = 10_000;
    private static final long MAX_PACED_INTERVAL_MICROS = 30_000;

    private static final int PACED_BURST_COUNT = 3;

    /** The interval for openings. It is shorter, because a node has nothing else to do until it has enough prompts to write. */
    private static final long OPENING_INTERVAL_MICROS_PER_SEAT = 1;

    private static final long MIN_OPENING_INTERVAL_MICROS = 4_000;
    private static final long MAX_OPENING_INTERVAL_MICROS = 12_000;

    /** Further records wait for a commit, which makes entries larger as load grows. */
    private static final int MAX_ENTRIES_IN_FLIGHT = 2;

    /** An entry is proposed at once when it reaches this size, which a replica applies in a few milliseconds. */
    private static final int FULL_ENTRY_BYTES = 64 * 1024;

    /** The same for joins, whose records are small, but each read and write the store. */
    private static final int FULL_ENTRY_JOIN_COUNT = 256;

    /** With this many uncommitted entries, the primary refuses host requests. */
    private static final int OVERLOAD_ENTRY_COUNT = 256;

    /** Runs after a record is applied. */
    public interface Completion {
        void complete(boolean effective);
    }

    /** {@code recordCount} is the number of records proposed up to the entry's end. */
    private record AppendedEntry(long recordCount, long appendedAt, ByteBuffer bytes, List<LogRecord> records) {}

    private record Callback(long recordCount, Completion completion) {}

    private record Decision(LogRecord record, Runnable action, long term) implements Completion {
        @Override
        public void complete(boolean effective) {
            if (!effective) {
                throw new IllegalStateException("the state machine rejected " + record + " of term=" + term);
            }
            action.run();
        }
    }

    private final ReplicaEnvironment environment;
    private final long term;
    private final IntSupplier seatCount;
    private final Queue<Callback> callbacks = new ArrayDeque<>();

    private final Queue<AppendedEntry> uncommitted = new ArrayDeque<>();

    private @Nullable BinaryWriter openEntry;
    private List<LogRecord> openEntryRecords = new ArrayList<>();
    private long openEntryStartedAt;
    private long openEntryDueAt;
    private int openEntryJoinCount;
    private final LeakyBucket entryRate = new LeakyBucket((PACED_BURST_COUNT + 1) * MAX_PACED_INTERVAL_MICROS);
    private long lastAppendedAt = Long.MIN_VALUE;
    private long proposedCount;
    private long appliedCount;
    /** The {@link #proposedCount} after the last removal or erasure of a player. */
    private long lastRemovalCount;

    public CommitPipeline(ReplicaEnvironment environment, long term, IntSupplier seatCount) {
        this.seatCount = seatCount;
        this.environment = environment;
        this.term = term;
    }

    public void proposeRecord(LogRecord record) {
        // This stops one primary. Once committed, the record would stop every replica that cannot read it.
        if (record.getProtocolVersion() > environment.getProtocolVersion()) {
            throw new IllegalStateException(record.getClass().getSimpleName() + " needs protocolVersion="
                    + record.getProtocolVersion() + ", but some member reads only " + environment.getProtocolVersion());
        }
        if (openEntry == null) {
            openEntry = LogEntry.startEntry(term);
            openEntryStartedAt = environment.readClock();
            openEntryDueAt = openEntryStartedAt + DEPARTURE_DELAY_MICROS;
        }
        if (!(record instanceof LogRecord.UnseatPlayer || record instanceof LogRecord.ReleaseSeat)) {
            requestLazyCommit();
        }
        proposedCount++;
        LogRecord content = record.unwrapRecord();
        if (content instanceof LogRecord.RemovePlayer || content instanceof LogRecord.StartPlayerErasure) {
            lastRemovalCount = proposedCount;
        }
        openEntryRecords.add(record);
        LogEntry.appendRecord(openEntry, record);
        if (openEntry.getSize() >= FULL_ENTRY_BYTES) {
            appendEntry(openEntry);
        }
    }

    public void proposeRecord(LogRecord record, Completion completion) {
        proposeRecord(record);
        addCallback(completion);
    }

    /** Proposes a record that the primary has already acted on, so that the state machine must accept it. */
    public void proposeDecision(LogRecord record, Runnable action) {
        proposeRecord(record, new Decision(record, action, term));
    }

    /** Runs {@code action} once every record proposed so far is committed, which may be now. */
    public void runAfterCommit(Runnable action) {
        if (isIdle()) {
            action.run();
        } else {
            addCallback(_ -> action.run());
        }
    }

    /** Ends the lazy delay of the records proposed so far. */
    public void expediteCommit() {
        openEntryDueAt = Long.MIN_VALUE;
    }

    /** Call for each join or ruling. Like {@link #expediteCommit}, unless entries already follow each other faster than the paced interval. */
    public void requestPacedCommit() {
        long intervalMicros = getPacedIntervalMicros();
        long pacedAt =
                Math.min(entryRate.getTimeAtLevel(PACED_BURST_COUNT * intervalMicros), lastAppendedAt + intervalMicros);
        openEntryDueAt = Math.min(openEntryDueAt, pacedAt);
        if (openEntry != null && ++openEntryJoinCount == FULL_ENTRY_JOIN_COUNT) {
            appendEntry(openEntry);
        }
    }

    /** Call for each opening. Like {@link #expediteCommit}, unless an entry has just been appended. */
    public void requestOpeningCommit() {
        long intervalMicros = Math.clamp(
                seatCount.getAsInt() * OPENING_INTERVAL_MICROS_PER_SEAT,
                MIN_OPENING_INTERVAL_MICROS,
                MAX_OPENING_INTERVAL_MICROS);
        openEntryDueAt = Math.min(openEntryDueAt, lastAppendedAt + intervalMicros);
    }

    /** Proposes the open entry if it is due. Returns the time of the next call, unless a commit comes first. */
    public long flush(long now) {
        if (openEntry == null || uncommitted.size() >= MAX_ENTRIES_IN_FLIGHT) {
            return Timeouts.NEVER;
        }
        if (now < openEntryDueAt) {
            return openEntryDueAt;
        }
        appendEntry(openEntry);
        return Timeouts.NEVER;
    }

    /** Returns the records of the oldest uncommitted entry if {@code bytes} is its encoding, and otherwise null. */
    public @Nullable List<LogRecord> findProposedRecords(byte[] bytes) {
        AppendedEntry oldest = uncommitted.peek();
        return oldest != null && Arrays.equals(oldest.bytes().array(), bytes) ? oldest.records() : null;
    }

    public void onRecordApplied(boolean effective) {
        if (++appliedCount == uncommitted.element().recordCount()) {
            uncommitted.remove();
        }
        while (!callbacks.isEmpty() && callbacks.element().recordCount() == appliedCount) {
            callbacks.remove().completion().complete(effective);
        }
    }

    private void addCallback(Completion completion) {
        callbacks.add(new Callback(proposedCount, completion));
        requestLazyCommit();
    }

    private void requestLazyCommit() {
        openEntryDueAt = Math.min(openEntryDueAt, openEntryStartedAt + LAZY_DELAY_MICROS);
    }

    private long getPacedIntervalMicros() {
        return Math.clamp(
                seatCount.getAsInt() * PACED_INTERVAL_MICROS_PER_SEAT,
                MIN_PACED_INTERVAL_MICROS,
                MAX_PACED_INTERVAL_MICROS);
    }

    /** Scans the proposed records that are not applied yet. */
    public boolean hasPendingRecord(Predicate<LogRecord> filter) {
        AppendedEntry oldest = uncommitted.peek();
        return Stream.concat(uncommitted.stream().flatMap(entry -> entry.records().stream()), openEntryRecords.stream())
                .skip(
                        oldest == null
                                ? 0
                                : appliedCount
                                        - oldest.recordCount()
                                        + oldest.records().size())
                .map(LogRecord::unwrapRecord)
                .anyMatch(filter);
    }

    /** Returns whether the player's removal or erasure is proposed, but not applied yet. */
    public boolean hasPendingRemoval(String roomId, String playerId) {
        return appliedCount < lastRemovalCount
                && hasPendingRecord(List.of(
                        new LogRecord.RemovePlayer(roomId, playerId),
                        new LogRecord.StartPlayerErasure(roomId, playerId))::contains);
    }

    public boolean isIdle() {
        return appliedCount == proposedCount && callbacks.isEmpty();
    }

    public boolean isStalled(long now) {
        return !uncommitted.isEmpty() && now - uncommitted.element().appendedAt() > Timeouts.COMMIT_STALL_MICROS;
    }

    public boolean isOverloaded() {
        return uncommitted.size() >= OVERLOAD_ENTRY_COUNT;
    }

    private void appendEntry(BinaryWriter entry) {
        openEntry = null;
        openEntryJoinCount = 0;
        long now = environment.readClock();
        entryRate.addCost(getPacedIntervalMicros(), now);
        lastAppendedAt = now;
        byte[] bytes = environment.getProtocolVersion() >= NodeProtocol.VERSION_6
                ? LogEntry.prependTime(entry.toByteArray(), environment.readEpochMillis())
                : entry.toByteArray();
        uncommitted.add(new AppendedEntry(proposedCount, now, ByteBuffer.wrap(bytes), openEntryRecords));
        openEntryRecords = new ArrayList<>();
        environment.appendEntry(term, bytes);
    }
}
