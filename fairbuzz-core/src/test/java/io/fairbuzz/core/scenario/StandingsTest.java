package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShowFixture.createFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.AnswerKey;
import io.fairbuzz.core.model.Grading;
import io.fairbuzz.core.model.Scoring;
import io.fairbuzz.core.model.StandingsSummary;
import io.fairbuzz.core.scenario.QuizFixture.Kind;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class StandingsTest {
    @ParameterizedTest
    @EnumSource
    void withheldRulingAndItsJudgementsCountFromTheRelease(Kind kind) {
        var quiz = new QuizFixture(kind, "ana", "ben");
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a", "b");
        HostReply published = quiz.readStandings();
        quiz.openQuestion(quiz.createSettings(Grading.EXACT, "a"), true, 0);
        quiz.sendAnswers("a", "b");
        quiz.regradeQuestion(2, 1, new AnswerKey(Grading.EXACT, List.of("b")));
        var rejoined = quiz.show.joinPlayer(quiz.show.roomIds.getFirst(), "ana");

        assertThat(quiz.readStandings()).isEqualTo(published);
        assertThat(rejoined.standings)
                .isEqualTo(quiz.players.get("ben").standings)
                .isEqualTo(new StandingsSummary(quiz.id, 1, 0, 2));

        quiz.show.submitRequest(new HostRequest.ReleaseRuling(quiz.id, 2));
        quiz.shard.advanceMillis(100);

        assertThat(quiz.players.get("ben").standings).isEqualTo(new StandingsSummary(quiz.id, 2, 1, 2));
        assertThat(quiz.players.get("ben").score).isEqualTo("2/158");
    }

    @ParameterizedTest
    @EnumSource
    void questionWithoutPointsSendsAndAddsNothing(Kind kind) {
        var quiz = new QuizFixture(kind, "ana");
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a").withScoring(Scoring.DEFAULT), "a");

        assertThat(quiz.players.get("ana").standings).isNull();
        assertThat(quiz.listStandings()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void onlyARulingOfAShowWithPointsMayWaitForItsStandings(Kind kind) {
        var quiz = new QuizFixture(kind, "ana");
        var ana = quiz.players.get("ana");
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a").withScoring(Scoring.DEFAULT), "a");
        assertThat(ana.rulingDeadlineMicros).isNull();

        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a");
        assertThat(ana.ruling.summary().question()).isEqualTo(2);
        if (kind == Kind.ROOM) {
            assertThat(ana.rulingDeadlineMicros).isNull();
        } else {
            assertThat(ana.rulingDeadlineMicros).isBetween(quiz.shard.now - 200_000, quiz.shard.now + 400_000);
        }
    }

    @Test
    void showAddsThePointsOfAPlayerWhoChangesRooms() {
        var quiz = new QuizFixture(Kind.SHOW, "ana");
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a");
        quiz.show.submitRequest(new HostRequest.RemovePlayer(ShowFixture.EAST, "ana"));
        quiz.players.put("ana", quiz.show.joinPlayer(ShowFixture.WEST, "ana"));
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a");

        assertThat(quiz.players.get("ana").score).isEqualTo("1/318");
        var roomStandings = (HostReply.StandingList)
                quiz.show.submitRequest(new HostRequest.GetStandings(ShowFixture.WEST, 0, 10, List.of()));
        assertThat(roomStandings.page()).isEmpty();
    }

    @Test
    void showRetriesAnUnavailablePartAndRefusesTotalsWithoutADeletedRoom() {
        var quiz = new QuizFixture(Kind.SHOW, "ana", "ben");
        quiz.shard.requestInterceptor = request ->
                request instanceof HostRequest.ListShowAwards ? createFailure(HostReply.Reason.UNAVAILABLE) : null;
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a", "a");
        assertThat(quiz.readStandings()).isEqualTo(createFailure(HostReply.Reason.UNAVAILABLE));
        quiz.shard.requestInterceptor = _ -> null;
        quiz.shard.advanceMillis(600);
        assertThat(quiz.players.get("ben").score).isEqualTo("2/58");

        quiz.show.submitRequest(new HostRequest.CloseRoom(quiz.id));
        quiz.show.submitRequest(new HostRequest.DeleteRoom(ShowFixture.WEST));
        quiz.shard.advanceMillis(100);
        quiz.shard.failOver();

        assertThat(quiz.readStandings()).isEqualTo(createFailure(HostReply.Reason.RANKING_INCOMPLETE));
    }

    @Test
    void lastStandingsPrecedeTheClose() {
        var quiz = new QuizFixture(Kind.ROOM, "ana", "ben");
        quiz.shard.stepPlayerCount = 1;
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a", "a");
        quiz.shard.judgeQuestion("ana");
        quiz.shard.submitRequest(new HostRequest.CloseRoom(quiz.id));
        quiz.shard.advanceMillis(200);

        assertThat(quiz.players.get("ben").frames).endsWith("standings 1/158", "close ROOM_CLOSED");
    }

    /** With {@code commitsHeld}, the primary admits the replayed join before it applies the close. */
    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true"})
    void replayedConnectionGetsTheLastStandingsBeforeTheClose(boolean failsOver, boolean commitsHeld) {
        var quiz = new QuizFixture(Kind.ROOM, "ana", "ben");
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a", "a");
        quiz.shard.gatewayA.paused = true;
        quiz.shard.advanceMillis(6_000);
        quiz.disqualifyPlayer(1, "ana");
        quiz.shard.commitsHeld = commitsHeld;
        quiz.show.submitRequest(new HostRequest.CloseRoom(quiz.id));
        if (failsOver) {
            quiz.shard.failOver();
        }
        quiz.shard.gatewayA.paused = false;
        quiz.shard.advanceMillis(300);
        quiz.shard.commitsHeld = false;
        quiz.shard.advanceMillis(1_300);

        assertThat(quiz.players.get("ben").frames).endsWith("standings 1/158", "close ROOM_CLOSED");
    }

    @Test
    void replayedConnectionOfADeletedRoomDoesNotTakeItsStandingsAsFinal() {
        var quiz = new QuizFixture(Kind.ROOM, "ana", "ben");
        quiz.playQuestion(quiz.createSettings(Grading.EXACT, "a"), "a", "a");
        quiz.shard.gatewayA.paused = true;
        quiz.shard.advanceMillis(6_000);
        quiz.disqualifyPlayer(1, "ana");
        quiz.show.submitRequest(new HostRequest.DeleteRoom(quiz.id));
        quiz.shard.gatewayA.paused = false;
        quiz.shard.advanceMillis(1_300);
        var rejoined = quiz.show.joinPlayer(quiz.id, "ben");
        quiz.shard.advanceMillis(200);

        assertThat(quiz.players.get("ben").frames).endsWith("close STALE_JOIN");
        assertThat(rejoined.frames).containsExactly("close ROOM_CLOSED");
    }

    /** One question as the manual describes it. The answers are digits, and are ordered by reaction time. */
    static final class ExpectedQuestion {
        final int[] answers;
        final Set<Integer> disqualified = new HashSet<>();
        boolean nearest;
        int target;
        int regradeCount;
        boolean voided;

        ExpectedQuestion(Random random, int playerCount) {
            answers = random.ints(playerCount, 0, 6).toArray();
            drawKey(random);
        }

        AnswerKey drawKey(Random random) {
            nearest = random.nextBoolean();
            target = random.nextInt(6);
            return new AnswerKey(nearest ? Grading.NEAREST : Grading.TEXT, List.of(Integer.toString(target)));
        }

        void addPoints(long[] points) {
            int[] players = IntStream.range(0, voided ? 0 : answers.length)
                    .filter(index -> !disqualified.contains(index))
                    .toArray();
            int maxDistance = nearest
                    ? IntStream.of(players)
                            .map(index -> Math.abs(answers[index] - target))
                            .min()
                            .orElse(0)
                    : 0;
            int winPoints = 100;
            for (int index : players) {
                if (Math.abs(answers[index] - target) == maxDistance) {
                    points[index] += winPoints + 10 + 49 - index;
                    winPoints = 0;
                }
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void totalsEqualARecomputationAfterEveryJudgementAndFailover(Kind kind) {
        String[] playerIds = {"ana", "ben", "cal", "dan", "eve", "fay"};
        for (int seed = 0; seed < 10; seed++) {
            var random = new Random(seed);
            var quiz = new QuizFixture(kind, playerIds);
            quiz.shard.stepPlayerCount = seed % 2 == 0 ? 2 : 1024;
            List<ExpectedQuestion> questions = new ArrayList<>();
            for (int step = 0; step < 30; step++) {
                playRandomStep(quiz, questions, playerIds, random);

                long[] points = new long[playerIds.length];
                questions.forEach(question -> question.addPoints(points));
                List<String> listed = quiz.listStandings();
                for (int index = 0; index < points.length; index++) {
                    long own = points[index];
                    long rank = 1
                            + LongStream.of(points).filter(other -> other > own).count();
                    assertThat(quiz.players.get(playerIds[index]).score)
                            .as("seed=%d step=%d", seed, step)
                            .isEqualTo(rank + "/" + own);
                    assertThat(listed.contains(rank + " " + playerIds[index] + " " + own))
                            .isEqualTo(questions.stream().anyMatch(question -> !question.voided));
                }
            }
        }
    }

    static void playRandomStep(QuizFixture quiz, List<ExpectedQuestion> questions, String[] playerIds, Random random) {
        int action = questions.isEmpty() ? 0 : random.nextInt(12);
        int number = 1 + random.nextInt(Math.max(1, questions.size()));
        if (action < 3) {
            var question = new ExpectedQuestion(random, playerIds.length);
            questions.add(question);
            quiz.playQuestion(
                    quiz.createSettings(
                            question.nearest ? Grading.NEAREST : Grading.TEXT, Integer.toString(question.target)),
                    IntStream.of(question.answers).mapToObj(Integer::toString).toArray(String[]::new));
        } else if (action < 6) {
            var question = questions.get(number - 1);
            quiz.regradeQuestion(number, ++question.regradeCount, question.drawKey(random));
        } else if (action < 9) {
            int index = random.nextInt(playerIds.length);
            questions.get(number - 1).disqualified.add(index);
            quiz.disqualifyPlayer(number, playerIds[index]);
        } else if (action == 9) {
            questions.get(number - 1).voided = true;
            quiz.disqualifyPlayer(number, null);
        } else {
            quiz.players.values().forEach(player -> player.score = null);
            quiz.shard.restartFromSnapshot();
            quiz.shard.advanceMillis(2000);
        }
    }
}
