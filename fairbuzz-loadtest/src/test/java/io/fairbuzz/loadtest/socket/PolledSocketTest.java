package io.fairbuzz.loadtest.socket;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.client.player.WebSocketConnector;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ServerMessage;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class PolledSocketTest implements Connection.Listener {
    private static final String PING_PAYLOAD = "{\"type\":\"ping\",\"id\":1,\"next_ms\":5}";
    private static final String PING_FRAME = "\u0081" + (char) PING_PAYLOAD.length() + PING_PAYLOAD;
    private static final ServerMessage PING = new ServerMessage.Ping(1, 5);

    private final EventLoop eventLoop = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()).next();
    private final SocketPoller poller =
            new SocketPoller(new WebSocketConnector(eventLoop), PolledSocketTest::getTimeMicros);
    private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
    private PolledSocket socket;
    private Socket peer;
    private volatile long arrivalMicros;

    @BeforeEach
    void completeHandshake() throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            socket = eventLoop
                    .submit(() -> poller.openConnection("ws://127.0.0.1:" + listener.getLocalPort(), this))
                    .get();
            peer = listener.accept();
        }
        peer.setTcpNoDelay(true);
        String key = new BufferedReader(new InputStreamReader(peer.getInputStream(), ISO_8859_1))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .filter(line -> line.regionMatches(true, 0, "sec-websocket-key: ", 0, 19))
                .toList()
                .getFirst()
                .substring(19);
        byte[] hash = MessageDigest.getInstance("SHA-1")
                .digest((key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11").getBytes(ISO_8859_1));
        writeText("HTTP/1.1 101 OK\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: "
                + Base64.getEncoder().encodeToString(hash) + "\r\n\r\n");
        assertThat(events.take()).isEqualTo("open");
    }

    @AfterEach
    void closeSockets() throws IOException {
        peer.close();
        eventLoop.parent().shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
        poller.close();
    }

    @Test
    void lateReadKeepsTheArrivalTime() throws Exception {
        // The kernel enables timestamps asynchronously, so the first frames may have none.
        long writeStartedAt;
        long readStartedAt;
        do {
            writeStartedAt = getTimeMicros();
            writeText(PING_FRAME);
            Thread.sleep(100);
            readStartedAt = getTimeMicros();
            assertThat(readEvent()).isEqualTo(PING);
        } while (arrivalMicros > readStartedAt - 50_000);
        assertThat(arrivalMicros).isGreaterThanOrEqualTo(writeStartedAt - 1_000);
    }

    @Test
    void splitFrameAndCloseFrameArriveInOrder() throws Exception {
        writeText(PING_FRAME + PING_FRAME.substring(0, 10));
        assertThat(readEvent()).isEqualTo(PING);
        writeText(PING_FRAME.substring(10) + PING_FRAME + "\u0088\u0002\u000f\u00a2");
        assertThat(readEvent()).isEqualTo(PING);
        assertThat(readEvent()).isEqualTo(PING);
        assertThat(readEvent()).isEqualTo(4002);
    }

    @Test
    void endOfStreamIsReportedAfterTheUnreadFrames() throws Exception {
        writeText(PING_FRAME);
        peer.close();
        assertThat(events.take()).isEqualTo(PING);
        assertThat(events.take()).isEqualTo(Connection.ABNORMAL_CLOSURE);
    }

    @Test
    void bufferedMessagePrecedesTheControlPong() throws Exception {
        eventLoop.submit(() -> socket.bufferMessage(new ClientMessage.Pass(3))).get();
        writeText("\u0089\u0002ab" + PING_FRAME);
        assertThat(readEvent()).isEqualTo(PING);
        assertThat(readMaskedFrame()).isEqualTo("\u0081{\"type\":\"pass\",\"question\":3}");
        assertThat(readMaskedFrame()).isEqualTo("\u008aab");
    }

    private Object readEvent() throws Exception {
        while (events.isEmpty()) {
            eventLoop.submit(poller::readSockets).get();
            Thread.sleep(1);
        }
        return events.take();
    }

    /** Returns the first byte and the payload. */
    private String readMaskedFrame() throws IOException {
        byte[] header = peer.getInputStream().readNBytes(6);
        byte[] payload = peer.getInputStream().readNBytes((header[1] & 0xff) - 0x80);
        for (int index = 0; index < payload.length; index++) {
            payload[index] ^= header[2 + index % 4];
        }
        return (char) (header[0] & 0xff) + new String(payload, ISO_8859_1);
    }

    private void writeText(String text) throws IOException {
        peer.getOutputStream().write(text.getBytes(ISO_8859_1));
    }

    private static long getTimeMicros() {
        return System.nanoTime() / 1000;
    }

    @Override
    public void onOpen() {
        events.add("open");
    }

    @Override
    public void onMessage(ServerMessage message) {
        arrivalMicros = socket.getArrivalMicros(getTimeMicros());
        events.add(message);
    }

    @Override
    public void onClose(int closeCode) {
        events.add(closeCode);
    }
}
