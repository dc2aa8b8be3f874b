package io.fairbuzz.server.storage;

import java.nio.file.Path;

/** The space of the file system that holds a data directory. */
public record DiskSpace(long freeBytes, long totalBytes) {
    private static final double MIN_FREE_FRACTION = 0.1;

    /** A small disk needs room for compactions. On a large one, the upper bound lasts for hours at full load. */
    private static final long MIN_RESERVE_BYTES = 1L << 30;

    private static final long MAX_RESERVE_BYTES = 20L << 30;

    public static DiskSpace measureSpace(Path directory) {
        return new DiskSpace(
                directory.toFile().getUsableSpace(), directory.toFile().getTotalSpace());
    }

    public boolean isLow() {
        return freeBytes < Math.clamp((long) (totalBytes * MIN_FREE_FRACTION), MIN_RESERVE_BYTES, MAX_RESERVE_BYTES);
    }
}
