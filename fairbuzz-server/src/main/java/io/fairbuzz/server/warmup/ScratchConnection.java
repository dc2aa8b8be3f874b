package io.fairbuzz.server.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ClientMessageCodec;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.MalformedMessageException;
import io.fairbuzz.protocol.player.PlayerProtocol;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.player.ServerMessageCodec;
import io.fairbuzz.server.cluster.map.Member;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A blocking HTTP and WebSocket client for a {@link ScratchCluster} only. It has so little code that nearly all of the
 * warm-up's compilation goes to the server.
 */
final class ScratchConnection implements AutoCloseable {
    private static final int TEXT_FRAME = 0x81;
    private static final int CLOSE_FRAME = 0x88;
    private static final int PING_FRAME = 0x89;
    private static final int PONG_FRAME = 0x8A;
    private static final int READ_TIMEOUT_MILLIS = 10_000;
    private static final Pattern CONTENT_LENGTH = Pattern.compile("(?i)content-length: ([0-9]+)");

    private final Socket socket;
    private final DataInputStream input;

    ScratchConnection(Member member) throws IOException {
        socket = new Socket(ScratchCluster.ADDRESS, URI.create(member.httpUrl()).getPort(), ScratchCluster.ADDRESS, 0);
        socket.setTcpNoDelay(true);
        socket.setSoTimeout(READ_TIMEOUT_MILLIS);
        socket.setSoLinger(true, 0); // Many nodes on one machine would otherwise use up the ports in TIME_WAIT.
        input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    /** {@code body} must be ASCII. */
    void sendRequest(String method, String path, String headers, String body) throws IOException {
        String request = method + " " + path + " HTTP/1.1\r\nHost: localhost\r\n" + headers + "\r\nContent-Length: "
                + body.length() + "\r\n\r\n" + body;
        socket.getOutputStream().write(request.getBytes(UTF_8));
    }

    /** Returns the body of the next response, which must have a status below 300. */
    byte[] readResponse() throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
            head.append((char) input.readUnsignedByte());
        }
        Matcher length = CONTENT_LENGTH.matcher(head);
        byte[] body = input.readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
        if (head.charAt("HTTP/1.1 ".length()) > '2') {
            throw new IOException("unexpected response: " + new String(body, UTF_8));
        }
        return body;
    }

    void joinRoom(String token) throws IOException {
        sendRequest(
                "GET",
                PlayerProtocol.PATH,
                String.join(
                        "\r\n",
                        "Connection: Upgrade",
                        "Upgrade: websocket",
                        "Sec-WebSocket-Version: 13",
                        "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA=="),
                "");
        readResponse();
        sendMessage(new ClientMessage.Join(token, "session"));
    }

    /** Gives up the seat, and waits for the server to close. */
    void leaveRoom() throws IOException {
        sendFrame(
                CLOSE_FRAME,
                ByteBuffer.allocate(Short.BYTES)
                        .putShort((short) CloseCodes.NORMAL)
                        .array());
        input.readAllBytes();
    }

    void sendMessage(ClientMessage message) throws IOException {
        sendFrame(TEXT_FRAME, ClientMessageCodec.encode(message));
    }

    /** Sends one frame with a mask of zero. */
    private void sendFrame(int firstByte, byte[] payload) throws IOException {
        ByteBuffer frame = ByteBuffer.allocate(payload.length + 8).put((byte) firstByte);
        if (payload.length < 126) {
            frame.put((byte) (0x80 | payload.length));
        } else {
            frame.put((byte) (0x80 | 126)).putShort((short) payload.length);
        }
        frame.putInt(0).put(payload);
        socket.getOutputStream().write(frame.array(), 0, frame.position());
    }

    /** Returns the next message of {@code type}, and answers the pings before it. */
    <T extends ServerMessage> T readMessage(Class<T> type) throws IOException, MalformedMessageException {
        while (true) {
            int firstByte = input.readUnsignedByte();
            int length = input.readUnsignedByte();
            byte[] payload = input.readNBytes(length == 126 ? input.readUnsignedShort() : length);
            if (firstByte == PING_FRAME) {
                sendFrame(PONG_FRAME, payload);
                continue;
            }
            ServerMessage message = ServerMessageCodec.decode(payload, 0, payload.length);
            if (type.isInstance(message)) {
                return type.cast(message);
            }
            if (message instanceof ServerMessage.Ping ping) {
                sendMessage(new ClientMessage.Pong(ping.id()));
            }
        }
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
