package io.fairbuzz.cli.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.cli.cluster.AdminClient;
import io.fairbuzz.cli.launcher.LocalCluster;
import io.fairbuzz.cli.launcher.LocalClusterOptions;
import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.client.host.HostClientOptions;
import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.BackupPage;
import io.fairbuzz.core.archive.KeyRange;
import io.fairbuzz.core.archive.KeyValueStore;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.log.Ranking;
import io.fairbuzz.core.log.RankingBuilder;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.ProbeEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.protocol.host.Ruling;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Fills three nodes with {@code -Danswers=N} answers, then measures disk use, reads and a restart. The production state
 * machine plays the rounds without sockets, and its writes reach the nodes through the restore route in their original order.
 * {@code bench/storage-scale} compares the printed times with their limits.
 */
@Tag("slow")
class StorageScaleIT {
    static final int SHARD_COUNT = 3;
    static final int ROOMS_PER_SHARD = 1000;
    static final int PLAYERS_PER_ROOM = 62;
    static final int ROUND_COUNT =
            Math.ceilDiv(Integer.getInteger("answers", 20_000_000), SHARD_COUNT * ROOMS_PER_SHARD * PLAYERS_PER_ROOM);

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    /** Sends each write to a shard. Only the rooms, which are written first, can be read back. */
    static final class ImportingStore implements KeyValueStore {
        final Map<String, byte[]> rooms = new HashMap<>();
        final List<StoredValue> page = new ArrayList<>();
        int pageBytes;
        int pageIndex;
        boolean creatingRooms = true;

        @Override
        public byte[] get(byte[] key) {
            return rooms.get(HexFormat.of().formatHex(key));
        }

        @Override
        public void put(byte[] key, byte[] value) {
            if (creatingRooms) {
                rooms.put(HexFormat.of().formatHex(key), value);
            }
            page.add(new StoredValue(key, value));
            pageBytes += key.length + value.length;
        }

        @Override
        public void delete(byte[] key) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void scan(KeyRange range, Predicate<StoredValue> visitor) {
            if (!rooms.isEmpty()) {
                throw new UnsupportedOperationException("only the empty store can be scanned");
            }
        }

        void sendPageIfFull(AdminClient admin, int shard) {
            if (pageBytes > 256 * 1024) {
                sendPage(admin, shard, false);
            }
        }

        void sendPage(AdminClient admin, int shard, boolean isLast) {
            try {
                // A page is stored from its end.
                admin.importPage(shard, "0", pageIndex++, isLast, new BackupPage(5, page.reversed()).encode());
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            }
            page.clear();
            pageBytes = 0;
        }
    }

    @Test
    void storedAnswersAreCompactAndReadableAfterRestarts() throws Exception {
        LocalCluster.initializeDirectory(
                directory, 3, Map.of("cluster.read_only_shards", "0,1,2", "cluster.first_shard_id", "3"));
        try (var cluster = LocalCluster.start(LocalClusterOptions.of(directory, 3))) {
            var manifest = cluster.getManifest();
            var options = HostClientOptions.of(
                    manifest.nodes().stream()
                            .map(node -> URI.create(node.httpUrl()))
                            .toList(),
                    manifest.apiKey());
            var emptyRestarts = measureRestartMillis(cluster);
            try (var admin = new AdminClient(options)) {
                IntStream.range(0, SHARD_COUNT).parallel().forEach(shard -> playRounds(admin, shard));
            }
            var fullRestarts = measureRestartMillis(cluster);
            var reads = measureReadMicros(options);

            long answerCount = (long) ROUND_COUNT * SHARD_COUNT * ROOMS_PER_SHARD * PLAYERS_PER_ROOM;
            double bytesPerAnswer =
                    (double) measureDiskBytes(Path.of(manifest.nodes().getLast().dataDir())) / answerCount;
            System.out.printf(
                    "answers=%d bytes_per_answer=%.1f read_p50_us=%d read_p99_us=%d empty_restart_ms=%d full_restart_ms=%d%n",
                    answerCount,
                    bytesPerAnswer,
                    reads.get(reads.size() / 2),
                    reads.get(reads.size() * 99 / 100),
                    emptyRestarts.get(1),
                    fullRestarts.get(1));
            assertThat(bytesPerAnswer).isLessThanOrEqualTo(48);
        }
    }

    static String getRoomId(int shard, int roomIndex) {
        return RoomIds.createRoomId(shard, new SplittableRandom(roomIndex));
    }

    static void playRounds(AdminClient admin, int shard) {
        var store = new ImportingStore();
        var state = new ShardState(new Archive(store));
        var random = new SplittableRandom(shard);
        for (int roomIndex = 0; roomIndex < ROOMS_PER_SHARD; roomIndex++) {
            String roomId = getRoomId(shard, roomIndex);
            state.applyRecord(new LogRecord.CreateRoom(roomId, new RoomSettings(1_200_000, 3_000_000)));
            for (int index = 0; index < PLAYERS_PER_ROOM; index++) {
                state.applyRecord(
                        new LogRecord.SeatPlayer(roomId, HexFormat.of().toHexDigits(random.nextLong(), 12), 1));
            }
            store.sendPageIfFull(admin, shard);
        }
        store.creatingRooms = false;
        assertThat(state.getLiveRooms()).hasSize(ROOMS_PER_SHARD);
        for (int round = 1; round <= ROUND_COUNT; round++) {
            for (var room : state.getLiveRooms()) {
                playRound(state, room.getId(), round, random);
                assertThat(state.getArchive().continueWrites()).isFalse();
                store.sendPageIfFull(admin, shard);
            }
        }
        store.sendPage(admin, shard, true);
    }

    static void playRound(ShardState state, String roomId, int round, SplittableRandom random) {
        String bodyHash = HexFormat.of().formatHex(Sha256.hashText(roomId + round), 0, 16);
        state.applyRecord(new LogRecord.OpenQuestion(
                roomId, round, new QuestionSettings("1", 10_000_000, 0, List.of("1"), null, List.of(), bodyHash)));
        for (var seat : state.findRoom(roomId).getSeats()) {
            long reactionMicros = random.nextLong(200_000, 1_000_000);
            long roundTripMicros = reactionMicros + random.nextLong(15_000, 100_000);
            var evidence = new AnswerEvidence(
                    roundTripMicros,
                    roundTripMicros - random.nextLong(5000),
                    roundTripMicros + random.nextLong(50_000),
                    random.nextLong(70, 200),
                    1200,
                    0,
                    random.nextLong(10),
                    false,
                    false,
                    false,
                    new ProbeEvidence(random.nextLong(15_000, 100_000), Durations.UNKNOWN),
                    0,
                    false,
                    false);
            state.applyRecord(new LogRecord.BindAnswer(
                    roomId,
                    round,
                    seat.playerId(),
                    new JudgedAnswer(new Answer(reactionMicros, String.valueOf(random.nextInt(4))), null, evidence)));
        }
        Question question = state.findOpenQuestion(roomId, round);
        state.applyRecord(new LogRecord.Ruling(
                roomId,
                round,
                question.getAnswerCount(),
                question.getCutoffMicros(),
                RankingBuilder.computeRanking(roomId, question, CloseEvidence.Reason.ALL_RESPONDED, Ranking.FORMAT)
                        .getShared()
                        .summary()
                        .digest(),
                new CloseEvidence(CloseEvidence.Reason.ALL_RESPONDED, 1_100_000, 11_200_000, 0, false),
                Ranking.FORMAT));
    }

    /** Returns the sorted times from start to ready of three restarts after SIGKILL. */
    static List<Long> measureRestartMillis(LocalCluster cluster) throws Exception {
        var durations = new ArrayList<Long>();
        for (int attempt = 0; attempt < 3; attempt++) {
            cluster.killNode("n3");
            long startedAt = System.nanoTime();
            cluster.restartNode("n3");
            cluster.waitUntilReady("n3");
            durations.add((System.nanoTime() - startedAt) / 1_000_000);
        }
        return durations.stream().sorted().toList();
    }

    /** Returns the sorted times of reads of random rulings from the restarted node. */
    static List<Long> measureReadMicros(HostClientOptions options) {
        var random = new SplittableRandom(1);
        var durations = new ArrayList<Long>();
        try (var client = new HostClient(options)) {
            for (int index = 0; index < 5000; index++) {
                String target = "/v1/rooms/" + getRoomId(random.nextInt(SHARD_COUNT), random.nextInt(ROOMS_PER_SHARD))
                        + "/questions/" + (1 + random.nextInt(ROUND_COUNT)) + "/ruling";
                long startedAt = System.nanoTime();
                var response = client.sendOnce(2, "GET", target, null).join();
                durations.add((System.nanoTime() - startedAt) / 1000);
                assertThat(response.decodeBody(Ruling.class).ranking()).hasSize(PLAYERS_PER_ROOM);
            }
        }
        return durations.stream().sorted().toList();
    }

    /** Counts hard-linked files once. */
    static long measureDiskBytes(Path dataDirectory) throws IOException {
        try (var output = new ProcessBuilder("du", "-sk", dataDirectory.toString())
                .start()
                .inputReader()) {
            return 1024 * Long.parseLong(output.readLine().split("\t", 2)[0]);
        }
    }
}
