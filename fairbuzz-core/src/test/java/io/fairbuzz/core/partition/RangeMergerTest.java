package io.fairbuzz.core.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.MalformedDataException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the distributed merge with a full sort. */
class RangeMergerTest {
    record Entry(int shard, int room, int reactionMicros, long tieKey, boolean correct) {}

    record Result(Entry entry, int rank, int nextCorrectMicros) {}

    static final Comparator<Entry> ORDER = Comparator.comparingInt(Entry::reactionMicros)
            .thenComparing(Entry::tieKey, Long::compareUnsigned)
            .thenComparingInt(Entry::shard)
            .thenComparingInt(Entry::room);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ranksAndNextCorrectTimesEqualThoseOfAFullSort(boolean dropsRepeats) {
        for (int seed = 0; seed < 400; seed++) {
            var random = new Random(seed);
            var shards = generateShards(random);
            var seenKeys = new HashSet<Long>();
            assertThat(rankByRanges(shards, random, dropsRepeats))
                    .as("seed=%d", seed)
                    .isEqualTo(rankSortedEntries(shards.stream()
                            .flatMap(List::stream)
                            .flatMap(List::stream)
                            .sorted(ORDER)
                            .filter(entry -> seenKeys.add(entry.tieKey()) || !dropsRepeats)
                            .toList()));
        }
    }

    @Test
    void exactlyOneRangeFindsTheCorrectEntryWithAnOrdinal() {
        for (int seed = 0; seed < 200; seed++) {
            var random = new Random(seed);
            var rooms = generateShards(random).stream().flatMap(List::stream).toList();
            var runs = rooms.stream().map(RangeMergerTest::createRun).toList();
            int ordinal = 1 + random.nextInt(1 << random.nextInt(10));
            var ranges = RangePlanner.planRanges(
                    runs.stream().map(RangePlanner::createSample).toList(), 128);

            var foundMicros = ranges.stream()
                    .map(range -> new RangeMerger(
                                    runs.stream()
                                            .map(run -> RunSlice.of(run, range))
                                            .toList(),
                                    false)
                            .findCorrectMicros(ordinal))
                    .filter(micros -> micros != SortedRun.NO_CORRECT_ANSWER);

            assertThat(foundMicros)
                    .as("seed=%d", seed)
                    .isEqualTo(rooms.stream()
                            .flatMap(List::stream)
                            .filter(Entry::correct)
                            .map(Entry::reactionMicros)
                            .sorted()
                            .skip(ordinal - 1)
                            .limit(1)
                            .toList());
        }
    }

    /** A period of 1 gives all answers one reaction time, so that only the tie keys can divide them. */
    @ParameterizedTest
    @ValueSource(ints = {1, 1_000, 10_000_000})
    void rangesStayNearTheirPlannedSizeWithUnevenRuns(int periodMicros) {
        var random = new Random(periodMicros);
        var runs = IntStream.range(0, 40)
                .mapToObj(shard -> createRun(IntStream.range(0, shard == 0 ? 60_000 : shard * shard * 5)
                        .mapToObj(_ -> new Entry(
                                shard, 0, random.nextInt(1 + periodMicros / (2 + shard)), random.nextLong(), true))
                        .sorted(ORDER)
                        .toList()))
                .toList();
        int entryCount = runs.stream().mapToInt(SortedRun::getEntryCount).sum();

        var ranges = RangePlanner.planRanges(
                runs.stream().map(RangePlanner::createSample).toList(), 20_000);

        assertThat(ranges).hasSize(Math.ceilDiv(entryCount, 20_000));
        for (var range : ranges) {
            assertThat(runs.stream()
                            .mapToInt(run -> RunSlice.of(run, range).entries().getEntryCount())
                            .sum())
                    .isLessThanOrEqualTo(20_000 + runs.size() * RangePlanner.SAMPLE_INTERVAL);
        }
    }

    @Test
    void ranksAreCompleteOnceEveryPositionIsCovered() {
        var ranks = new RunRanks(3);
        ranks.addSlice(new RankSlice(2, new int[] {9}, new int[] {SortedRun.NO_CORRECT_ANSWER}));
        assertThat(ranks.isComplete()).isFalse();
        ranks.addSlice(new RankSlice(0, new int[] {1, 0}, new int[] {70, 80}));
        assertThat(ranks.isComplete()).isTrue();
    }

    @Test
    void builderRefusesAKeyOutOfOrder() {
        var builder = new SortedRun.Builder(2).addEntry(5, -1, true);
        assertThatThrownBy(() -> builder.addEntry(5, 1, true)).hasMessageContaining("position=1");
    }

    @Test
    void decodingRefusesACountBeyondTheData() {
        var bytes = new BinaryWriter()
                .writeNumber(Integer.MAX_VALUE)
                .writeBytes(new byte[4])
                .toByteArray();
        assertThatThrownBy(() -> SortedRun.read(new BinaryReader(bytes))).isInstanceOf(MalformedDataException.class);
    }

    /** Returns the sorted entries by shard and room. The masks make tie keys collide in either half, or in both. */
    static List<List<List<Entry>>> generateShards(Random random) {
        int timeCount = List.of(1, 7, 1_000, 120_000_000).get(random.nextInt(4));
        long keyMask =
                List.of(-1L, 0xC000_0000_8000_0003L, 0xFFFF_FFFFL, 0x3FFL).get(random.nextInt(4));
        double correctFraction = List.of(0.0, 0.002, 0.5, 1.0).get(random.nextInt(4));
        return IntStream.range(0, 1 + random.nextInt(9))
                .mapToObj(shard -> IntStream.range(0, random.nextInt(6))
                        .mapToObj(room -> IntStream.range(0, random.nextInt(1 << random.nextInt(10)))
                                .mapToObj(_ -> new Entry(
                                        shard,
                                        room,
                                        random.nextInt(timeCount),
                                        random.nextLong() & keyMask,
                                        random.nextDouble() < correctFraction))
                                .sorted(ORDER)
                                .toList())
                        .toList())
                .toList();
    }

    static List<Result> rankSortedEntries(List<Entry> sorted) {
        return IntStream.range(0, sorted.size())
                .mapToObj(index -> new Result(
                        sorted.get(index),
                        index + 1,
                        sorted.subList(index + 1, sorted.size()).stream()
                                .filter(Entry::correct)
                                .mapToInt(Entry::reactionMicros)
                                .findFirst()
                                .orElse(SortedRun.NO_CORRECT_ANSWER)))
                .toList();
    }

    /** Ranks part of one plan and all of another in random order, as after a failover. Every message is encoded. */
    static List<Result> rankByRanges(List<List<List<Entry>>> shards, Random random, boolean dropsRepeats) {
        var merged = shards.stream()
                .map(rooms -> MergedRun.mergeRuns(
                        rooms.stream().map(RangeMergerTest::createRun).toList()))
                .toList();
        var samples = merged.stream()
                .map(shard -> RangePlanner.createSample(shard.getRun()))
                .toList();
        var ranges = new ArrayList<>(RangePlanner.planRanges(samples, 1 + random.nextInt(500)));
        ranges.add(RangePlanner.planRanges(samples, 300).getLast());
        Collections.shuffle(ranges, random);
        var ranks = merged.stream()
                .map(shard -> new RunRanks(shard.getRun().getEntryCount()))
                .toList();
        for (var range : dropsRepeats ? List.of(SortKeyRange.ALL) : ranges) {
            var sentRange = SortKeyRange.read(new BinaryReader(range.encode()));
            var slices = new RangeMerger(
                            merged.stream()
                                    .map(shard -> RunSlice.read(new BinaryReader(RunSlice.of(shard.getRun(), sentRange)
                                            .encode())))
                                    .toList(),
                            dropsRepeats)
                    .rankSlices();
            for (int shard = 0; shard < shards.size(); shard++) {
                ranks.get(shard)
                        .addSlice(RankSlice.read(
                                new BinaryReader(slices.get(shard).encode())));
            }
        }
        assertThat(ranks).allMatch(RunRanks::isComplete);
        var results = new ArrayList<Result>();
        for (int shard = 0; shard < shards.size(); shard++) {
            var run = merged.get(shard);
            for (int position = 0; position < run.getRun().getEntryCount(); position++) {
                int room = run.getSourceIndex(position);
                int roomPosition = run.getSourcePosition(position);
                results.add(new Result(
                        shards.get(shard).get(room).get(roomPosition),
                        ranks.get(shard).getRank(position),
                        ranks.get(shard).getNextCorrectMicros(run.getMergedPosition(room, roomPosition))));
            }
        }
        results.removeIf(result -> result.rank() == 0);
        results.sort(Comparator.comparingInt(Result::rank));
        return results;
    }

    static SortedRun createRun(List<Entry> entries) {
        var builder = new SortedRun.Builder(entries.size());
        entries.forEach(entry -> builder.addEntry(entry.reactionMicros(), entry.tieKey(), entry.correct()));
        return builder.build();
    }
}
