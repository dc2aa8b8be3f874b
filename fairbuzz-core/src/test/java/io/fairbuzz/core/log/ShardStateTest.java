package io.fairbuzz.core.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerResult;
import io.fairbuzz.core.model.ProbeEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.RulingSummary;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class ShardStateTest {
    static final String ROOM = "r0-0123456789abcdef";
    static final CloseEvidence CLOSE = new CloseEvidence(CloseEvidence.Reason.DEADLINE, 1, 1, 0, false);

    static ShardState openQuestion(int playerCount) {
        return openQuestion(new MemoryStore(), playerCount);
    }

    static ShardState openQuestion(MemoryStore store, int playerCount) {
        var state = new ShardState(new Archive(store));
        state.applyRecord(new LogRecord.CreateRoom(ROOM, new RoomSettings(1, 2)));
        for (int index = 0; index < playerCount; index++) {
            state.applyRecord(new LogRecord.SeatPlayer(ROOM, "p" + index, index));
        }
        state.applyRecord(new LogRecord.OpenQuestion(
                ROOM,
                1,
                new QuestionSettings(
                        "1", 100, 0, List.of("a"), new QuestionSettings.CloseAfter(3, 30), List.of(), "00")));
        return state;
    }

    static LogRecord createAnswer(int playerIndex, long reactionMicros, String choice) {
        var evidence =
                new AnswerEvidence(1, 1, 1, 1, 1, 0, 0, false, false, false, ProbeEvidence.NONE, 0, false, false);
        return new LogRecord.BindAnswer(
                ROOM, 1, "p" + playerIndex, new JudgedAnswer(new Answer(reactionMicros, choice), null, evidence));
    }

    static Ranking closeQuestion(ShardState state) {
        var question = state.findOpenQuestion(ROOM, 1);
        var ranking = RankingBuilder.computeRanking(ROOM, question, CLOSE.reason(), Ranking.FORMAT);
        assertThat(state.applyRecord(new LogRecord.Ruling(
                        ROOM,
                        1,
                        question.getAnswerCount(),
                        question.getCutoffMicros(),
                        ranking.getShared().summary().digest(),
                        CLOSE,
                        Ranking.FORMAT)))
                .isTrue();
        return ranking;
    }

    @Test
    void capturedSnapshotIgnoresLaterRecords() {
        var state = openQuestion(3000);
        IntStream.range(0, 1500).forEach(index -> state.applyRecord(createAnswer(index, index % 40, "a")));
        var snapshot = state.captureSnapshot();
        var laterAnswers = IntStream.range(1500, 3001)
                .mapToObj(index -> createAnswer(index, index % 30, "a"))
                .toList();
        laterAnswers.forEach(state::applyRecord);
        state.applyRecord(new LogRecord.UnseatPlayer(ROOM, "p1"));
        snapshot.completeStore();

        var restored = new ShardState(state.getArchive());
        assertThat(restored.getSeatCount()).isEqualTo(3000);
        assertThat(restored.findOpenQuestion(ROOM, 1).getAnswerCount()).isEqualTo(1500);
        laterAnswers.forEach(restored::applyRecord);
        assertThat(closeQuestion(restored).getResults())
                .isEqualTo(closeQuestion(state).getResults());
    }

    @Test
    void capturedSnapshotHoldsTheResultsThatWereStoredAfterIt() {
        var store = new MemoryStore();
        var state = openQuestion(store, 3000);
        IntStream.range(0, 3000).forEach(index -> state.applyRecord(createAnswer(index, index % 40, "a")));
        var expected = closeQuestion(state).getResults();
        var snapshot = state.captureSnapshot();
        var frozenStore = store.copy();
        assertThat(state.getArchive().continueWrites()).isTrue();
        snapshot.completeStore(frozenStore::put);

        var archive = new Archive(frozenStore);
        assertThat(archive.readResults(archive.findRuling(ROOM, 1), 0, 3000)).isEqualTo(expected);
    }

    @Property(tries = 40, seed = "1")
    void rulingIsIndependentOfArrivalOrderAndSnapshotsAndIsStoredWhole(
            @ForAll @IntRange(max = 400) int playerCount, @ForAll long seed) {
        var random = new Random(seed);
        var answers = new ArrayList<LogRecord>();
        for (int index = 0; index < playerCount; index++) {
            answers.add(createAnswer(index, random.nextInt(40), random.nextBoolean() ? "a" : null));
        }
        var inOrder = openQuestion(playerCount);
        answers.forEach(inOrder::applyRecord);
        var expected = closeQuestion(inOrder);

        Collections.shuffle(answers, random);
        var beforeSnapshot = openQuestion(playerCount);
        answers.subList(0, playerCount / 2).forEach(beforeSnapshot::applyRecord);
        beforeSnapshot.saveLiveState();
        var shuffled = new ShardState(beforeSnapshot.getArchive());
        answers.subList(playerCount / 2, playerCount).forEach(shuffled::applyRecord);
        var actual = closeQuestion(shuffled);
        assertThat(actual.getShared()).isEqualTo(expected.getShared());
        assertThat(actual.getResults()).isEqualTo(expected.getResults());

        var archive = new Archive(new MemoryStore());
        assertThat(archive.importValues(shuffled.getArchive().exportValues(new byte[0])))
                .isOne();
        var header = archive.findRuling(ROOM, 1);
        var entries = expected.getResults().stream()
                .filter(result -> result.rank() > 0)
                .map(PlayerResult::toRankingEntry)
                .toList();
        assertThat(entries)
                .isSortedAccordingTo(Comparator.comparingLong(RankingEntry::reactionMicros)
                        .thenComparing(
                                entry -> HexFormat.of().formatHex(Sha256.hashText(ROOM + ":1:" + entry.playerId()))));
        int offset = random.nextInt(playerCount + 1);
        assertThat(archive.readRanking(header, offset, 150))
                .isEqualTo(entries.stream().skip(offset).limit(150).toList());
        assertThat(archive.readFeedItem(1)).isEqualTo(new FeedItem(FeedItem.Type.RULING, ROOM, 1, 0));
        assertThat(archive.findResult(header, "unknown")).isNull();
        expected.getResults()
                .forEach(result -> assertThat(archive.findResult(header, result.playerId()))
                        .isEqualTo(result));
    }

    @Test
    void largeRankingReadsTheSameWhileItIsStoredInSteps() {
        var state = openQuestion(10_000);
        for (int index = 0; index < 10_000; index++) {
            state.applyRecord(createAnswer(index, index % 30, "a"));
        }
        var expected = closeQuestion(state).getResults();
        var entries = expected.stream().map(PlayerResult::toRankingEntry).toList();
        var archive = state.getArchive();
        var header = archive.findRuling(ROOM, 1);
        assertThat(archive.findResult(header, expected.getLast().playerId())).isEqualTo(expected.getLast());
        assertThat(archive.continueWrites()).isTrue();
        assertThat(archive.readRanking(header, 0, 10_000)).isEqualTo(entries);
        state.saveLiveState();
        assertThat(archive.continueWrites()).isFalse();
        assertThat(archive.readRanking(header, 0, 10_000)).isEqualTo(entries);
        assertThat(archive.findResult(header, expected.getLast().playerId())).isEqualTo(expected.getLast());
    }

    @Test
    void indexThatIsStoredInSeveralStepsFindsThePlayers() {
        var state = openQuestion(20_000);
        var expected = closeQuestion(state).getResults();
        var archive = state.getArchive();
        while (archive.continueWrites()) {}

        var header = archive.findRuling(ROOM, 1);
        assertThat(expected.stream().map(result -> archive.findResult(header, result.playerId())))
                .hasSize(20_000)
                .isEqualTo(expected);
    }

    @Test
    void aCopyOfTheStoreGetsTheResultsThatAreNotYetStored() {
        var state = openQuestion(1_000);
        var expected = closeQuestion(state).getResults();
        var copy = new MemoryStore();
        state.getArchive().captureUnfinishedWrites().accept(copy);

        assertThat(new Archive(copy).readResults(state.getArchive().findRuling(ROOM, 1), 0, 1_000))
                .hasSize(1_000)
                .isEqualTo(expected);
        assertThat(state.getArchive().hasUnfinishedWrites()).isTrue();
    }

    @Test
    void cutoffAndWinnerCountOnlyCorrectAnswers() {
        var state = openQuestion(6);
        state.applyRecord(createAnswer(0, 1, "b"));
        long[] reactions = {10, 20, 30, 60, 61};
        for (int index = 0; index < reactions.length; index++) {
            state.applyRecord(createAnswer(index + 1, reactions[index], "a"));
        }
        var summary = closeQuestion(state).getShared().summary();
        assertThat(summary).isEqualTo(new RulingSummary(ROOM, 1, 60, "p1", 5, summary.digest(), CLOSE.reason(), true));
    }

    @Test
    void contradictoryRecordsHaveNoEffect() {
        var state = openQuestion(2);
        assertThat(state.applyRecord(createAnswer(0, 20, "a"))).isTrue();
        assertThat(state.applyRecord(createAnswer(0, 10, "a"))).isFalse();
        assertThat(state.applyRecord(new LogRecord.Ruling(ROOM, 1, 2, 100, "00", CLOSE, Ranking.FORMAT)))
                .isFalse();
        var ranking = closeQuestion(state);
        assertThat(state.applyRecord(createAnswer(1, 5, "a"))).isFalse();
        assertThat(state.applyRecord(new LogRecord.Ruling(ROOM, 1, 1, 100, "00", CLOSE, Ranking.FORMAT)))
                .isFalse();
        assertThat(ranking.getShared().top())
                .extracting(RankingEntry::reactionMicros)
                .containsExactly(20L);
        assertThat(state.getFeedLength()).isOne();
    }

    @Test
    void differentDigestStopsTheReplica() {
        var state = openQuestion(1);
        assertThatThrownBy(() -> state.applyRecord(new LogRecord.Ruling(ROOM, 1, 0, 100, "00", CLOSE, Ranking.FORMAT)))
                .isInstanceOf(IllegalStateException.class);
    }
}
