package io.fairbuzz.client.player;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.client.player.PlayerClientTest.Transport;
import io.fairbuzz.protocol.player.ServerMessage;
import java.io.BufferedReader;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Locale;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import okhttp3.OkHttpClient;
import okio.ByteString;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The requirements of RFC 6455 on a client, checked from a raw server socket. */
@Timeout(60)
@ParameterizedClass
@EnumSource(Transport.class)
class WebSocketProtocolTest implements Connection.Listener {
    private static final int SOCKET_TIMEOUT_MS = 50_000;
    private static final int CLOSE_FRAME = 0x88;
    private static final int PONG_FRAME = 0x8A;

    private final BlockingQueue<String> events = new LinkedBlockingQueue<>();

    @Parameter
    Transport transport;

    @AutoClose
    private ServerSocket listener;

    @AutoClose
    private Socket socket;

    @AutoClose
    private AbstractPlayerClient client;

    private Connection connection;
    private String upgradeHeaders;

    @BeforeEach
    void readHandshakeRequest() throws IOException {
        listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        listener.setSoTimeout(SOCKET_TIMEOUT_MS);
        client = transport == Transport.NETTY
                ? new PlayerClient()
                : new OkHttpPlayerClient(new OkHttpClient.Builder()
                        .proxy(Proxy.NO_PROXY)
                        .readTimeout(Duration.ZERO)
                        .build());
        client.execute(() -> connection =
                client.getConnector().openConnection("ws://127.0.0.1:" + listener.getLocalPort() + "/v1/play", this));
        socket = listener.accept();
        socket.setSoTimeout(SOCKET_TIMEOUT_MS);
        String keyLine = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .filter(line -> line.toLowerCase(Locale.ROOT).startsWith("sec-websocket-key:"))
                .toList()
                .get(0);
        String key = keyLine.substring(keyLine.indexOf(':') + 1).strip();
        upgradeHeaders =
                "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: "
                        + ByteString.encodeUtf8(key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11")
                                .sha1()
                                .base64();
    }

    @ParameterizedTest
    @CsvSource({"88020fa1, 4001, 4001", "880203e8, 1000, 4000", "880203e9, 1001, 4000", "8800, 1005, 4000"})
    void answersACloseFrame(String frame, int expectedReportedCode, int expectedReplyCode) throws Exception {
        completeHandshake();
        writeFrames(frame);
        assertThat(readTwoBytePayload(CLOSE_FRAME)).isEqualTo(expectedReplyCode);
        assertThat(events.take()).isEqualTo("close " + expectedReportedCode);
        socket.shutdownOutput();
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void keepsTheSocketOpenUntilTheServerAnswersItsCloseFrame() throws Exception {
        completeHandshake();
        client.execute(() -> connection.close(4005));
        assertThat(readTwoBytePayload(CLOSE_FRAME)).isEqualTo(4005);
        socket.setSoTimeout(100);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(SOCKET_TIMEOUT_MS);
        writeFrames("880203e8");
        assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }

    @Test
    void sendsTheLeaveReasonWithCloseCode1000() throws Exception {
        completeHandshake();
        client.execute(() -> connection.close(1000));
        DataInputStream input = new DataInputStream(socket.getInputStream());
        assertThat(input.read()).isEqualTo(CLOSE_FRAME);
        byte[] payload = new byte[input.read() & 0x7F];
        byte[] mask = new byte[4];
        input.readFully(mask);
        input.readFully(payload);
        for (int index = 0; index < payload.length; index++) {
            payload[index] ^= mask[index % mask.length];
        }
        assertThat(payload).containsExactly(0x03, 0xE8, 'l', 'e', 'a', 'v', 'e');
        writeFrames("880203e8");
    }

    @Test
    void answersAPingInsideAFragmentedMessage() throws Exception {
        completeHandshake();
        byte[] continuation = "\"type\":\"receipt\",\"question\":1,\"reaction_us\":2}".getBytes(US_ASCII);
        writeFrames("01017b" + "89021234" + "80%02x".formatted(continuation.length)
                + HexFormat.of().formatHex(continuation));
        assertThat(readTwoBytePayload(PONG_FRAME)).isEqualTo(0x1234);
        assertThat(events.take()).isEqualTo(new ServerMessage.Receipt(1, 2).toString());
    }

    /** A masked frame, a reserved bit, a reserved opcode, a fragmented ping, an invalid close code and invalid UTF-8. */
    @ParameterizedTest
    @ValueSource(strings = {"898000000000", "a900", "8300", "0900", "880203ed", "8101ff"})
    void failsTheConnectionOnAnInvalidFrame(String frame) throws Exception {
        completeHandshake();
        writeFrames(frame);
        assertThat(events.take()).isEqualTo("close 1006");
    }

    @Test
    void failsTheConnectionOnAnExtensionThatItDidNotOffer() throws Exception {
        writeHeaders(upgradeHeaders + "\r\nSec-WebSocket-Extensions: unknown");
        assertThat(socket.getInputStream().read()).isIn(-1, CLOSE_FRAME);
    }

    @Test
    void followsNoRedirect() throws Exception {
        writeHeaders("HTTP/1.1 307 Temporary Redirect\r\nLocation: /other\r\nContent-Length: 0");
        assertThat(events.take()).isEqualTo("close 1006");
    }

    @Override
    public void onOpen() {
        events.add("open");
    }

    @Override
    public void onMessage(ServerMessage message) {
        events.add(message.toString());
    }

    @Override
    public void onClose(int closeCode) {
        events.add("close " + closeCode);
    }

    private void completeHandshake() throws Exception {
        writeHeaders(upgradeHeaders);
        assertThat(events.take()).isEqualTo("open");
    }

    private void writeHeaders(String headers) throws IOException {
        socket.getOutputStream().write((headers + "\r\n\r\n").getBytes(US_ASCII));
    }

    private void writeFrames(String hex) throws IOException {
        socket.getOutputStream().write(HexFormat.of().parseHex(hex));
    }

    private int readTwoBytePayload(int expectedFirstByte) throws IOException {
        DataInputStream input = new DataInputStream(socket.getInputStream());
        assertThat(input.read()).isEqualTo(expectedFirstByte);
        assertThat(input.read()).as("mask bit and length").isEqualTo(0x82);
        int mask = input.readInt();
        return input.readUnsignedShort() ^ (mask >>> Short.SIZE);
    }
}
