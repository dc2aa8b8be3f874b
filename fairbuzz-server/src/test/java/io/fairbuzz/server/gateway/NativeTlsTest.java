package io.fairbuzz.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.player.ClientMessage;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class NativeTlsTest extends SocketServerFixture {
    private static final ClientMessage PASS = new ClientMessage.Pass(1);

    private boolean splitsRecords;
    private boolean corruptsRecords;
    private SSLSocket tlsSocket;

    NativeTlsTest() {
        super(true, true);
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
    void readsARecordThatArrivesByteByByte(String protocol) throws Exception {
        RawWebSocket client = joinPlayer(protocol);
        splitsRecords = true;
        client.sendMessage(PASS);
        assertThat(arrivals.take().message()).isEqualTo(PASS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
    void aCorruptRecordClosesOnlyItsConnection(String protocol) throws Exception {
        RawWebSocket other = joinPlayer();
        RawWebSocket client = joinPlayer(protocol);
        corruptsRecords = true;
        client.sendMessage(new ClientMessage.Pass(2));
        clientCloseCodes.take();
        other.sendMessage(PASS);
        assertThat(arrivals.take().message()).isEqualTo(PASS);
        assertThat(clientCloseCodes).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = "TLSv1.3")
    void continuesAfterAKeyUpdate(String protocol) throws Exception {
        RawWebSocket client = joinPlayer(protocol);
        tlsSocket.startHandshake();
        client.sendMessage(PASS);
        assertThat(arrivals.take().message()).isEqualTo(PASS);
        PlayerChannel channel = channels.take();
        loop.execute(() -> channel.sendMessage(WELCOME));
        assertThat(client.readMessage()).isEqualTo(WELCOME);
    }

    private RawWebSocket joinPlayer(String protocol) throws Exception {
        Socket socket = new Socket() {
            @Override
            public OutputStream getOutputStream() throws IOException {
                return new FilterOutputStream(super.getOutputStream()) {
                    @Override
                    public void write(byte[] bytes, int offset, int length) throws IOException {
                        if (corruptsRecords) {
                            bytes[offset + length - 1] ^= 1;
                        }
                        int stepBytes = splitsRecords ? 1 : length;
                        for (int index = 0; index < length; index += stepBytes) {
                            out.write(bytes, offset + index, stepBytes);
                            LockSupport.parkNanos(2_000_000);
                        }
                    }
                };
            }
        };
        socket.connect(server.getLocalAddress());
        tlsSocket = TestTls.wrapClientSocket(socket);
        tlsSocket.setEnabledProtocols(new String[] {protocol});
        RawWebSocket client = new RawWebSocket(tlsSocket).upgradeConnection();
        clients.add(client);
        client.sendMessage(JOIN);
        assertThat(client.readMessage()).isEqualTo(WELCOME);
        return client;
    }
}
