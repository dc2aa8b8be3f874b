package io.fairbuzz.server.memory;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Divides the process's current limit of open files. */
public final class FileDescriptorLimit {
    private static final long MIN_RESERVED_COUNT = 512;

    private FileDescriptorLimit() {}

    /** Returns how many descriptors the client port may use by default. */
    public static long computeClientCount() {
        return getMaxCount() - computeReservedCount();
    }

    /** Returns how many descriptors are left to storage and other nodes. */
    public static long computeReservedCount() {
        long maxCount = getMaxCount();
        return Math.min(maxCount / 2, Math.max(MIN_RESERVED_COUNT, maxCount / 25));
    }

    private static long getMaxCount() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Long.MAX_VALUE;
    }
}
