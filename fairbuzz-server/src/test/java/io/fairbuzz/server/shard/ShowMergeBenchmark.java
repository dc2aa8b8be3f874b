package io.fairbuzz.server.shard;

import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.Withholding;
import io.fairbuzz.server.storage.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Times a huge game from its last answers to its last ruling packet, and checks every rank against a full sort. Each shard is a
 * {@link BenchmarkShard}. All partitions get their last answer at once, so every seal is part of the time. Run it with
 * {@code bench/show-merge}.
 */
final class ShowMergeBenchmark {
    private static final int PARTITION_PLAYER_COUNT = 10_000;
    private static final int QUESTION_COUNT = 4;

    @SuppressWarnings("ArrayRecordComponent")
    private record Entry(int reactionMicros, byte[] tieHash, int rank) {}

    private final List<BenchmarkShard> shards = new ArrayList<>();
    private final Random random = new Random(1);
    private final String showId = RoomIds.createShowId(0, random);

    public static void main(String[] arguments) throws Exception {
        int playerCount = arguments.length > 0 ? Integer.parseInt(arguments[0]) : 2_500_000;
        int shardCount = arguments.length > 1 ? Integer.parseInt(arguments[1]) : 32;
        Path directory = Files.createTempDirectory("fairbuzz-benchmark");
        ShowMergeBenchmark benchmark = new ShowMergeBenchmark();
        try {
            benchmark.seatPlayers(playerCount, shardCount, directory);
            for (int question = 1; question <= QUESTION_COUNT; question++) {
                benchmark.playQuestion(question);
            }
        } finally {
            benchmark.shards.forEach(BenchmarkShard::close);
            Directories.deleteRecursively(directory);
        }
    }

    private void seatPlayers(int playerCount, int shardCount, Path directory) throws Exception {
        for (int shard = 0; shard < shardCount; shard++) {
            int shardId = shard;
            int shardPlayerCount = (playerCount + shard) / shardCount;
            List<String> roomIds = IntStream.range(0, Math.ceilDiv(shardPlayerCount, PARTITION_PLAYER_COUNT))
                    .mapToObj(_ -> RoomIds.createPartitionId(shardId, random))
                    .toList();
            shards.add(
                    new BenchmarkShard(shard, shards, roomIds, shardPlayerCount, directory.resolve("shard-" + shard)));
        }
        List<String> roomIds =
                shards.stream().flatMap(shard -> shard.roomIds.stream()).toList();
        shards.getFirst()
                .submitRequest(
                        new HostRequest.CreateShow(new ShowDefinition(showId, roomIds, playerCount), RoomMetadata.NONE))
                .join();
        runOnShards(BenchmarkShard::seatPlayers);
        System.out.printf("%d players in %d partitions on %d shards%n", playerCount, roomIds.size(), shardCount);
    }

    private void playQuestion(int question) {
        shards.forEach(BenchmarkShard::resetMeasures);
        shards.getFirst()
                .submitRequest(new HostRequest.ScheduleShowQuestion(new QuestionSettings(
                                "1", 120_000_000, 0, List.of("a"), null, List.of(), "00")
                        .withWithholding(Withholding.createForShow(new ShowLink(showId, question, false, 0, 0)))))
                .join();
        runOnShards(shard -> shard.answerExceptLastPlayers(question));
        // As a node's CollectionScheduler does between bursts.
        System.gc();

        long startNanos = System.nanoTime();
        runOnShards(shard -> shard.answerLastPlayers(question));
        System.out.printf(
                "question %d: last answers to last seal %d ms, to the ruling's commit %d ms, to the last ruling packet %d ms; %s%n",
                question,
                (findMaximum(shard -> shard.lastSealNanos) - startNanos) / 1_000_000,
                (shards.getFirst().commitNanos - startNanos) / 1_000_000,
                (System.nanoTime() - startNanos) / 1_000_000,
                shards.getFirst().stageMillis);
        System.out.printf(
                "  busiest shard thread: %d entries, %d ms of CPU; busiest merge thread: %d entries, %d ms of CPU; %d MB of messages%n",
                findMaximum(shard -> shard.ranks.length),
                findMaximum(shard -> shard.shardCpuNanos) / 1_000_000,
                findMaximum(shard -> shard.ranks.length + shard.rankedEntryCount),
                findMaximum(shard -> shard.mergeCpuNanos) / 1_000_000,
                shards.stream().mapToLong(shard -> shard.messageBytes.sum()).sum() / 1_000_000);
        verifyRanks(question);
        runOnShards(BenchmarkShard::storeResults);
    }

    private void verifyRanks(int question) {
        List<Entry> sorted = shards.parallelStream()
                .flatMap(shard -> IntStream.range(0, shard.ranks.length)
                        .mapToObj(handle -> new Entry(
                                shard.reactionMicros[handle],
                                Sha256.hashText(showId + ":" + question + ":" + shard.getPlayerId(handle)),
                                shard.ranks[handle])))
                .sorted(Comparator.comparingInt(Entry::reactionMicros)
                        .thenComparing(Entry::tieHash, Arrays::compareUnsigned))
                .toList();
        for (int index = 0; index < sorted.size(); index++) {
            if (sorted.get(index).rank() != index + 1) {
                throw new IllegalStateException("rank=" + sorted.get(index).rank() + ", expected " + (index + 1));
            }
        }
        System.out.printf("  all %d ranks equal those of a full sort%n", sorted.size());
    }

    private void runOnShards(Function<BenchmarkShard, CompletableFuture<?>> action) {
        shards.stream().map(action).toList().forEach(CompletableFuture::join);
    }

    private long findMaximum(ToLongFunction<BenchmarkShard> measure) {
        return shards.stream().mapToLong(measure).max().orElseThrow();
    }
}
