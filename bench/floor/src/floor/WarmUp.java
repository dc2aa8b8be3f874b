package floor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Plays rounds against a private instance of the server, which uses this process's port numbers on another loopback
 * address. The rounds include the rare branches, so that compiled code is not deoptimized in the first real burst.
 */
final class WarmUp {
    private static final String ADDRESS = "127.0.0.254";
    private static final long DURATION_NANOS = 8_000_000_000L;
    private static final int[] ROOM_SIZES = {1, 2, 3, 3, 4, 4, 5, 6, 8, 12, 16, 24, 60, 130};

    private final Random random = new Random(1);
    private final int port;

    private WarmUp(int port) {
        this.port = port;
    }

    static void runWarmUp(int port, int replicaPort, Path dataDirectory) throws Exception {
        long endNanos = System.nanoTime() + DURATION_NANOS;
        int roundCount = 0;
        // Several instances, so that the start and the end of the threads are part of the profile.
        for (int remainingCount = 3; remainingCount > 0; remainingCount--) {
            long instanceEndNanos =
                    System.nanoTime() + (endNanos - System.nanoTime()) / (remainingCount == 1 ? 1 : 4 * remainingCount);
            roundCount += runInstance(port, replicaPort, dataDirectory, instanceEndNanos);
        }
        System.gc();
        var compiler = ManagementFactory.getCompilationMXBean();
        for (long previousMs = -1; previousMs != compiler.getTotalCompilationTime(); Thread.sleep(300))
            previousMs = compiler.getTotalCompilationTime();
        System.err.println("warm-up finished: roundCount=" + roundCount);
    }

    private static int runInstance(int port, int replicaPort, Path dataDirectory, long endNanos) throws Exception {
        Path directory = Files.createTempDirectory(dataDirectory, "warm-up");
        FollowerServer followers = new FollowerServer(ADDRESS, replicaPort, directory);
        InetSocketAddress follower = InetSocketAddress.createUnresolved(ADDRESS, replicaPort);
        ReplicatedLog log = new ReplicatedLog(directory, "0", List.of(follower, follower));
        EventLoop loop = FloorServer.startLoops(ADDRESS, new int[] {port}, new Settings(200, 0), log)[0];
        int roundCount = new WarmUp(port).playRounds(endNanos);
        loop.isStopped = true;
        loop.join();
        log.stopReplicas();
        followers.stopListener();
        try (var files = Files.list(directory)) {
            for (Path file : files.toList()) Files.delete(file);
        }
        Files.delete(directory);
        loop.closeTransport();
        return roundCount;
    }

    private int playRounds(long endNanos) throws IOException {
        Client host = new Client();
        List<String> paths = new ArrayList<>();
        List<Client> players = new ArrayList<>();
        for (int size : ROOM_SIZES) {
            host.sendRequest("POST", "/v1/rooms", "{}");
            String path = "/v1/rooms/" + host.readResponse().split("\"")[3];
            host.sendRequest("GET", path, "");
            host.readResponse();
            for (int seatIndex = 0; seatIndex <= size; seatIndex++) {
                host.sendRequest("POST", path + "/tokens", "{\"player_ids\":[\"player-" + seatIndex + "\"]}");
                host.readResponse();
                if (seatIndex < size) players.add(joinRoom(paths.size() + "." + seatIndex));
            }
            paths.add(path);
        }
        int number = 0;
        while (number < 3 || System.nanoTime() < endNanos) playRound(host, paths, players, ++number);
        for (Client player : players) player.socket.close();
        host.socket.close();
        return number;
    }

    private Client joinRoom(String token) throws IOException {
        Client player = new Client();
        player.token = token;
        player.writeText("GET /v1/play HTTP/1.1\r\nHost: warm-up\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                + "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n");
        player.readResponse();
        player.sendFrame("{\"type\":\"join\",\"token\":\"" + token + "\"}");
        player.readUntil("{\"type\":\"welcome\"");
        return player;
    }

    private void playRound(Client host, List<String> paths, List<Client> players, int number) throws IOException {
        // In these rounds some players are silent, and the rooms close at the deadline.
        boolean hasDeadline = number % 16 == 2, hasChoices = number % 4 == 0;
        String body = "{\"prompt\":{\"text\":\"Question " + "x".repeat(random.nextInt(60)) + "\"},\"answer_window_ms\":"
                + (hasDeadline ? 20 : 2000) + ",\"min_reaction_ms\":1"
                + (hasChoices ? ",\"correct_choices\":[\"a\"]}" : "}");
        for (String path : paths) host.sendRequest("PUT", path + "/questions/" + number, body);
        for (int index = 0; index < paths.size(); index++) host.readResponse();
        host.sendRequest(
                "GET",
                paths.get(number % paths.size()) + "/questions/" + number + "/ruling?wait_ms=1000&offset=0&limit=1000",
                "");
        for (Client player : players) {
            player.readUntil("{\"type\":\"prompt\",\"question\":" + number + ",");
            player.sendFrame("{\"type\":\"displayed\",\"question\":" + number + "}");
        }
        for (int index = 0; index < players.size(); index++) {
            Client player = players.get(index);
            int draw = random.nextInt(200);
            String answer = "{\"type\":\"answer\",\"question\":" + number
                    + ",\"stamp\":\"00000000000000000000000000000000\",\"reaction_us\":"
                    + (draw == 0 ? 900_000 : 900 + random.nextInt(19_000))
                    + (hasChoices ? ",\"choice\":\"" + (char) ('a' + draw % 3) + "\"}" : "}");
            if (draw == 1) {
                if (random.nextBoolean())
                    player.writeFrame(0x88, new byte[] {3, (byte) (random.nextBoolean() ? 0xe8 : 0xe9)});
                player.socket.close();
                players.set(index, player = joinRoom(player.token));
                player.sendFrame(answer);
                // The ruling may have been read during the join.
                player.skipsRuling = true;
            } else if (draw < 6) {
                player.sendFrame("{\"type\":\"pass\",\"question\":" + number + "}");
            } else if (draw >= 16 || !hasDeadline) {
                player.sendFrame(answer);
                if (draw > 194) player.sendFrame(answer);
            }
        }
        host.readResponse();
        for (String path : paths)
            host.sendRequest(
                    "GET",
                    path + "/questions/" + number + "/ruling?wait_ms=1000&offset=0&limit="
                            + (number % 8 == 0 ? 1000 : 1),
                    "");
        for (int index = 0; index < paths.size(); index++) host.readResponse();
        for (Client player : players) {
            if (!player.skipsRuling) player.readUntil("{\"type\":\"ruling\",\"question\":" + number + ",");
            player.skipsRuling = false;
        }
    }

    /** Uses java.net.Socket, so that the profile of SocketChannel stays that of the server. */
    private final class Client {
        final Socket socket = new Socket(ADDRESS, port);
        final DataInputStream input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 2048));
        String token;
        boolean skipsRuling;

        Client() throws IOException {
            socket.setTcpNoDelay(true);
            socket.setSoTimeout(20_000);
        }

        void writeText(String text) throws IOException {
            socket.getOutputStream().write(Bytes.encodeText(text));
        }

        void sendRequest(String method, String path, String body) throws IOException {
            String header = method + " " + path
                    + " HTTP/1.1\r\nHost: warm-up\r\nAuthorization: Bearer unused\r\nContent-Type: application/json\r\n"
                    + "Content-Length: " + body.length() + "\r\n\r\n";
            boolean isSplit = !body.isEmpty() && random.nextBoolean();
            writeText(isSplit ? header : header + body);
            if (isSplit) writeText(body);
        }

        String readResponse() throws IOException {
            int bodyLength = 0;
            StringBuilder line = new StringBuilder();
            while (true) {
                char value = (char) input.readUnsignedByte();
                if (value != '\n') {
                    line.append(value);
                    continue;
                }
                String text = line.toString().trim();
                if (text.isEmpty()) return new String(input.readNBytes(bodyLength), ISO_8859_1);
                if (text.startsWith("HTTP/1.1 4")) throw new IOException("a warm-up request failed: " + text);
                if (text.startsWith("Content-Length: ")) bodyLength = Integer.parseInt(text.substring(16));
                line.setLength(0);
            }
        }

        void sendFrame(String text) throws IOException {
            writeFrame(0x81, Bytes.encodeText(text));
        }

        void writeFrame(int opcode, byte[] payload) throws IOException {
            Bytes frame = new Bytes(payload.length + 8).appendByte(opcode);
            if (payload.length < 126) frame.appendByte(0x80 | payload.length);
            else frame.appendByte(0x80 | 126).appendByte(payload.length >> 8).appendByte(payload.length);
            // The masking key is 0.
            frame.appendInt(0).appendBytes(payload);
            socket.getOutputStream().write(frame.data, 0, frame.length);
        }

        void readUntil(String prefix) throws IOException {
            while (true) {
                int length = input.readUnsignedShort() & 0x7f;
                String text =
                        new String(input.readNBytes(length == 126 ? input.readUnsignedShort() : length), ISO_8859_1);
                if (text.startsWith(prefix)) return;
                if (text.startsWith("{\"type\":\"ping\"")) sendFrame("{\"type\":\"pong\",\"id\":123456}");
            }
        }
    }
}
