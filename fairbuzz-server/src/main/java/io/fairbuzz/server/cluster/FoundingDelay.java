package io.fairbuzz.server.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;

/**
 * How long founders with empty disks listen for the heartbeats of an existing cluster. A first start usually follows {@code cluster init}
 * soon, whereas emptied founders have old keys. See journal/decisions/indistinguishable-origins.md.
 */
final class FoundingDelay {
    /** Exceeds the 30 s for which a member caches a founder's former IP address, plus an election. */
    static final Duration MAX_DELAY = Duration.ofMinutes(1);

    private static final int AGE_DIVISOR = 60;

    private FoundingDelay() {}

    /** Returns one second for each minute since the authority's certificate in {@code tlsDirectory} was written. */
    static Duration computeDelay(Path tlsDirectory, Instant now) throws IOException {
        Instant writeTime =
                Files.getLastModifiedTime(tlsDirectory.resolve("ca.crt")).toInstant();
        return Duration.ofMillis(
                Math.clamp(Duration.between(writeTime, now).toMillis() / AGE_DIVISOR, 0, MAX_DELAY.toMillis()));
    }
}
