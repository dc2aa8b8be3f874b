package io.fairbuzz.core.scenario;

import static io.fairbuzz.core.scenario.ShardFixture.ROOM;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.FeedItem;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.host.RevealTime;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.Withholding;
import io.fairbuzz.core.stream.SessionIdentity;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class WithheldRulingTest {
    static final QuestionId FIRST = new QuestionId(ROOM, 1);
    static final long WINDOW_MILLIS = 10_000;
    static final String BODY_HASH = "6861736865642d626f6479";

    final ShardFixture shard = new ShardFixture();
    final TestConnection ana = shard.joinPlayer(shard.gatewayA, "ana");
    final TestConnection ben = shard.joinPlayer(shard.gatewayB, "ben");

    QuestionSettings settings =
            new QuestionSettings("1", WINDOW_MILLIS * 1000, 100_000, List.of("secret"), null, List.of(), BODY_HASH);

    long openedAt;

    @Test
    void hostGetsTheRulingAtOnceAndConnectionsAfterTheWindow() {
        TestConnection spectator = shard.joinSpectators(shard.gatewayA, 1).getFirst();
        playQuestion(WINDOW_MILLIS);
        assertThat(shard.getJudgedRuling(1).outcome().winnerVerified()).isTrue();

        advanceTo(WINDOW_MILLIS - 5);
        assertThat(listWithheld()).containsExactly(FIRST);
        Stream.of(ana, ben, spectator).forEach(WithheldRulingTest::assertUninformed);

        advanceTo(WINDOW_MILLIS + 5);
        assertThat(listWithheld()).isEmpty();
        assertThat(ana.frames).endsWith("receipt 300", "ruling 1 winner=ana RANKED");
        assertThat(spectator.frames).endsWith("prompt 1", "ruling 1 winner=ana NO_ANSWER");
    }

    @Test
    void rulingAfterTheWindowIsNotDelayed() {
        openQuestion(WINDOW_MILLIS);
        answerAt(ana, 300);
        advanceTo(WINDOW_MILLIS + 200);
        assertUninformed(ana);

        sendAnswer(ben, WINDOW_MILLIS);
        shard.advanceMillis(15);

        assertThat(ana.frames).endsWith("receipt 300", "ruling 1 winner=ana RANKED");
    }

    @Test
    void newConnectionsAndOutcomesWaitForTheRelease() {
        playQuestion(WINDOW_MILLIS);
        shard.judgeQuestion("ana");
        TestConnection reconnected = shard.joinPlayer(shard.gatewayB, "ana");
        TestConnection reloaded = shard.joinPlayer(shard.gatewayA, "ben", "session-2");
        TestConnection spectator = shard.joinSpectators(shard.gatewayA, 1).getFirst();
        List<TestConnection> connections = List.of(ana, reconnected, reloaded, spectator);

        advanceTo(WINDOW_MILLIS - 5);
        connections.forEach(WithheldRulingTest::assertUninformed);

        advanceTo(WINDOW_MILLIS + 15);
        for (TestConnection connection : connections) {
            assertThat(connection.ruling.summary().winner()).isEqualTo("ana");
            assertThat(connection.frames).endsWith("outcome 1 count=1");
        }
    }

    @Test
    void voidDoesNotReleaseTheRuling() {
        openQuestion(WINDOW_MILLIS);
        answerAt(ana, 300);
        shard.judgeQuestion(null);
        advanceTo(WINDOW_MILLIS - 5);
        assertUninformed(ana);

        advanceTo(WINDOW_MILLIS + 15);
        assertThat(ana.frames).endsWith("ruling 1 winner=null UNRANKED", "outcome 1 count=1");
    }

    @Test
    void questionThatIsVoidedWhileOpenTellsNoPlayerTheirGrade() {
        shard.openQuestion(1, settings);
        shard.advanceMillis(300);
        sendAnswer(ana, 300);
        shard.advanceMillis(150);
        shard.judgeQuestion(null);
        shard.advanceMillis(100);
        TestConnection reloaded = shard.joinPlayer(shard.gatewayB, "ana", "session-2");

        for (TestConnection connection : List.of(ana, reloaded)) {
            assertThat(connection.outcome.choice()).isEqualTo("secret");
            assertThat(connection.outcome.correct()).isNull();
        }
    }

    static Stream<Named<Consumer<ShardFixture>>> listTakeovers() {
        return Stream.of(
                Named.of("failover", ShardFixture::failOver),
                Named.of("restart", ShardFixture::restartFromSnapshot),
                Named.of("snapshot", ShardFixture::installSnapshot));
    }

    @ParameterizedTest
    @MethodSource("listTakeovers")
    void nextPrimaryWithholdsAndReleasesTheRuling(Consumer<ShardFixture> takeOver) {
        playQuestion(WINDOW_MILLIS);
        advanceTo(2000);
        takeOver.accept(shard);

        advanceTo(WINDOW_MILLIS - 5);
        assertUninformed(ana);
        assertThat(listWithheld()).containsExactly(FIRST);

        advanceTo(2000 + WINDOW_MILLIS + 15);
        assertThat(ana.frames).endsWith("ruling 1 winner=ana RANKED");
    }

    @Test
    void primaryWithAnOlderClusterMapReleasesOnceItHasTheCurrentOne() {
        playQuestion(WINDOW_MILLIS);
        shard.protocolVersion = NodeProtocol.VERSION_4;
        shard.failOver();
        advanceTo(WINDOW_MILLIS + 500);

        shard.protocolVersion = NodeProtocol.VERSION_6;
        shard.advanceMillis(200);

        assertThat(ana.frames).contains("ruling 1 winner=ana RANKED");
    }

    @Test
    void failoverKeepsTheReleaseTimeAndTheVerifiedWin() {
        openQuestion(WINDOW_MILLIS);
        shard.failOver();
        answerAt(ana, 3000);
        answerAt(ben, 4000);
        advanceTo(5000);
        shard.failOver();

        advanceTo(WINDOW_MILLIS + 15);

        assertThat(ana.ruling.summary().winnerVerified()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0, true", "295, true", "400, false"})
    void answerThatMayFollowARevealIsNoVerifiedWin(long secretMillis, boolean expectedMayFollow) {
        playQuestion(secretMillis);

        assertThat(shard.getJudgedRuling(1).outcome().getWinnerId()).isEqualTo("ana");
        assertThat(shard.getJudgedRuling(1).outcome().winnerVerified()).isFalse();
        assertThat(shard.getAnswer(1, "ana").judged().mayFollowReveal()).isEqualTo(expectedMayFollow);

        shard.judgeQuestion("ana");
        assertThat(shard.getJudgedRuling(1).outcome().getWinnerId()).isEqualTo("ben");
        assertThat(shard.getJudgedRuling(1).outcome().winnerVerified()).isFalse();
    }

    /** The margin is 300 ms, its tolerance 50 ms, and the margins for drift take 40 ms of the secret time. */
    @ParameterizedTest
    @CsvSource({"0, true", "330, true", "360, false", "5000, false"})
    void winIsVerifiedOnlyIfItsMarginCoversTheHeadStartOfOtherRooms(long headStartMillis, boolean expectedVerified) {
        playQuestion(WINDOW_MILLIS - 40 - headStartMillis);

        assertThat(shard.getJudgedRuling(1).outcome().winnerVerified()).isEqualTo(expectedVerified);
        assertThat(shard.getAnswer(1, "ana").judged().mayFollowReveal()).isFalse();
        assertThat(shard.getAnswer(1, "ana").judged().evidence().getFlags()).isEmpty();
    }

    @Test
    void primaryWithoutACommitVouchesForNoSecret() {
        shard.commitsHeld = true;
        var reply = shard.submitRequest(new HostRequest.PrepareOpenings(List.of(FIRST), settings));
        shard.advanceMillis(1000);
        assertThat(reply).isNotDone();

        shard.stopLeading();
        assertThat(reply).isCompletedWithValue(new HostReply.Failure(HostReply.Reason.UNAVAILABLE));
    }

    @Test
    void preparationRecognizesAReformattedRetryAndTrustsALink() {
        playQuestion(WINDOW_MILLIS);
        advanceTo(WINDOW_MILLIS + 5);
        var reformatted =
                new QuestionSettings(" 1", WINDOW_MILLIS * 1000, 0, List.of("secret"), null, List.of(), BODY_HASH);
        var translated = new QuestionSettings("2", WINDOW_MILLIS * 1000, 0, List.of("geheim"), null, List.of(), "00");
        var linked = shard.submitRequest(new HostRequest.PrepareOpenings(List.of(FIRST), translated, List.of(FIRST)));

        assertThat(prepareOpening(reformatted).secretMicros()).isZero();
        assertThat(((HostReply.OpeningsPrepared) linked.join()).secretMicros()).isZero();
        assertThat(prepareOpening(translated).secretMicros()).isEqualTo(WINDOW_MILLIS * 1000);
    }

    @Test
    void hostsReleaseOfABulkQuestionWaitsForTheWindow() {
        settings = settings.withWithholding(Withholding.UNTIL_RELEASE);
        playQuestion(WINDOW_MILLIS);

        assertThat(shard.submitRequest(new HostRequest.ReleaseRuling(ROOM, 1)))
                .isCompletedWithValue(new HostReply.WithheldRulings(List.of(FIRST)));
        advanceTo(WINDOW_MILLIS - 5);
        assertUninformed(ana);

        advanceTo(WINDOW_MILLIS + 15);
        assertThat(ana.frames).endsWith("ruling 1 winner=ana RANKED");
        assertThat(ana.ruling.summary().winnerVerified()).isTrue();
    }

    @ParameterizedTest
    @MethodSource("listTakeovers")
    void nextPrimaryAcceptsTheHostsReleaseOneWindowAfterItsTakeover(Consumer<ShardFixture> takeOver) {
        settings = settings.withWithholding(Withholding.UNTIL_RELEASE);
        playQuestion(WINDOW_MILLIS);
        advanceTo(2000);
        takeOver.accept(shard);
        advanceTo(2000 + WINDOW_MILLIS + 500);
        assertUninformed(ana);

        shard.submitRequest(new HostRequest.ReleaseRuling(ROOM, 1));
        shard.advanceMillis(50);

        assertThat(ana.frames).endsWith("ruling 1 winner=ana RANKED");
    }

    @Test
    void answerAfterTheWindowOfAnotherRoomMayFollowItsHostsRelease() {
        settings = settings.withWithholding(Withholding.UNTIL_RELEASE);
        playQuestion(500);

        assertThat(shard.getAnswer(1, "ana").judged().mayFollowReveal()).isFalse();
        assertThat(shard.getAnswer(1, "ben").judged().mayFollowReveal()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"900, false, false", "5100, false, true", "5100, true, true", "10500, false, true"})
    void lateAnswerMayFollowAReveal(long arrivalMillis, boolean failsOver, boolean expectedMayFollow) {
        openQuestion(5000);
        answerAt(ana, 300);
        shard.submitRequest(new HostRequest.CloseQuestion(ROOM, 1));
        shard.advanceMillis(100);
        if (failsOver) {
            shard.failOver();
        }
        advanceTo(arrivalMillis);
        sendAnswer(ben, 200);
        shard.advanceMillis(200);

        assertThat(shard.getAnswer(1, "ben").lateAnswer().mayFollowReveal()).isEqualTo(expectedMayFollow);
    }

    @ParameterizedTest
    @CsvSource({"0, true", "330, true", "360, false", "20000, false"})
    void openingThatWithholdsNothingCountsTheHeadStartToo(long headStartMillis, boolean expectedVerified) {
        settings = settings.withUnwithheldSecret(0);
        playQuestion(WINDOW_MILLIS - 40 - headStartMillis);

        assertThat(ana.frames).endsWith("ruling 1 winner=ana RANKED");
        assertThat(ana.ruling.summary().winnerVerified()).isEqualTo(expectedVerified);
        assertThat(shard.getAnswer(1, "ana").judged().mayFollowReveal()).isFalse();
        assertThat(shard.getAnswer(1, "ana").judged().evidence().getFlags()).isEmpty();
    }

    @Test
    void preparationReportsTheFirstPromptOfAPublishedQuestion() {
        settings = settings.withUnwithheldSecret(0);
        playQuestion(8000);
        advanceTo(3000);
        assertThat(prepareOpening(settings).secretMicros()).isBetween(5_015_000L, 5_025_000L);

        shard.restartFromSnapshot();
        assertThat(prepareOpening(settings).secretMicros()).isZero();
    }

    @Test
    void linkIsReadyOnlyIfItsQuestionIsOpenedOrCanOpen() {
        assertThat(isLinkReady(1)).isTrue();
        assertThat(isLinkReady(2)).isFalse();

        openQuestion(WINDOW_MILLIS);
        shard.advanceMillis(50);
        assertThat(isLinkReady(1)).isTrue();
        assertThat(isLinkReady(2)).isFalse();

        answerAt(ana, 300);
        answerAt(ben, 600);
        advanceTo(WINDOW_MILLIS + 100);
        assertThat(isLinkReady(2)).isTrue();

        shard.submitRequest(new HostRequest.CloseRoom(ROOM));
        shard.advanceMillis(200);
        assertThat(isLinkReady(2)).isFalse();
    }

    @Test
    void linkedRoomsOwnQuestionIsNoPartOfTheOpening() {
        shard.openQuestion(1, 1000);
        shard.advanceMillis(50);

        var reply = shard.submitRequest(new HostRequest.PrepareOpenings(List.of(FIRST), settings, List.of(FIRST)));
        shard.advanceMillis(10);

        var prepared = (HostReply.OpeningsPrepared) reply.join();
        assertThat(prepared.secretMicros()).isEqualTo(WINDOW_MILLIS * 1000);
        assertThat(prepared.readyLinks()).isEmpty();
    }

    private boolean isLinkReady(int question) {
        List<QuestionId> linked = List.of(new QuestionId(ROOM, question));
        var reply = shard.submitRequest(new HostRequest.PrepareOpenings(linked, settings, linked));
        shard.advanceMillis(10);
        return ((HostReply.OpeningsPrepared) reply.join()).readyLinks().equals(linked);
    }

    @Test
    void retentionWaitsForTheRelease() {
        String roomId = "expiring";
        settings = new QuestionSettings("1", 60_000_000, 0, List.of("secret"), null, List.of(), BODY_HASH);
        shard.submitRequest(new HostRequest.CreateRoom(roomId, new RoomSettings(1, 2), new RoomMetadata(null, 2)));
        shard.advanceMillis(100);
        openedAt = shard.now;
        shard.submitRequest(new HostRequest.OpenQuestions(
                List.of(new QuestionId(roomId, 1)), settings, Map.of(), new RevealTime(shard.getClockId(), 0)));

        advanceTo(59_995);
        assertThat(shard.runQuery(new HostRequest.GetRoom(roomId)))
                .isInstanceOfSatisfying(
                        HostReply.RoomState.class,
                        room -> assertThat(room.closed()).isFalse());

        advanceTo(120_000);
        assertThat(shard.runQuery(new HostRequest.GetRoom(roomId)))
                .isEqualTo(new HostReply.Failure(HostReply.Reason.ROOM_DELETED));
    }

    @Test
    void retentionDeletesAnUnreleasedRulingWithoutPublishingIt() {
        String roomId = "expiring";
        shard.submitRequest(new HostRequest.CreateRoom(roomId, new RoomSettings(1, 2), new RoomMetadata(null, 10)));
        shard.advanceMillis(100);
        shard.submitRequest(
                new HostRequest.OpenQuestion(roomId, 1, settings.withWithholding(Withholding.UNTIL_RELEASE)));
        shard.advanceMillis(1000);
        assertThat(listWithheld()).containsExactly(new QuestionId(roomId, 1));

        shard.advanceMillis(120_000);

        assertThat(listWithheld()).isEmpty();
        assertThat(listFeedTypes()).containsExactly(FeedItem.Type.ROOM_CLOSED, FeedItem.Type.ROOM_DELETED);
    }

    @Test
    void participantReconnectsWithAnExpiredTokenUntilTheRelease() {
        long expiresAt = shard.now + 2_000_000;
        playQuestion(WINDOW_MILLIS);
        advanceTo(3000);
        TestConnection participant = joinWithExpiry("ana", expiresAt);
        TestConnection stranger = joinWithExpiry("stranger", expiresAt);

        advanceTo(WINDOW_MILLIS + 100);

        assertThat(participant.frames).endsWith("ruling 1 winner=ana RANKED", "close TOKEN_RENEWAL_REQUIRED");
        assertThat(stranger.frames).containsExactly("close TOKEN_EXPIRED");
        assertThat(joinWithExpiry("ana", expiresAt).frames).containsExactly("close TOKEN_EXPIRED");
    }

    @Test
    void slowCommitOfTheOpeningUsesUpTheSecretTime() {
        shard.commitsHeld = true;
        openQuestion(1000);
        shard.advanceMillis(900);
        shard.commitsHeld = false;
        shard.advanceMillis(0);
        openedAt = shard.now;
        answerAt(ana, 300);
        answerAt(ben, 600);

        assertThat(shard.getAnswer(1, "ana").judged().mayFollowReveal()).isTrue();
    }

    @Test
    void timeOfAnotherClockIsRefusedWithAReadingOfThisOne() {
        var reply = shard.submitRequest(new HostRequest.OpenQuestions(
                List.of(FIRST), settings, Map.of(), new RevealTime(shard.getClockId() + 1, Long.MAX_VALUE)));

        assertThat(reply).isCompletedWithValue(new HostReply.OpeningsPrepared(shard.getClockId(), shard.now, 0));
        shard.advanceMillis(100);
        assertThat(ana.prompt).isNull();
    }

    @Test
    void timeOfAnotherClockVerifiesNobodyDuringAnUpgrade() {
        shard.protocolVersion = NodeProtocol.VERSION_5;
        openedAt = shard.now;
        submitOpening(new RevealTime(shard.getClockId() + 1, Long.MAX_VALUE));
        answerAt(ana, 300);

        assertThat(shard.getAnswer(1, "ana").judged().mayFollowReveal()).isTrue();
    }

    @Test
    void buzzerQuestionSendsNoCutoff() {
        settings = new QuestionSettings(
                "1",
                WINDOW_MILLIS * 1000,
                0,
                List.of("secret"),
                new QuestionSettings.CloseAfter(1, 0),
                List.of(),
                "00");
        openQuestion(WINDOW_MILLIS);
        answerAt(ana, 300);
        TestConnection reloaded = shard.joinPlayer(shard.gatewayA, "ben", "session-2");
        advanceTo(WINDOW_MILLIS - 5);
        Stream.of(ana, ben, reloaded).forEach(WithheldRulingTest::assertUninformed);

        advanceTo(WINDOW_MILLIS + 4000);
        assertThat(ana.ruling.summary().cutoffMicros()).isEqualTo(300_000);
    }

    @Test
    void nextOpeningCloseAndDeletionWaitForTheRelease() {
        playQuestion(WINDOW_MILLIS);
        List<HostRequest> commands = List.of(
                new HostRequest.PrepareOpenings(List.of(new QuestionId(ROOM, 2)), settings),
                new HostRequest.OpenQuestion(ROOM, 2, settings),
                new HostRequest.CloseRoom(ROOM),
                new HostRequest.DeleteRoom(ROOM));
        for (HostRequest command : commands) {
            assertThat(shard.submitRequest(command))
                    .isCompletedWithValue(new HostReply.WithheldRulings(List.of(FIRST)));
        }
        var retry = shard.openQuestion(1, settings);
        advanceTo(WINDOW_MILLIS + 5);
        assertThat(retry).isCompletedWithValue(new HostReply.Created(true));

        shard.openQuestion(2, settings);
        shard.advanceMillis(10);
        assertThat(ana.frames).endsWith("ruling 1 winner=ana RANKED", "prompt 2");
    }

    @Test
    void commandsBehindAnUncommittedRulingAreRefused() {
        openQuestion(WINDOW_MILLIS);
        answerAt(ana, 300);
        shard.commitsHeld = true;
        answerAt(ben, 600);
        var opening = shard.openQuestion(2, settings);
        var close = shard.submitRequest(new HostRequest.CloseRoom(ROOM));
        shard.commitsHeld = false;
        shard.advanceMillis(200);

        assertThat(opening).isCompletedWithValue(new HostReply.Failure(HostReply.Reason.PREVIOUS_QUESTION_OPEN));
        assertThat(close).isCompletedWithValue(new HostReply.Failure(HostReply.Reason.QUESTION_OPEN));
        assertUninformed(ana);
    }

    @Test
    void preparationReportsAnEarlierOpeningOfTheSameQuestion() {
        assertThat(prepareOpening(settings).secretMicros()).isEqualTo(WINDOW_MILLIS * 1000);
        playQuestion(8000);

        advanceTo(3000);
        assertThat(prepareOpening(settings).secretMicros()).isBetween(5_015_000L, 5_025_000L);
        assertThat(prepareOpening(settings.withoutCorrectChoices()).secretMicros())
                .isEqualTo(WINDOW_MILLIS * 1000);

        shard.restartFromSnapshot();
        assertThat(prepareOpening(settings).secretMicros()).isZero();
    }

    @Test
    void preparationReportsTheLastQuestionOfADeletedRoom() {
        playQuestion(WINDOW_MILLIS);
        advanceTo(WINDOW_MILLIS + 5);
        shard.submitRequest(new HostRequest.DeleteRoom(ROOM));
        shard.advanceMillis(200);
        shard.restartFromSnapshot();

        assertThat(prepareOpening(settings).secretMicros()).isZero();
        var next = shard.submitRequest(new HostRequest.PrepareOpenings(List.of(new QuestionId(ROOM, 2)), settings));
        assertThat(((HostReply.OpeningsPrepared) next.join()).secretMicros()).isEqualTo(WINDOW_MILLIS * 1000);
    }

    @Test
    void preparationReportsAnEarlierQuestionOfADeletedRoom() {
        playQuestion(WINDOW_MILLIS);
        advanceTo(WINDOW_MILLIS + 5);
        shard.openQuestion(2, 1000);
        shard.advanceMillis(50);
        shard.submitRequest(new HostRequest.CloseQuestion(ROOM, 2));
        shard.advanceMillis(200);
        shard.restartFromSnapshot();
        var deletion = shard.submitRequest(new HostRequest.DeleteRoom(ROOM));
        shard.advanceMillis(200);

        assertThat(deletion.join()).isNotInstanceOf(HostReply.Failure.class);
        assertThat(prepareOpening(settings).secretMicros()).isZero();
    }

    @Test
    void rulingThatWasWithheldAtARecoveryPrecedesTheEndOfEachConnection() {
        playQuestion(WINDOW_MILLIS);
        shard.resetHistory();
        shard.advanceMillis(500);
        TestConnection reconnected = shard.joinPlayer(shard.gatewayB, "ana");
        TestConnection stranger = shard.joinPlayer(shard.gatewayB, "stranger");
        advanceTo(WINDOW_MILLIS - 5);
        Stream.of(ana, reconnected).forEach(WithheldRulingTest::assertUninformed);

        advanceTo(WINDOW_MILLIS + 2000);
        TestConnection afterRelease = shard.joinPlayer(shard.gatewayA, "ana");
        shard.advanceMillis(500);

        assertThat(List.of(ana, reconnected, afterRelease))
                .allSatisfy(connection ->
                        assertThat(connection.frames).endsWith("ruling 1 winner=ana RANKED", "close UNKNOWN_ROOM"));
        assertThat(stranger.frames).containsExactly("close UNKNOWN_ROOM");
    }

    @Test
    void lateWinnerIsCountedAtTheRelease() {
        ben.answersControlPings = false;
        openQuestion(WINDOW_MILLIS);
        answerAt(ana, 300);
        shard.submitRequest(new HostRequest.CloseQuestion(ROOM, 1));
        shard.advanceMillis(100);
        sendAnswer(ben, 200);
        advanceTo(WINDOW_MILLIS - 5);
        assertThat(shard.getJudgedRuling(1).lateWinners()).hasSize(1);
        assertThat(shard.lateWinnerCount).isZero();
        assertThat(listFeedTypes()).containsExactly(FeedItem.Type.RULING);

        advanceTo(WINDOW_MILLIS + 5);
        assertThat(shard.lateWinnerCount).isOne();
        assertThat(listFeedTypes()).containsExactly(FeedItem.Type.RULING, FeedItem.Type.LATE_WINNER);
    }

    @Test
    void backupLacksTheCorrectChoicesOfAnOpenQuestion() {
        shard.openQuestion(1, settings);
        shard.advanceMillis(100);
        assertThat(exportText()).doesNotContain("secret", "hashed-body");

        shard.judgeQuestion(null);
        shard.advanceMillis(100);
        assertThat(exportText()).contains("secret", "hashed-body");
    }

    private void playQuestion(long secretMillis) {
        openQuestion(secretMillis);
        answerAt(ana, 300);
        answerAt(ben, 600);
    }

    private void openQuestion(long secretMillis) {
        shard.advanceMillis(100);
        openedAt = shard.now;
        submitOpening(new RevealTime(shard.getClockId(), shard.now + secretMillis * 1000));
    }

    private void submitOpening(RevealTime reveal) {
        shard.submitRequest(new HostRequest.OpenQuestions(List.of(FIRST), settings, Map.of(), reveal));
    }

    private HostReply.OpeningsPrepared prepareOpening(QuestionSettings asked) {
        return (HostReply.OpeningsPrepared) shard.submitRequest(new HostRequest.PrepareOpenings(List.of(FIRST), asked))
                .join();
    }

    private void answerAt(TestConnection connection, long reactionMillis) {
        advanceTo(reactionMillis);
        sendAnswer(connection, reactionMillis);
        shard.advanceMillis(150);
    }

    private void sendAnswer(TestConnection connection, long reactionMillis) {
        connection.session.onAnswer(
                1, connection.prompt.stamp(), reactionMillis * 1000, "secret", shard.now, shard.now);
    }

    private void advanceTo(long ageMillis) {
        shard.advanceMillis(ageMillis - (shard.now - openedAt) / 1000);
    }

    private List<QuestionId> listWithheld() {
        return ((HostReply.WithheldRulings) shard.runQuery(new HostRequest.GetWithheldRulings(null, 0))).questions();
    }

    private List<FeedItem.Type> listFeedTypes() {
        return ((HostReply.FeedPage) shard.runQuery(new HostRequest.GetFeed(0, 10, 0, false)))
                .events().stream().map(event -> event.item().type()).toList();
    }

    private TestConnection joinWithExpiry(String playerId, long expiresAt) {
        var connection = new TestConnection(shard);
        connection.session = shard.gatewayB.core.joinRoom(
                connection, SessionIdentity.ofPlayer(ROOM, playerId, "session-1"), expiresAt);
        shard.advanceMillis(50);
        return connection;
    }

    private String exportText() {
        return new String(
                new BinaryWriter()
                        .writeList(new Archive(shard.copySnapshot()).exportValues(new byte[0]))
                        .toByteArray(),
                ISO_8859_1);
    }

    private static void assertUninformed(TestConnection connection) {
        assertThat(connection.frames)
                .contains("welcome")
                .noneMatch(frame -> frame.matches("(ruling|outcome|cutoff).*"));
    }
}
