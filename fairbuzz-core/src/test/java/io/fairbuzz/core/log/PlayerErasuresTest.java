package io.fairbuzz.core.log;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.archive.PlayerErasureStore;
import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RestorePage;
import io.fairbuzz.core.archive.RulingHeader;
import io.fairbuzz.core.archive.StoredValue;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.model.Answer;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.ProbeEvidence;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.RoomSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlayerErasuresTest {
    private static final String ROOM = "r0-0123456789abcdef";

    @Test
    void noErasureChangesARankingOrTheWinnerOfALaterDisqualification() {
        int erasedSuccessorCount = 0;
        for (int seed = 0; seed < 60; seed++) {
            Random random = new Random(seed);
            List<String> playerIds = new ArrayList<>(IntStream.range(0, seed % 20 == 0 ? 300 : 12)
                    .mapToObj(index -> "p" + index)
                    .toList());
            ShardState expected = playQuestion(playerIds, seed);
            ShardState actual = playQuestion(playerIds, seed);
            List<String> disqualified = new ArrayList<>();
            for (int count = 0; count < 12 && readOutcome(expected).winner() != null; count++) {
                String winnerId = readOutcome(expected).getWinnerId();
                disqualified.add(winnerId);
                applyRecord(expected, new LogRecord.Judge(ROOM, 1, winnerId, "reason"));
                QuestionOutcome expectedOutcome = readOutcome(expected);
                if (count == 0) {
                    Collections.shuffle(playerIds, random);
                    playerIds.subList(0, playerIds.size() / 2).forEach(playerId -> erasePlayer(actual, playerId));
                }
                applyRecord(actual, new LogRecord.Judge(ROOM, 1, winnerId, "reason"));
                erasePlayer(actual, winnerId);

                assertThat(readOutcome(actual))
                        .as("seed=%d disqualified=%s", seed, disqualified)
                        .usingRecursiveComparison()
                        // An erased answer has no measurements from which a later judgement could derive a gain.
                        .ignoringFields("margin.maxGainMicros")
                        .isEqualTo(expectedOutcome);
                erasedSuccessorCount +=
                        playerIds.subList(0, playerIds.size() / 2).contains(expectedOutcome.getWinnerId()) ? 1 : 0;
            }
            assertThat(readRanking(actual)).isEqualTo(readRanking(expected));
        }
        assertThat(erasedSuccessorCount).isGreaterThan(100);
    }

    @Test
    void replicasStoreEqualValuesWheneverTheyWriteTheirResults() {
        List<String> playerIds =
                IntStream.range(0, 300).mapToObj(index -> "p" + index).toList();
        ShardState follower = playQuestion(playerIds, 1);
        ShardState primary = playQuestion(playerIds, 1);
        String original = exportText(follower);
        for (ShardState state : List.of(follower, primary)) {
            playerIds.subList(0, 20).forEach(playerId -> erasePlayer(state, playerId));
        }
        RulingHeader header = primary.getArchive().findUnfinishedRuling(ROOM, 1);

        assertThat(playerIds)
                .allSatisfy(playerId -> assertThat(primary.getArchive().findResult(header, playerId))
                        .isEqualTo(follower.getArchive().findResult(header, playerId)));
        primary.saveLiveState();
        assertThat(exportText(primary)).isEqualTo(exportText(follower)).isNotEqualTo(original);
    }

    @Test
    void aRestoredRoomAlsoErasesTheQuestionThatWasOpenInTheBackup() {
        ShardState source = createRoom(List.of("secret-id"));
        applyRecord(source, new LogRecord.Judge(ROOM, 1, "secret-id", "secret-reason"));
        ShardState restored = new ShardState(new Archive(new MemoryStore()));
        applyRecord(
                restored,
                new LogRecord.ImportPage(
                        new RestorePage("a", 0, true, 0, source.getArchive().exportValues(new byte[0]))));
        assertThat(exportText(restored)).contains("secret-reason");

        erasePlayer(restored, "secret-id");

        assertThat(exportText(restored)).doesNotContain("secret-reason").containsOnlyOnce("secret-id");
        assertThat(restored.getArchive().findStoredBody(ROOM, 1).allowedPlayers())
                .isEmpty();
    }

    @Test
    void anErasureAwaitsTheRulingOfAQuestionThatOpenedBeforeItsStart() {
        ShardState state = createRoom(List.of("secret-id"));
        erasePlayer(state, "secret-id");
        assertThat(state.getArchive().getPlayerErasures().listErasures(9)).hasSize(1);

        ruleQuestion(state);
        applyRecord(state, new LogRecord.ContinuePlayerErasure(ROOM, "secret-id", false));

        assertThat(exportText(state)).doesNotContain("secret-id");
    }

    @Test
    void aRepeatedRequestErasesAReasonThatWasStoredBehindTheCursor() {
        ShardState state = playQuestion(List.of("a", "b", "c", "d", "e"), 1);
        String winnerId = readOutcome(state).getWinnerId();
        applyRecord(
                state, new LogRecord.OpenQuestion(ROOM, 2, state.getArchive().findStoredBody(ROOM, 1)));
        erasePlayer(state, winnerId);
        assertThat(applyRecord(state, new LogRecord.Judge(ROOM, 1, winnerId, "secret-reason")))
                .isTrue();
        ruleQuestion(state);

        erasePlayer(state, winnerId);

        assertThat(state.getArchive().getPlayerErasures().listErasures(1)).isEmpty();
        assertThat(exportText(state)).doesNotContain("secret-reason");
    }

    @Test
    void anErasureDuringACompactionNeedsAnother() {
        ShardState state = playQuestion(List.of("a", "b"), 1);
        PlayerErasureStore erasures = state.getArchive().getPlayerErasures();
        erasePlayer(state, "a");
        long listedCount = erasures.listPendingCompactions(1).get(ROOM);
        erasePlayer(state, "b");

        erasures.markCompacted(ROOM, listedCount);
        assertThat(erasures.hasPendingWork()).isTrue();
        erasures.markCompacted(ROOM, erasures.listPendingCompactions(1).get(ROOM));
        assertThat(erasures.hasPendingWork()).isFalse();
    }

    /** Opens a buzzer question that lists all {@code playerIds}. */
    private static ShardState createRoom(List<String> playerIds) {
        ShardState state = new ShardState(new Archive(new MemoryStore()));
        applyRecord(state, new LogRecord.CreateRoom(ROOM, new RoomSettings(1, 2)));
        playerIds.forEach(playerId -> applyRecord(state, new LogRecord.SeatPlayer(ROOM, playerId, 1)));
        applyRecord(
                state,
                new LogRecord.OpenQuestion(
                        ROOM,
                        1,
                        new QuestionSettings(
                                "1",
                                10_000_000,
                                0,
                                List.of("1", "2"),
                                new QuestionSettings.CloseAfter(3, 0),
                                List.of(),
                                List.copyOf(playerIds),
                                "00")));
        return state;
    }

    /** Rules correct, wrong, refused and missing answers, with random round trips. */
    private static ShardState playQuestion(List<String> playerIds, int seed) {
        Random random = new Random(seed);
        ShardState state = createRoom(playerIds);
        for (String playerId : playerIds.subList(1, playerIds.size())) {
            var answer = new Answer(random.nextInt(1_500_000), Integer.toString(random.nextInt(3)));
            var evidence = new AnswerEvidence(
                    answer.reactionMicros() + random.nextInt(400_000),
                    1,
                    1,
                    1,
                    1,
                    0,
                    0,
                    false,
                    false,
                    false,
                    ProbeEvidence.NONE,
                    0,
                    false,
                    false);
            applyRecord(
                    state,
                    new LogRecord.BindAnswer(
                            ROOM,
                            1,
                            playerId,
                            new JudgedAnswer(
                                    answer, random.nextInt(8) == 0 ? RefusalReason.FALSE_START : null, evidence)));
        }
        ruleQuestion(state);
        return state;
    }

    private static void ruleQuestion(ShardState state) {
        Question question = state.findRoom(ROOM).getOpenQuestion();
        var close =
                new CloseEvidence(CloseEvidence.Reason.DEADLINE, 1, 1, 0, 0, question.getCollectionLimitMicros(), 0);
        String digest = RankingBuilder.computeRanking(ROOM, question, close.reason(), Ranking.FORMAT)
                .getShared()
                .summary()
                .digest();
        applyRecord(
                state,
                new LogRecord.Ruling(
                        ROOM,
                        question.getNumber(),
                        question.getAnswerCount(),
                        question.getCutoffMicros(),
                        digest,
                        close,
                        Ranking.FORMAT));
    }

    private static void erasePlayer(ShardState state, String playerId) {
        applyRecord(state, new LogRecord.UnseatPlayer(ROOM, playerId));
        applyRecord(state, new LogRecord.StartPlayerErasure(ROOM, playerId));
        assertThat(applyRecord(state, new LogRecord.ContinuePlayerErasure(ROOM, playerId, true)))
                .as("another step can follow")
                .isFalse();
    }

    private static boolean applyRecord(ShardState state, LogRecord record) {
        return state.applyRecord(LogRecord.read(new BinaryReader(record.encode())));
    }

    private static QuestionOutcome readOutcome(ShardState state) {
        Archive archive = state.getArchive();
        return archive.readOutcome(archive.findRuling(ROOM, 1), archive.listJudgements(ROOM, 1));
    }

    private static List<RankingEntry> readRanking(ShardState state) {
        return state.getArchive().readRanking(state.getArchive().findRuling(ROOM, 1), 0, 1_000);
    }

    private static String exportText(ShardState state) {
        List<StoredValue> values = state.getArchive().exportValues(new byte[0]);
        return new String(new BinaryWriter().writeList(values).toByteArray(), ISO_8859_1);
    }
}
