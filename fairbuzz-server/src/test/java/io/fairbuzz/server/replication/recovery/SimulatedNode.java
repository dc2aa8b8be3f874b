package io.fairbuzz.server.replication.recovery;

import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.server.replication.storage.StoredValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/** One node ID of a {@link GroupSimulation}, with the machines and disks that it has used. */
final class SimulatedNode {
    /** {@code members} is null in a data entry. {@code id} is unique in a simulation. */
    record Entry(long id, LogPosition position, List<String> members, List<String> oldMembers) {}

    /** Every write is durable at once. The commit position is written late, as by {@code CommitFile}. */
    static final class Disk {
        long term;
        String votedFor;
        LogPosition commitPosition = LogPosition.EMPTY;
        List<String> cachedReplicas;
        final List<Entry> log = new ArrayList<>();
        private final Map<Class<?>, Object> values = new HashMap<>();

        Disk(List<String> cachedReplicas) {
            this.cachedReplicas = cachedReplicas;
        }

        Disk createCopy() {
            Disk copy = new Disk(cachedReplicas);
            copy.term = term;
            copy.votedFor = votedFor;
            copy.commitPosition = commitPosition;
            copy.log.addAll(log);
            copy.values.putAll(values);
            return copy;
        }

        <T> StoredValue<T> openValue(Class<T> type) {
            return new StoredValue<>() {
                @Override
                public T read() {
                    return type.cast(values.get(type));
                }

                @Override
                public void write(T value) {
                    values.put(type, value);
                }

                @Override
                public void delete() {
                    values.remove(type);
                }
            };
        }
    }

    /** A machine's shared memory. */
    static final class Memory {
        private WatermarkStore.Content content = WatermarkStore.Content.EMPTY;

        private long writeMillis;

        WatermarkStore openStore(LongSupplier clock) {
            long ageMillis = clock.getAsLong() - writeMillis;
            WatermarkStore.Content previous = content;
            return new WatermarkStore() {
                @Override
                public Content getPreviousContent() {
                    return previous;
                }

                @Override
                public long getPreviousContentAgeMillis() {
                    return ageMillis;
                }

                @Override
                public void writeWatermark(long term, LogPosition position) {
                    writeContent(new Content(
                            term,
                            position,
                            content.incarnations(),
                            content.witnesses(),
                            content.lastIncarnation(),
                            content.memberCount(),
                            content.clusterId()));
                }

                @Override
                public void writeContent(Content next) {
                    writeMillis = clock.getAsLong();
                    content = new Content(
                            next.term(),
                            next.position(),
                            List.copyOf(next.incarnations()),
                            next.witnesses(),
                            next.lastIncarnation(),
                            next.memberCount(),
                            next.clusterId());
                }

                @Override
                public void close() {}
            };
        }
    }

    record Machine(Disk disk, Memory memory) {}

    final String id;
    final List<Disk> diskCopies = new ArrayList<>();
    final List<Machine> formerMachines = new ArrayList<>();
    Disk disk;
    Memory memory = new Memory();

    /** Null while the node is stopped. */
    SimulatedReplica replica;

    boolean lost;

    /** Whether the disk was replaced by an old or empty one, and has not caught up since. */
    boolean diskOld;

    SimulatedNode(String id, List<String> cachedReplicas) {
        this.id = id;
        disk = new Disk(cachedReplicas);
    }
}
