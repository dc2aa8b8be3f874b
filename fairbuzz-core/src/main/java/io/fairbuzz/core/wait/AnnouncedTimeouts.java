package io.fairbuzz.core.wait;

import io.fairbuzz.core.stream.GatewayPacket;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What gateways have told one replica about clients that dial later than usual. It outlasts terms and streams. */
public final class AnnouncedTimeouts {
    /** Exceeds the announcements' interval plus the longest timeout that follows a gateway's freeze. */
    private static final long RETENTION_MICROS = 60_000_000;

    /** The maximum of the values that were recorded within {@link #RETENTION_MICROS}, or 0. */
    static final class RecentMaximum {
        private final NavigableMap<Long, Long> expiryTimesByValue = new TreeMap<>();

        private void recordValue(long value, long now) {
            expiryTimesByValue.headMap(value).clear();
            expiryTimesByValue.put(value, now + RETENTION_MICROS);
        }

        long getValue(long now) {
            expiryTimesByValue.values().removeIf(expiresAt -> expiresAt <= now);
            return expiryTimesByValue.isEmpty() ? 0 : expiryTimesByValue.lastKey();
        }
    }

    final RecentMaximum pingExtensionMicros = new RecentMaximum();
    final RecentMaximum soleConnectionExtensionMicros = new RecentMaximum();

    private long extendedUntil = Long.MIN_VALUE;

    public void recordAnnouncement(GatewayPacket.ExtendedTimeouts announcement, long now) {
        extendedUntil = now + RETENTION_MICROS;
        pingExtensionMicros.recordValue(announcement.pingExtensionMicros(), now);
        soleConnectionExtensionMicros.recordValue(announcement.soleConnectionExtensionMicros(), now);
    }

    /** Returns whether some client of the shard may have extended timeouts. */
    boolean areExtended(long now) {
        return now < extendedUntil;
    }
}
