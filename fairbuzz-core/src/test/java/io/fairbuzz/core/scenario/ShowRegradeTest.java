package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.Grading;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cost of a show's regrade in its rooms. ana and cal are in one room, and ben and dan in the other. */
class ShowRegradeTest {
    private static final AnswerKey KEY =
            new AnswerKey(Grading.EXACT, List.of("b"), List.of("ben", "elsewhere"), List.of("cal"));

    private final QuizFixture quiz = new QuizFixture(QuizFixture.Kind.SHOW, "ana", "ben", "cal", "dan");
    private final ShardFixture shard = quiz.shard;

    @Test
    void roomStoresOnlyItsOwnAndItsShownPlayers() {
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a", "a", "b", "b");
        quiz.regradeQuestion(1, 1, KEY);

        Archive archive = new Archive(shard.copySnapshot());
        assertThat(archive.getShows().findVerdict(ShowFixture.EAST, 1).regradedKey())
                .isEqualTo(new AnswerKey(Grading.EXACT, List.of("b"), List.of("ben"), List.of("cal")));
        assertThat(StoredJudgement.findRegradedKey(archive.listJudgements(ShowFixture.EAST, 1)))
                .isEqualTo(new AnswerKey(Grading.EXACT, List.of("b"), List.of(), List.of("cal")));
        assertThat(StoredJudgement.findRegradedKey(archive.listJudgements(ShowFixture.SHOW, 1)))
                .isEqualTo(KEY);
        assertThat(quiz.players.get("ana").notice.winner().playerId()).isEqualTo("ben");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void eachEntryRegradesOneBatchOfRooms(boolean failsOver) {
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a", "a", "b", "b");
        shard.stepPlayerCount = 1;
        List<Long> regradedRoomCounts = new ArrayList<>();
        shard.commitListener = _ -> {
            regradedRoomCounts.add(countRegradedRooms());
            shard.commitsHeld = failsOver && countRegradedRooms() == 1;
        };
        quiz.regradeQuestion(1, 1, KEY);
        assertThat(regradedRoomCounts).contains(1L);
        if (failsOver) {
            shard.commitListener = _ -> {};
            shard.commitsHeld = false;
            shard.failOver();
            shard.advanceMillis(2000);
        }

        assertThat(countRegradedRooms()).isEqualTo(2);
        assertThat(quiz.players.values())
                .allSatisfy(
                        player -> assertThat(player.notice.winner().playerId()).isEqualTo("ben"));
    }

    private long countRegradedRooms() {
        Archive archive = new Archive(shard.copySnapshot());
        return quiz.show.roomIds.stream()
                .filter(roomId -> archive.listJudgements(roomId, 1).size() == 1)
                .count();
    }
}
