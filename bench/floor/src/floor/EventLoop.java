package floor;

import static floor.Bytes.encodeText;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.concurrent.atomic.AtomicLong;

/** One thread with its own port, sockets and rooms: HTTP and WebSocket framing, and the output queue. */
final class EventLoop extends Thread {
    private static final int MAX_FRAME_BYTES = 4096,
            MAX_HEADER_BYTES = 4096,
            MAX_BODY_BYTES = 256 << 10,
            MAX_OUTPUT_BYTES = 4 << 20,
            FINAL_TEXT_FRAME = 0x81,
            FINAL_CLOSE_FRAME = 0x88;
    private static final byte[] CONTENT_LENGTH = encodeText("content-length:"),
            WEBSOCKET_KEY = encodeText("sec-websocket-key:"),
            STATUS_PREFIX = encodeText("HTTP/1.1 "),
            HEADER_END = encodeText("\r\n\r\n"),
            RESPONSE_HEADERS = encodeText("\r\nContent-Type: application/json\r\nContent-Length: ");

    /** The end offset of this loop's oldest uncommitted record, or Long.MAX_VALUE if it needs no wake-up. */
    final AtomicLong awaitedOffset = new AtomicLong(Long.MAX_VALUE);

    private final byte[] received = new byte[Transport.BUFFER_BYTES];
    private final MessageDigest sha1 = createDigest("SHA-1");
    private final Transport transport;
    private final Game game;
    private final PlayerFrameParser frameParser;
    private final HostRoutes routes;
    private Connection firstToFlush, lastToFlush;
    volatile boolean isStopped;

    EventLoop(int index, String address, int port, Settings settings, ReplicatedLog log) throws IOException {
        super("loop-" + index);
        game = new Game(this, address, port, settings, log);
        frameParser = new PlayerFrameParser(game);
        routes = new HostRoutes(this, game, address, port);
        transport = new Transport();
        transport.startListener(address, port, this);
    }

    static MessageDigest createDigest(String algorithm) {
        try {
            return MessageDigest.getInstance(algorithm);
        } catch (NoSuchAlgorithmException exception) {
            throw new IllegalStateException(exception);
        }
    }

    @Override
    public void run() {
        while (!isStopped) runIteration();
    }

    private void runIteration() {
        game.runTimers();
        game.recordQueue.submitRecords();
        game.recordQueue.applyCommits();
        flushConnections();
        game.recordQueue.awaitCommits();
        if (firstToFlush == null) transport.pollConnections(10);
    }

    void closeTransport() {
        transport.closeAll();
    }

    /** Called by the log's threads. */
    void notifyCommit(long commitOffset) {
        long offset = awaitedOffset.get();
        if (offset <= commitOffset && awaitedOffset.compareAndSet(offset, Long.MAX_VALUE)) transport.wakeUp();
    }

    /** Returns the connection's output buffer, which is written after the current batch. */
    Bytes queueOutput(Connection connection) {
        if (!connection.isFlushQueued) {
            connection.isFlushQueued = true;
            if (firstToFlush == null) firstToFlush = connection;
            else lastToFlush.nextToFlush = connection;
            lastToFlush = connection;
        }
        return connection.output;
    }

    private void flushConnections() {
        while (firstToFlush != null) {
            Connection connection = firstToFlush;
            firstToFlush = connection.nextToFlush;
            connection.nextToFlush = null;
            connection.isFlushQueued = false;
            flushConnection(connection);
        }
    }

    void flushConnection(Connection connection) {
        Bytes output = connection.output;
        if (connection.isClosed) {
            output.clearContent();
            return;
        }
        int sentCount = output.length == 0 ? 0 : transport.writeBytes(connection, output.data, output.length);
        if (output.length > MAX_OUTPUT_BYTES) {
            closeConnection(connection);
            return;
        }
        output.removePrefix(sentCount);
        if (connection.isWriteBlocked != output.length > 0) {
            connection.isWriteBlocked = output.length > 0;
            transport.setWriteInterest(connection, connection.isWriteBlocked);
        }
    }

    private void closeConnection(Connection connection) {
        connection.isClosed = true;
        transport.closeConnection(connection);
    }

    void sendResponse(Connection connection, byte[] status, Bytes body) {
        queueOutput(connection)
                .appendBytes(STATUS_PREFIX)
                .appendBytes(status)
                .appendBytes(RESPONSE_HEADERS)
                .appendDecimal(body.length)
                .appendBytes(HEADER_END)
                .appendRange(body.data, 0, body.length);
    }

    /** One read for each readiness event. */
    void readConnection(Connection connection) {
        int limit = transport.readBytes(connection, received);
        if (limit <= 0) {
            if (limit < 0) closeConnection(connection);
            return;
        }
        byte[] data = received;
        if (connection.input != null) {
            data = connection.input.appendRange(received, 0, limit).data;
            limit = connection.input.length;
            connection.input = null;
        }
        for (int offset = 0; offset < limit; ) {
            int consumedCount = connection.isWebSocket
                    ? parseFrame(connection, data, offset, limit)
                    : parseRequest(connection, data, offset, limit);
            if (consumedCount <= 0) {
                if (consumedCount < 0) closeConnection(connection);
                else connection.input = new Bytes(2 * (limit - offset)).appendRange(data, offset, limit - offset);
                return;
            }
            offset += consumedCount;
        }
    }

    /** Both parsers return the number of bytes consumed, 0 for an incomplete message, or -1 to close the connection. */
    private int parseFrame(Connection connection, byte[] data, int offset, int limit) {
        if (limit - offset < 6) return 0;
        int payloadLength = data[offset + 1] & 0x7f, start = offset + 6;
        if (payloadLength > 126) return -1;
        if (payloadLength == 126) {
            payloadLength = (data[offset + 2] & 0xff) << 8 | data[offset + 3] & 0xff;
            start += 2;
        }
        if (payloadLength > MAX_FRAME_BYTES) return -1;
        if (start + payloadLength > limit) return 0;
        for (int index = 0; index < payloadLength; index++) data[start + index] ^= data[start - 4 + (index & 3)];
        int opcode = data[offset] & 0xff;
        if (opcode == FINAL_CLOSE_FRAME) {
            if (payloadLength >= 2 && ((data[start] & 0xff) << 8 | data[start + 1] & 0xff) == 1000)
                game.releaseSeat(connection);
            return -1;
        }
        if (opcode == FINAL_TEXT_FRAME) frameParser.handlePlayerFrame(connection, data, start, start + payloadLength);
        return start + payloadLength - offset;
    }

    private int parseRequest(Connection connection, byte[] data, int offset, int limit) {
        int headerLimit = Math.min(limit, offset + MAX_HEADER_BYTES), requestLineEnd = -1, bodyStart = -1;
        long bodyLength = 0;
        String key = null;
        for (int lineStart = offset, index = offset + 1; index < headerLimit && bodyStart < 0; index++) {
            if (data[index] != '\n') continue;
            int lineEnd = index - 1;
            if (requestLineEnd < 0) {
                requestLineEnd = lineEnd;
            } else if (lineEnd <= lineStart) {
                bodyStart = index + 1;
            } else if (hasHeaderName(data, lineStart, lineEnd, CONTENT_LENGTH)) {
                for (int digit = lineStart + CONTENT_LENGTH.length;
                        digit < lineEnd && bodyLength <= MAX_BODY_BYTES;
                        digit++)
                    if (data[digit] >= '0' && data[digit] <= '9') bodyLength = 10 * bodyLength + data[digit] - '0';
            } else if (hasHeaderName(data, lineStart, lineEnd, WEBSOCKET_KEY)) {
                int valueStart = lineStart + WEBSOCKET_KEY.length;
                key = new String(data, valueStart, lineEnd - valueStart, ISO_8859_1).trim();
            }
            lineStart = index + 1;
        }
        if (bodyStart < 0) return limit - offset < MAX_HEADER_BYTES ? 0 : -1;
        if (bodyLength > MAX_BODY_BYTES) return -1;
        int bodyEnd = bodyStart + (int) bodyLength;
        if (bodyEnd > limit) return 0;
        if (key != null) upgradeConnection(connection, key);
        else
            routes.handleRequest(
                    connection,
                    new String(data, offset, requestLineEnd - offset, ISO_8859_1),
                    data,
                    bodyStart,
                    bodyEnd);
        return bodyEnd - offset;
    }

    private static boolean hasHeaderName(byte[] data, int start, int end, byte[] lowerCaseName) {
        if (end - start < lowerCaseName.length) return false;
        for (int index = 0; index < lowerCaseName.length; index++)
            if ((data[start + index] | 0x20) != lowerCaseName[index]) return false;
        return true;
    }

    /** RFC 6455 section 4.2.2. */
    private void upgradeConnection(Connection connection, String key) {
        byte[] hash = sha1.digest(encodeText(key + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11"));
        queueOutput(connection)
                .appendText(
                        "HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Accept: ")
                .appendBytes(Base64.getEncoder().encode(hash))
                .appendBytes(HEADER_END);
        connection.isWebSocket = true;
    }
}
