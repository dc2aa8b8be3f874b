package io.fairbuzz.server;

import io.fairbuzz.server.config.ConfigException;
import io.fairbuzz.server.config.HostPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits for the addresses that a node listens on. After a boot, DNS or a network interface can start later than the node. */
final class ListenAddresses {
    private static final Logger LOGGER = LoggerFactory.getLogger(ListenAddresses.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

    private ListenAddresses() {}

    /** Returns the value of setting {@code key} once its host resolves to an address of this machine. Throws after {@code timeout}. */
    static InetSocketAddress waitForAddress(String key, HostPort value, Duration timeout) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (int attemptIndex = 0; ; attemptIndex++) {
            InetSocketAddress address = value.resolveAddress();
            String problem = findProblem(address);
            if (problem == null) {
                return address;
            }
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new ConfigException(key, value, problem);
            }
            if (attemptIndex == 0) {
                LOGGER.warn(
                        "Cannot listen on {}={} yet: {}. Retrying for {} s", key, value, problem, timeout.toSeconds());
            }
            LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
        }
    }

    private static @Nullable String findProblem(InetSocketAddress address) {
        if (address.isUnresolved()) {
            return "unknown host";
        }
        try (var _ = new ServerSocket(0, 1, address.getAddress())) {
            return null;
        } catch (IOException exception) {
            return exception.toString();
        }
    }
}
