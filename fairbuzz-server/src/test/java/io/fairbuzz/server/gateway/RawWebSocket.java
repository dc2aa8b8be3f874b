package io.fairbuzz.server.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ClientMessageCodec;
import io.fairbuzz.protocol.player.MalformedMessageException;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.player.ServerMessageCodec;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** A blocking WebSocket client that can send invalid frames and reads only when asked to. */
final class RawWebSocket implements AutoCloseable {
    static final int FINAL_TEXT = 0x81;
    static final int FINAL_CLOSE = 0x88;

    record Frame(int firstByte, ByteBuffer payload) {}

    private final Socket socket;
    private final DataInputStream input;

    RawWebSocket(Socket socket, InetSocketAddress address) throws IOException {
        this(connectSocket(socket, address));
    }

    RawWebSocket(Socket socket) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(20_000);

        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    private static Socket connectSocket(Socket socket, InetSocketAddress address) throws IOException {
        socket.connect(address);
        return socket;
    }

    static byte[] encodeFrame(int firstByte, byte[] payload) {
        byte[] mask = {11, -22, 33, -44};
        ByteBuffer frame = ByteBuffer.allocate(payload.length + 14).put((byte) firstByte);
        if (payload.length < 126) {
            frame.put((byte) (0x80 | payload.length));
        } else if (payload.length <= 0xFFFF) {
            frame.put((byte) 0xFE).putShort((short) payload.length);
        } else {
            frame.put((byte) 0xFF).putLong(payload.length);
        }
        frame.put(mask);
        for (int index = 0; index < payload.length; index++) {
            frame.put((byte) (payload[index] ^ mask[index % 4]));
        }
        return Arrays.copyOf(frame.array(), frame.position());
    }

    static byte[] encodeMessage(ClientMessage message) {
        return encodeFrame(FINAL_TEXT, ClientMessageCodec.encode(message));
    }

    /** Sends a GET request and returns the head of the response. */
    String sendRequest(String path, String headers) throws IOException {
        sendBytes(("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n" + headers + "\r\n").getBytes(UTF_8));
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n") < 0) {
            head.append((char) input.readUnsignedByte());
        }
        return head.toString();
    }

    RawWebSocket upgradeConnection() throws IOException {
        assertThat(sendRequest("/v1/play", """
                Connection: Upgrade\r
                Upgrade: websocket\r
                Sec-WebSocket-Version: 13\r
                Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r
                """)).startsWith("HTTP/1.1 101");
        return this;
    }

    void sendBytes(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
    }

    void sendMessage(ClientMessage message) throws IOException {
        sendBytes(encodeMessage(message));
    }

    Frame readFrame() throws IOException {
        int firstByte = input.readUnsignedByte();
        int length = input.readUnsignedByte();
        return new Frame(
                firstByte, ByteBuffer.wrap(input.readNBytes(length == 126 ? input.readUnsignedShort() : length)));
    }

    ServerMessage readMessage() throws IOException, MalformedMessageException {
        Frame frame = readFrame();
        assertThat(frame.firstByte()).isEqualTo(FINAL_TEXT);
        byte[] payload = new byte[frame.payload().remaining()];
        frame.payload().get(payload);
        return ServerMessageCodec.decode(payload, 0, payload.length);
    }

    /** Skips frames up to the close frame, asserts that the stream ends there, and returns the close code. */
    int readCloseCode() throws IOException {
        Frame frame = readFrame();
        while (frame.firstByte() != FINAL_CLOSE) {
            frame = readFrame();
        }
        assertEndOfStream();
        return frame.payload().getShort();
    }

    void assertEndOfStream() throws IOException {
        assertThat(input.read()).isEqualTo(-1);
    }

    void shutDownOutput() throws IOException {
        socket.shutdownOutput();
    }

    void resetConnection() throws IOException {
        socket.setSoLinger(true, 0);
        socket.close();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
