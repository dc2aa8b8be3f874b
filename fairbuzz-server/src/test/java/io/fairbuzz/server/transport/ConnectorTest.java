package io.fairbuzz.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ConnectorTest {
    @Test
    void attemptsKeepAnAddressOfANameUntilItFails() {
        Connector connector = new Connector(null, _ -> null, null);
        InetAddress[] hosts = {InetAddress.ofLiteral("127.0.0.1"), InetAddress.ofLiteral("127.0.0.2")};
        List<InetAddress> dialedHosts = new ArrayList<>();

        for (boolean connects : List.of(false, true, false, true)) {
            ChannelPromise attempt = new EmbeddedChannel().newPromise();
            dialedHosts.add(connector.selectHost(InetSocketAddress.createUnresolved("n1", 1), hosts, attempt));
            if (connects) {
                attempt.setSuccess();
            } else {
                attempt.setFailure(new ConnectException());
            }
        }

        assertThat(dialedHosts).containsExactly(hosts[0], hosts[1], hosts[1], hosts[0]);
    }

    @Test
    void singleRequestTriesEachAddressOfANameOnce() throws Exception {
        Connector connector = new Connector(null, _ -> null, null);
        InetSocketAddress address = InetSocketAddress.createUnresolved("n1", 1);
        InetAddress[] hosts = {InetAddress.ofLiteral("127.0.0.1"), InetAddress.ofLiteral("127.0.0.2")};
        List<InetAddress> dialedHosts = new ArrayList<>();

        CompletableFuture<byte[]> response = connector.tryEachHost(address, () -> {
            ChannelPromise attempt = new EmbeddedChannel().newPromise();
            dialedHosts.add(connector.selectHost(address, hosts, attempt));
            attempt.setFailure(new ConnectException());
            return CompletableFuture.failedFuture(
                    new TransportException(TransportException.Reason.CONNECTION_REFUSED, "refused"));
        });

        assertThat(response).isCompletedExceptionally();
        assertThat(dialedHosts).containsExactly(hosts);
    }
}
