package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShowFixture.EAST;
import static io.fairbuzz.core.scenario.ShowFixture.SHOW;
import static io.fairbuzz.core.scenario.ShowFixture.WEST;
import static io.fairbuzz.core.scenario.ShowFixture.createFailure;
import static io.fairbuzz.core.scenario.ShowFixture.createSettings;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.archive.PlayerErasure;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.codec.Sha256;
import io.fairbuzz.core.host.HostQueries;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.ListedRoom;
import io.fairbuzz.core.host.ListedShow;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.ChoiceCount;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.Grading;
import io.fairbuzz.core.model.PlayerStatus;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.ShowNotice;
import io.fairbuzz.core.model.Withholding;
import io.fairbuzz.core.show.PartReply;
import io.fairbuzz.core.show.PartRequest;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShowTest {
    static final String TAKEOVERS = "io.fairbuzz.core.scenario.WithheldRulingTest#listTakeovers";

    final ShowFixture show = new ShowFixture(EAST, WEST);
    final ShardFixture shard = show.shard;
    final TestConnection ana = show.joinPlayer(EAST, "ana");
    final TestConnection ben = show.joinPlayer(WEST, "ben");
    final TestConnection cal = show.joinPlayer(WEST, "cal");

    @Test
    void noConnectionLearnsAnythingBeforeTheLastSeal() {
        show.openQuestion(1, false);
        shard.advanceMillis(300);
        show.sendAnswer(ben, 200, "b");
        show.sendAnswer(ana, 300, "a");
        shard.advanceMillis(ShowFixture.WINDOW_MILLIS - 1000);
        assertThat(ana.ruling).isNull();
        assertThat(show.joinPlayer(EAST, "ana").ruling).isNull();
        assertThat(show.listEvents()).isEmpty();

        show.sendAnswer(cal, 4000, "a");
        shard.advanceMillis(100);

        assertThat(ben.ruling.summary().winner()).isEqualTo("ana");
        assertThat(ben.ruling.summary().digest())
                .isEqualTo(show.getQuestion(1).ruling().summary().digest());
        assertThat(ben.ruling.show())
                .isEqualTo(new ShowNotice(
                        SHOW, 1, 2, List.of(new ChoiceCount("a", 2), new ChoiceCount("b", 1)), 2, "cal", false));
        assertThat(Stream.of(ben, ana, cal).map(player -> player.outcome.rank() + "/" + player.outcome.roomRank()))
                .containsExactly("1/1", "2/1", "3/2");
        assertThat(show.readRanking(1, 1, 5)).extracting(RankingEntry::playerId).containsExactly("ana", "cal");
        assertThat(show.readRanking(1, 0, 3)).isEqualTo(ben.ruling.top());
        assertThat(show.listEvents()).containsExactly("RULING s", "RULING r", "RULING r");
    }

    @Test
    void hiddenDelayIsJudgedByTheShowsMargin() {
        show.openQuestion(1, false);
        shard.advanceMillis(400);
        show.sendAnswer(ben, 400, "a");
        show.sendAnswer(cal, 400, "b");
        shard.advanceMillis(600);
        show.sendAnswer(ana, 200, "a");
        shard.advanceMillis(100);

        assertThat(shard.getJudgedRuling(1).outcome().winnerVerified())
                .as("in her room")
                .isTrue();
        assertThat(ana.ruling.summary().winnerVerified()).isFalse();
        assertThat(ana.ruling.winner().flags()).containsExactly("unexplained_delay");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void busyRoomOpensLaterAndItsDelayCounts(boolean busy) {
        if (busy) {
            shard.openQuestion(1, 2000);
        }
        show.openQuestion(1, false);
        shard.advanceMillis(900);
        show.sendAnswer(ben, 900, "a");
        show.sendAnswer(cal, 900, "b");
        if (busy) {
            show.sendAnswer(ana, 900, null);
            shard.advanceMillis(100);
        }
        shard.advanceMillis(busy ? 200 : 0);
        show.sendAnswer(ana, busy ? 250 : 890, "a");
        shard.advanceMillis(100);

        assertThat(ana.ruling.summary().question()).isEqualTo(busy ? 2 : 1);
        assertThat(ana.ruling.summary().winner()).isEqualTo("ana");
        assertThat(ana.ruling.summary().winnerVerified()).isEqualTo(!busy);
        assertThat(ana.ruling.winner().flags().isEmpty()).isEqualTo(!busy);
    }

    @Test
    void tiesHaveOneOrderInTheShowAndInItsRooms() {
        var connections = new HashMap<>(Map.of("ana", ana, "ben", ben, "cal", cal));
        for (int index = 0; index < 20; index++) {
            connections.put("player" + index, show.joinPlayer(index % 2 == 0 ? EAST : WEST, "player" + index));
        }
        show.openQuestion(1, false);
        shard.advanceMillis(300);
        connections.values().forEach(connection -> show.sendAnswer(connection, 300, "a"));
        shard.advanceMillis(100);

        var expectedOrder = connections.keySet().stream()
                .sorted(Comparator.comparing(
                        playerId -> Sha256.hashText(SHOW + ":1:" + playerId), Arrays::compareUnsigned))
                .toList();
        assertThat(show.readRanking(1, 0, 100))
                .extracting(RankingEntry::playerId)
                .isEqualTo(expectedOrder);
        connections.forEach((playerId, connection) ->
                assertThat(connection.outcome.rank()).isEqualTo(expectedOrder.indexOf(playerId) + 1));
    }

    @Test
    void onlyTheFastestAnswerOfAPlayerInTwoRoomsCounts() {
        TestConnection secondSeat = show.joinPlayer(WEST, "ana");
        show.openQuestion(1, false);
        shard.advanceMillis(500);
        show.sendAnswer(secondSeat, 350, "a");
        answerAll("b", "a", "a");

        assertThat(secondSeat.outcome.getStatus()).isEqualTo(PlayerStatus.UNRANKED);
        assertThat(ana.ruling.summary().winner()).isEqualTo("ben");
        assertThat(shard.runQuery(new HostRequest.FindShowAnswer(show.getPart(1), "ana")))
                .isEqualTo(new HostReply.ShowAnswer(EAST, 1, true, 1, true));

        show.scheduleQuestion(createSettings(2, false, 0, 1));
        assertThat(Stream.of(ana, secondSeat, ben).map(connection -> connection.eligible))
                .containsExactly(false, false, true);
    }

    @ParameterizedTest
    @MethodSource(TAKEOVERS)
    void rulingAwaitsTheHostsReleaseAcrossATakeover(Consumer<ShardFixture> takeOver) {
        playQuestion(1, true, "a", "a", "a");
        assertThat(show.disqualifyPlayer(1, 1, "ana")).isInstanceOf(HostReply.Judged.class);
        takeOver.accept(shard);
        shard.advanceMillis(20_000);

        assertThat(show.getQuestion(1).phase()).isEqualTo(HostReply.ShowQuestion.Phase.WITHHELD);
        assertThat(ben.ruling).isNull();
        assertThat(ben.notice).isNull();
        assertThat(show.listEvents()).isEmpty();
        for (HostRequest request : List.of(
                new HostRequest.ScheduleShowQuestion(createSettings(2, false, 0, 0)),
                new HostRequest.CloseRoom(SHOW),
                new HostRequest.DeleteRoom(EAST))) {
            assertThat(show.submitRequest(request)).isEqualTo(createFailure(HostReply.Reason.RULING_UNRELEASED));
        }
        assertThat(show.submitRequest(new HostRequest.ReleaseRuling(EAST, 1)))
                .isEqualTo(createFailure(HostReply.Reason.SHOW_QUESTION));

        assertThat(show.submitRequest(new HostRequest.ReleaseRuling(SHOW, 1))).isEqualTo(new HostReply.Created(false));

        assertThat(cal.frames).endsWith("ruling 1 winner=ana RANKED", "outcome 1 count=1");
        assertThat(cal.outcome.rank()).isEqualTo(3);
        assertThat(cal.notice.winner().playerId()).isEqualTo("ben");
        assertThat(cal.notice.shownDisqualified()).containsExactly("ana");
        assertThat(show.listEvents()).containsExactly("RULING s", "JUDGEMENT s", "RULING r", "JUDGEMENT r", "RULING r");
    }

    /** Each run replaces the primary after another commit, from the scheduling to the delivery. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void questionOpensAndIsRuledOnceWhicheverCommitPrecedesAFailover(int commitCount) {
        int[] remainingCount = {commitCount};
        shard.commitListener = _ -> {
            if (--remainingCount[0] == 0) {
                shard.failOver();
            }
        };
        show.scheduleQuestion(createSettings(1, false, 0, 0));
        shard.advanceMillis(1500);
        answerAll("a", "a", "a");
        shard.advanceMillis(2000);

        assertThat(remainingCount[0]).isNotPositive();
        assertThat(Stream.of(ana, ben, cal).map(connection -> connection.outcome.rank()))
                .containsExactly(1, 2, 3);
        assertThat(ana.frames)
                .containsOnlyOnce("prompt 1", "ruling 1 winner=ana RANKED")
                .doesNotContain("prompt 2");
        assertThat(ana.ruling.winner().flags()).doesNotContain("unverified_round_trip");
    }

    @ParameterizedTest
    @MethodSource(TAKEOVERS)
    void scheduledQuestionsOpenInOrderWithoutTheHost(Consumer<ShardFixture> takeOver) {
        long openAtEpochMillis = shard.readEpochMillis() + 10_000;
        for (int question = 1; question <= 3; question++) {
            assertThat(show.scheduleQuestion(createSettings(question, false, openAtEpochMillis, 0)))
                    .isEqualTo(new HostReply.Created(false));
        }
        assertThat(show.scheduleQuestion(createSettings(1, false, openAtEpochMillis, 0)))
                .isEqualTo(new HostReply.Created(true));
        assertThat(show.submitRequest(new HostRequest.CancelShowQuestion(SHOW, 2)))
                .isEqualTo(createFailure(HostReply.Reason.QUESTION_OUT_OF_ORDER));
        assertThat(show.submitRequest(new HostRequest.CancelShowQuestion(SHOW, 3)))
                .isEqualTo(new HostReply.Created(false));
        takeOver.accept(shard);

        shard.advanceMillis(openAtEpochMillis - shard.readEpochMillis() - 5);
        assertThat(ana.prompt).isNull();
        for (int question = 1; question <= 2; question++) {
            shard.advanceMillis(500);
            assertThat(ana.prompt.question()).isEqualTo(question);
            answerAll("a", "a", "a");
        }
        shard.advanceMillis(1000);

        assertThat(ana.frames).endsWith("ruling 2 winner=ana RANKED");
    }

    @Test
    void eliminationAdmitsSurvivorsAndExtraPlayers() {
        TestConnection dan = show.joinPlayer(EAST, "dan");
        show.openQuestion(1, false);
        shard.advanceMillis(500);
        show.sendAnswer(dan, 500, "b");
        answerAll("a", "a", "b");
        show.disqualifyPlayer(1, 1, "ben");

        show.scheduleQuestion(
                createSettings(2, false, 0, 1).withPlayerLists(List.of(), List.of("cal", "nobody"), "02"));
        assertThat(Stream.of(ana, ben, cal, dan).map(connection -> connection.eligible))
                .containsExactly(true, false, true, false);

        show.submitRequest(new HostRequest.Judge(SHOW, 2, null, "reason"));
        shard.advanceMillis(100);
        assertThat(dan.frames).endsWith("ruling 2 winner=null NO_ANSWER", "outcome 2 count=1");

        show.scheduleQuestion(createSettings(3, false, 0, 2));
        assertThat(dan.prompt.question()).isEqualTo(3);
        assertThat(Stream.of(ana, ben, cal, dan).map(connection -> connection.eligible))
                .containsExactly(true, false, true, false);
    }

    @Test
    void voidedQuestionDoesNotEliminateASurvivorWithoutASeat() {
        playQuestion(1, false, "a", "b", "a");
        show.submitRequest(new HostRequest.RemovePlayer(WEST, "cal"));
        show.scheduleQuestion(createSettings(2, false, 0, 1));
        show.submitRequest(new HostRequest.Judge(SHOW, 2, null, "reason"));
        TestConnection returned = show.joinPlayer(WEST, "cal", "session-2");
        shard.advanceMillis(100);

        show.scheduleQuestion(createSettings(3, false, 0, 2));

        assertThat(returned.prompt.question()).isEqualTo(3);
        assertThat(Stream.of(ana, ben, returned).map(connection -> connection.eligible))
                .containsExactly(true, false, true);
    }

    @Test
    void buzzerCutoffIsTheShows() {
        show.scheduleQuestion(createBuzzerSettings());
        shard.advanceMillis(500);
        answerAll("a", "a", "a");

        assertThat(cal.ruling.summary().cutoffMicros()).isEqualTo(400_000);
        assertThat(Stream.of(ana, ben, cal).map(connection -> connection.outcome.rank()))
                .containsExactly(1, 2, 0);
        assertThat(cal.frames).noneMatch(frame -> frame.startsWith("cutoff"));
    }

    @Test
    void hostCloseRanksTheAnswersAndALateOneIsComparedWithTheShowsWinner() {
        show.openQuestion(1, false);
        shard.advanceMillis(500);
        show.sendAnswer(ana, 300, "a");
        assertThat(show.submitRequest(new HostRequest.CloseQuestion(WEST, 1)))
                .isEqualTo(createFailure(HostReply.Reason.SHOW_QUESTION));
        show.submitRequest(new HostRequest.CloseQuestion(SHOW, 1));
        shard.advanceMillis(100);

        assertThat(show.getQuestion(1).ruling().evidence().missingCount()).isEqualTo(2);
        assertThat(ana.ruling.summary().closeReason()).isEqualTo(CloseEvidence.Reason.CLOSED_BY_HOST);
        assertThat(ana.ruling.summary().winnerVerified()).isFalse();

        show.sendAnswer(ben, 200, "a");
        show.sendAnswer(cal, 400, "a");
        shard.advanceMillis(200);
        assertThat(listLateWinners()).containsExactly("ben");
        show.disqualifyPlayer(1, 1, "ana");
        assertThat(listLateWinners()).containsExactly("ben", "cal");
        assertThat(shard.lateWinnerCount).isEqualTo(2);

        show.submitRequest(new HostRequest.CloseRoom(WEST));
        show.disqualifyPlayer(1, 2, "ana", "ben");
        assertThat(listLateWinners()).containsExactly("cal");
    }

    @Test
    void roomThatStaysBusyLeavesTheShowWithoutAWinner() {
        shard.openQuestion(1, createSettings(1, false, 0, 0).withWithholding(Withholding.UNTIL_RELEASE));
        show.openQuestion(1, false);
        shard.advanceMillis(500);
        answerAll("a", "a", "a");
        shard.advanceMillis(61_000);

        assertThat(ben.frames).endsWith("ruling 1 winner=null UNRANKED");
        assertThat(ben.ruling.summary().closeReason()).isEqualTo(CloseEvidence.Reason.TIME_LIMIT);
        assertThat(ben.outcome.correct()).isNull();
        assertThat(ben.ruling.show().roomWinner()).isNull();

        show.submitRequest(new HostRequest.ReleaseRuling(EAST, 1));
        show.scheduleQuestion(createSettings(2, false, 0, 1));
        assertThat(ana.prompt.question()).isEqualTo(2);
        assertThat(ana.eligible).isTrue();
    }

    /** Each show looks at a busy room every 20 ms, so the delays cover both orders. So do the IDs, after a failover. */
    @ParameterizedTest
    @CsvSource({
        "0, f, false",
        "5, f, false",
        "10, f, false",
        "15, f, false",
        "0, 0, true",
        "0, 1, true",
        "0, 2, true",
        "0, f, true"
    })
    void laterShowDoesNotTakeABusyRoomFromAnEarlierOne(int delayMillis, String idDigit, boolean failsOver) {
        String laterShowId = "s0-" + idDigit.repeat(16);
        show.submitRequest(
                new HostRequest.CreateShow(new ShowDefinition(laterShowId, show.roomIds, 0), RoomMetadata.NONE));
        shard.openQuestion(1, 2000);
        show.openQuestion(1, false);
        show.scheduleQuestion(createSettings(1, false, 0, 0)
                .withWithholding(Withholding.createForShow(new ShowLink(laterShowId, 1, false, 0, 0))));
        if (failsOver) {
            shard.failOver();
        }
        shard.advanceMillis(300 + delayMillis);
        show.sendAnswer(ana, 300, null);

        for (String showId : List.of(SHOW, laterShowId)) {
            shard.advanceMillis(500);
            answerAll("a", "a", "a");
            assertThat(ben.ruling).isNotNull();
            assertThat(ben.ruling.show().showId()).isEqualTo(showId);
            assertThat(ben.ruling.summary().winner()).isNotNull();
        }
    }

    @Test
    void erasureAwaitsTheVerdictAndKeepsTheRanking() {
        show.openQuestion(1, false);
        shard.advanceMillis(500);
        show.sendAnswer(ana, 300, "a");
        shard.advanceMillis(100);
        assertThat(show.submitRequest(new HostRequest.ErasePlayer(EAST, "ana")))
                .isEqualTo(createFailure(HostReply.Reason.QUESTION_OPEN));
        answerAll("a", "a", "a");
        List<RankingEntry> ranking = show.readRanking(1, 0, 10);
        show.disqualifyPlayer(1, 1, "ana");

        for (String roomId : List.of(EAST, SHOW)) {
            assertThat(show.submitRequest(new HostRequest.ErasePlayer(roomId, "ana")))
                    .isInstanceOf(HostReply.Created.class);
        }

        assertThat(show.readRanking(1, 0, 10)).isEqualTo(ranking);
        assertThat(show.getQuestion(1).listed().ruling().judgements().getFirst().reason())
                .isEqualTo(PlayerErasure.ERASED_REASON);
    }

    @Test
    void staleDisqualificationHasNoEffect() {
        playQuestion(1, false, "a", "a", "a");
        show.disqualifyPlayer(1, 1, "ana");

        assertThat(show.disqualifyPlayer(1, 1, "ben")).isInstanceOf(HostReply.FencingTokenStale.class);
        assertThat(((HostReply.Judged) show.disqualifyPlayer(1, 2, "ana")).retry())
                .isTrue();
        assertThat(((HostReply.Judged) show.disqualifyPlayer(1, 2, "ana", "ben"))
                        .judgement()
                        .outcome()
                        .getWinnerId())
                .isEqualTo("cal");
    }

    @Test
    void roomIsDeletedOnlyAfterTheCloseOfItsShow() {
        playQuestion(1, false, "a", "a", "a");
        assertThat(show.submitRequest(new HostRequest.DeleteRoom(EAST)))
                .isEqualTo(createFailure(HostReply.Reason.SHOW_OPEN));
        playQuestion(2, false, "a", "a", "a");
        assertThat(show.readRanking(1, 0, 10)).hasSize(3);

        show.submitRequest(new HostRequest.CloseRoom(SHOW));
        assertThat(show.submitRequest(new HostRequest.DeleteRoom(EAST))).isEqualTo(new HostReply.Created(false));

        assertThat(show.readRanking(1, 0, 10)).extracting(RankingEntry::rank).containsExactly(2, 3);
        assertThat(ben.frames).endsWith("ruling 2 winner=ben RANKED");
    }

    @Test
    void backupHoldsTheRankingAndNoScheduledBody() {
        playQuestion(1, false, "a", "b", "a");
        show.scheduleQuestion(createSettings(2, false, shard.readEpochMillis() + 60_000, 0));
        var restored = new Archive(new MemoryStore());
        restored.importValues(new Archive(shard.copySnapshot()).exportValues(new byte[0]));
        var queries = new HostQueries(new ShardState(restored), true);

        var ranking = (HostReply.ShowEntries)
                queries.answerQuery(new HostRequest.ReadShowRanking(show.getPart(1), 0, 10), "n1");
        assertThat(ranking.entries()).containsExactlyInAnyOrderElementsOf(ana.ruling.top());
        assertThat(queries.answerQuery(new HostRequest.GetShowQuestion(SHOW, 2, 0), "n1"))
                .isEqualTo(createFailure(HostReply.Reason.NOT_IN_BACKUP));
        assertThat(restored.findStoredBody(SHOW, 2).correctChoices()).isNull();
        assertThat(restored.findStoredBody(SHOW, 2).promptJson()).isEqualTo("null");
    }

    @Test
    void restoredRoomWithoutTheQuestionCannotDenyAnAnswer() {
        var request = new HostRequest.FindShowAnswer(show.getPart(1), "ana");
        var restored = new Archive(new MemoryStore());
        restored.importValues(new Archive(shard.copySnapshot()).exportValues(new byte[0]));
        var queries = new HostQueries(new ShardState(restored), true);
        var absent = new HostReply.ShowAnswer(null, 0, false, 0, false);
        assertThat(shard.runQuery(request)).isEqualTo(absent);
        assertThat(queries.answerQuery(request, "n1")).isEqualTo(createFailure(HostReply.Reason.NOT_IN_BACKUP));

        playQuestion(1, false, "a", "b", "a");
        restored.importValues(new Archive(shard.copySnapshot()).exportValues(new byte[0]));
        assertThat(queries.answerQuery(request, "n1"))
                .isEqualTo(shard.runQuery(request))
                .isNotEqualTo(absent);
        assertThat(queries.answerQuery(new HostRequest.FindShowAnswer(show.getPart(1), "nobody"), "n1"))
                .isEqualTo(absent);
    }

    @Test
    void roomIsReleasedWhenARecoveryHasLostTheShowsQuestion() {
        show.openQuestion(1, false);
        shard.advanceMillis(500);
        show.sendAnswer(ana, 300, "a");
        shard.advanceMillis(100);
        shard.resetHistory();
        shard.advanceMillis(11_000);

        assertThat(shard.runQuery(new HostRequest.GetShowQuestion(SHOW, 1, 0)))
                .isEqualTo(createFailure(HostReply.Reason.DATA_MAY_BE_LOST));
        assertThat(shard.getJudgedRuling(1).outcome().voided()).isTrue();
        // The lost history may have published another ruling.
        assertThat(ana.ruling).isNull();
        assertThat(ana.frames).endsWith("close UNKNOWN_ROOM");
        for (String roomId : List.of(SHOW, EAST, WEST)) {
            assertThat(show.submitRequest(new HostRequest.DeleteRoom(roomId))).isInstanceOf(HostReply.Created.class);
        }
    }

    @Test
    void lostQuestionStaysWithheldUntilTheHostReleasesItInTheRoom() {
        playQuestion(1, true, "a", "a", "b");
        var release = new HostRequest.ReleaseRuling(EAST, 1);
        assertThat(show.submitRequest(release)).isEqualTo(createFailure(HostReply.Reason.SHOW_QUESTION));
        loseRootsQuestion(shard);

        assertThat(shard.getJudgedRuling(1).outcome().voided()).isTrue();
        assertThat(ana.ruling).isNull();
        assertThat(show.listEvents()).isEmpty();
        assertThat(show.submitRequest(new HostRequest.CloseRoom(EAST)))
                .isEqualTo(createFailure(HostReply.Reason.RULING_UNRELEASED));

        assertThat(show.submitRequest(release)).isEqualTo(new HostReply.Created(false));
        assertThat(ana.ruling.winner()).isNull();
        assertThat(ana.notice.voided()).isTrue();
        assertThat(ben.ruling).isNull();
        assertThat(show.listEvents()).containsExactly("RULING r", "JUDGEMENT r");
        assertThat(show.submitRequest(release)).isEqualTo(new HostReply.Created(true));
        assertThat(show.submitRequest(new HostRequest.CloseRoom(EAST))).isEqualTo(new HostReply.Created(false));
    }

    @ParameterizedTest
    @EnumSource(names = {"SHOW", "HUGE_GAME"})
    void playersDoNotLearnTheGradingOfALostQuestion(QuizFixture.Kind kind) {
        var quiz = new QuizFixture(kind, "ana", "ben");
        quiz.openQuestion(quiz.createSettings(Grading.EXACT, "a"), true, 0);
        quiz.sendAnswers("a", "b");
        loseRootsQuestion(quiz.shard);
        if (kind == QuizFixture.Kind.SHOW) {
            quiz.show.roomIds.forEach(roomId -> quiz.show.submitRequest(new HostRequest.ReleaseRuling(roomId, 1)));
        }

        assertThat(quiz.players.values()).allSatisfy(player -> {
            assertThat(player.outcome.correct()).isNull();
            assertThat(player.ruling.show().roomWinner()).isNull();
        });
    }

    /** Only the root's shard has lost history. The rooms ask it several times. */
    private static void loseRootsQuestion(ShardFixture fixture) {
        fixture.requestInterceptor = request -> request instanceof HostRequest.RequestShowVerdict
                ? createFailure(HostReply.Reason.DATA_MAY_BE_LOST)
                : null;
        fixture.advanceMillis(35_000);
    }

    @Test
    void recoveryMakesTheUnclosedAndTheLostRoomsReadOnly() {
        String lostRoomId = "r0-2222222222222222";
        var find = new HostRequest.FindReadOnlyRooms(List.of(EAST, WEST, lostRoomId));
        assertThat(shard.runQuery(find)).isEqualTo(new HostReply.RoomIdList(List.of()));

        shard.resetHistory();
        shard.advanceMillis(1_000);
        assertThat(shard.runQuery(find)).isEqualTo(new HostReply.RoomIdList(find.roomIds()));

        show.submitRequest(new HostRequest.CloseRoom(EAST));
        show.submitRequest(new HostRequest.DeleteRoom(WEST));
        assertThat(shard.runQuery(find)).isEqualTo(new HostReply.RoomIdList(List.of(lostRoomId)));
    }

    @Test
    void rootRepeatsAVerdictThatARoomHasLost() {
        playQuestion(1, true, "a", "a", "a");
        shard.requestInterceptor = request -> request instanceof HostRequest.CallPart(PartRequest.ApplyVerdict _)
                ? new HostReply.PartResponse(new PartReply.Done())
                : null;
        show.submitRequest(new HostRequest.ReleaseRuling(SHOW, 1));
        shard.requestInterceptor = _ -> null;
        assertThat(ana.ruling).isNull();

        shard.advanceMillis(11_000);

        assertThat(ana.frames).endsWith("ruling 1 winner=ana RANKED");
    }

    @Test
    void hugeGameExpiresWithItsPartitionsButNotBeforeAScheduledQuestion() {
        var game = new ShowFixture(new RoomMetadata(null, 20), "p0-0000000000000000", "p0-1111111111111111");
        TestConnection player = game.joinPlayer(game.roomIds.getLast(), "ana");
        game.scheduleQuestion(createSettings(1, false, game.shard.readEpochMillis() + 100_000, 0));
        game.shard.advanceMillis(100_500);
        game.sendAnswer(player, 300, "a");
        game.shard.advanceMillis(19_000);
        assertThat(player.frames).endsWith("ruling 1 winner=ana RANKED");

        game.shard.advanceMillis(70_000);

        assertThat(player.frames).endsWith("close ROOM_CLOSED");
        for (String roomId : List.of(SHOW, game.roomIds.getFirst(), game.roomIds.getLast())) {
            assertThat(game.shard.runQuery(new HostRequest.GetRoom(roomId)))
                    .isEqualTo(createFailure(HostReply.Reason.ROOM_DELETED));
        }
    }

    @Test
    void erasureRemovesAPartitionsAnswerThatTheShowDoesNotRank() {
        String partitionId = "p0-0000000000000000";
        var game = new ShowFixture(partitionId);
        var players = Stream.of("ana", "ben", "cal")
                .map(playerId -> game.joinPlayer(partitionId, playerId))
                .toList();
        game.scheduleQuestion(createBuzzerSettings());
        game.shard.advanceMillis(600);
        game.sendAnswer(players.get(0), 300, "a");
        game.sendAnswer(players.get(1), 500, "private");
        game.sendAnswer(players.get(2), 600, "a");
        game.shard.advanceMillis(100);

        game.submitRequest(new HostRequest.ErasePlayer(partitionId, "ben"));

        assertThat(((HostReply.AnswerState) game.shard.runQuery(new HostRequest.GetAnswer(partitionId, 1, "ben")))
                        .judged())
                .isNull();
        assertThat(((HostReply.Judged) game.disqualifyPlayer(1, 1, "ana"))
                        .judgement()
                        .outcome()
                        .getWinnerId())
                .isEqualTo("cal");
    }

    @Test
    void rootTakesNoPlayers() {
        TestConnection connection = show.joinPlayer(SHOW, "ana");
        shard.advanceMillis(200);

        assertThat(connection.frames).containsExactly("close UNKNOWN_ROOM");
    }

    @Test
    void partitionsAreHiddenFromListsFeedAndFrames() {
        var game = new ShowFixture("p0-0000000000000000", "p0-1111111111111111");
        TestConnection player = game.joinPlayer(game.roomIds.getLast(), "ana");
        game.openQuestion(1, false);
        game.shard.advanceMillis(300);
        game.sendAnswer(player, 300, "a");
        game.shard.advanceMillis(100);

        assertThat(player.outcome.rank()).isEqualTo(1);
        assertThat(player.outcome.roomRank()).isZero();
        assertThat(player.ruling.show().roomWinner()).isNull();
        assertThat(game.listEvents()).containsExactly("RULING s");
        assertThat(((HostReply.RoomList) game.shard.runQuery(new HostRequest.ListRooms("", 10))).rooms())
                .extracting(ListedRoom::roomId)
                .containsExactly(EAST);
        assertThat(((HostReply.ShowList) game.shard.runQuery(new HostRequest.ListShows("", 10))).shows())
                .extracting(ListedShow::roomCount)
                .containsExactly(2);
    }

    @ParameterizedTest
    @MethodSource(TAKEOVERS)
    void ordinaryRoomsRulingAwaitsTheHostsRelease(Consumer<ShardFixture> takeOver) {
        shard.openQuestion(1, createSettings(1, false, 0, 0).withWithholding(Withholding.UNTIL_RELEASE));
        assertThat(show.submitRequest(new HostRequest.ReleaseRuling(EAST, 1)))
                .isEqualTo(createFailure(HostReply.Reason.QUESTION_OPEN));
        shard.advanceMillis(300);
        show.sendAnswer(ana, 300, "a");
        shard.advanceMillis(100);
        takeOver.accept(shard);
        shard.advanceMillis(20_000);

        assertThat(shard.getJudgedRuling(1).outcome().winnerVerified()).isTrue();
        assertThat(ana.ruling).isNull();
        assertThat(show.listEvents()).isEmpty();
        assertThat(shard.openQuestion(2, 1000)).isCompletedWithValue(createFailure(HostReply.Reason.RULING_UNRELEASED));

        assertThat(show.submitRequest(new HostRequest.ReleaseRuling(EAST, 1))).isEqualTo(new HostReply.Created(false));
        assertThat(show.submitRequest(new HostRequest.ReleaseRuling(EAST, 1))).isEqualTo(new HostReply.Created(true));
        assertThat(ana.frames).endsWith("receipt 300", "ruling 1 winner=ana RANKED");
        assertThat(show.listEvents()).containsExactly("RULING r");
    }

    private static QuestionSettings createBuzzerSettings() {
        QuestionSettings plain = createSettings(1, false, 0, 0);
        return new QuestionSettings(
                "1",
                plain.answerWindowMicros(),
                0,
                List.of("a"),
                new QuestionSettings.CloseAfter(1, 100_000),
                List.of(),
                null,
                "01",
                plain.withholding());
    }

    private void playQuestion(int question, boolean onRelease, String... choices) {
        show.openQuestion(question, onRelease);
        shard.advanceMillis(500);
        answerAll(choices);
    }

    /** Sends the answers of ana, ben and cal, with 300, 400 and 500 ms. */
    private void answerAll(String... choices) {
        show.sendAnswer(ana, 300, choices[0]);
        show.sendAnswer(ben, 400, choices[1]);
        show.sendAnswer(cal, 500, choices[2]);
        shard.advanceMillis(100);
    }

    private List<String> listLateWinners() {
        return ((HostReply.ShowLateWinners) shard.runQuery(new HostRequest.ListShowLateWinners(show.getPart(1))))
                .winners().stream().map(LateWinner::playerId).toList();
    }
}
