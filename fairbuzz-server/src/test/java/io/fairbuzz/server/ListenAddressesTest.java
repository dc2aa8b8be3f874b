package io.fairbuzz.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.server.config.HostPort;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ListenAddressesTest {
    @Test
    void localAddressNeedsNoWait() {
        assertThat(ListenAddresses.waitForAddress("peer.listen", new HostPort("127.0.0.1", 7401), Duration.ZERO))
                .isEqualTo(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 7401));
    }

    /** The JDK refuses this malformed literal without a DNS query. */
    @Test
    void unresolvedHostIsRefusedOnlyAfterTheTimeout() {
        Duration timeout = Duration.ofMillis(200);
        long startNanos = System.nanoTime();

        assertThatThrownBy(() -> ListenAddresses.waitForAddress("peer.listen", new HostPort("[:::]", 7401), timeout))
                .hasMessageContainingAll("peer.listen", "unknown host");

        assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(timeout.toNanos());
    }
}
