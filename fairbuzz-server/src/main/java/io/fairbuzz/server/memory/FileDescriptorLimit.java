package io.fairbuzz.server.memory;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.slf4j.LoggerFactory;

/** Divides the process's current limit of open files. */
public final class FileDescriptorLimit {
    private static final long MIN_RESERVED_COUNT = 512;

    /** For the libraries, the event loops and other nodes. */
    private static final long BASE_COUNT = 256;

    /** A large store keeps 128 files open, and a log about 10. */
    private static final long COUNT_PER_REPLICA = 140;

    private FileDescriptorLimit() {}

    /** Returns how many descriptors the client port may use by default, on a node with {@code replicaCount} replicas of shards. */
    public static long computeClientCount(int replicaCount) {
        long maxCount = getMaxCount();
        long clientCount = computeClientCount(maxCount, replicaCount);
        if (maxCount - clientCount < computeStorageCount(replicaCount)) {
            LoggerFactory.getLogger(FileDescriptorLimit.class)
                    .warn(
                            "The open-file limit is {}, but {} large replicas need {} files without any client; raise it",
                            maxCount,
                            replicaCount,
                            computeStorageCount(replicaCount));
        }
        return clientCount;
    }

    /** Clients keep an eighth of {@code maxCount}, so that a node with little data can serve. */
    static long computeClientCount(long maxCount, int replicaCount) {
        long reservedCount = Math.max(computeReservedCount(maxCount), computeStorageCount(replicaCount));
        return Math.max(maxCount / 8, maxCount - reservedCount);
    }

    private static long computeStorageCount(int replicaCount) {
        return BASE_COUNT + COUNT_PER_REPLICA * replicaCount;
    }

    /** Returns how many descriptors are at least left to storage and other nodes. */
    public static long computeReservedCount() {
        return computeReservedCount(getMaxCount());
    }

    private static long computeReservedCount(long maxCount) {
        return Math.min(maxCount / 2, Math.max(MIN_RESERVED_COUNT, maxCount / 25));
    }

    private static long getMaxCount() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }
}
