package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.timing.AnswerContext;
import io.fairbuzz.core.timing.AnswerTiming;
import io.fairbuzz.core.timing.QuestionAge;
import io.fairbuzz.core.timing.ReactionBounds;
import io.fairbuzz.core.timing.RemoteReading;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A new primary tightens its own bounds of a question's age with those of other replicas and of gateways. */
class InheritedAgeTest {
    final ShardFixture shard = new ShardFixture();
    final TestConnection original = shard.joinPlayer(shard.gatewayA, "player");

    @Test
    void newSessionWaitsForAReportIfThePrimaryHadLagged() {
        shard.ageReportsDropped = true;
        electLaggingReplica();
        TestConnection reloaded = shard.joinPlayer(shard.gatewayB, "player", "session-2");
        shard.advanceMillis(95);
        assertThat(reloaded.frames).isEmpty();

        shard.reportAge(4400);
        shard.advanceMillis(5);
        assertThat(reloaded.elapsedMicros).isBetween(4_380_000L, 4_410_000L);
    }

    @Test
    void gatewayCorrectsTheAgeOfAPrimaryThatHadLagged() {
        electLaggingReplica();
        TestConnection reloaded = shard.joinPlayer(shard.gatewayB, "player", "session-2");

        assertThat(reloaded.elapsedMicros).isBetween(4_280_000L, 4_310_000L);
    }

    /** The schedule of simulation seed 40005909: the opening primary's prompts follow those of its successor. */
    @Test
    void lateFanOutOfADeposedPrimaryBoundsNoRoundTrip() {
        TestConnection honest = shard.joinPlayer(shard.gatewayB, "honest");
        shard.commitsHeld = true;
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(20);
        shard.gatewayA.paused = true;
        shard.commitAndDeposePausedPrimary();
        shard.advanceMillis(3000);
        assertThat(honest.frames).endsWith("prompt 1");
        shard.deposedPaused = false;
        shard.gatewayA.paused = false;
        shard.advanceMillis(2000);
        assertThat(original.frames).endsWith("prompt 1");

        honest.sendAnswer(2500);
        shard.advanceMillis(100);
        assertThat(honest.frames).contains("receipt 2500");
    }

    /** The tolerance of a round trip of 20,300 ms is 54 ms. */
    @ParameterizedTest
    @CsvSource({"20354, receipt 20354", "20359, refusal EXCEEDS_ROUND_TRIP", "20374, refusal EXCEEDS_ROUND_TRIP"})
    void reportedAgeHasTheOrdinaryTolerance(int reactionMillis, String expectedReply) {
        shard.openQuestion(1, 60_000);
        shard.advanceMillis(20_000);
        original.session.onClosed(false);
        shard.silentReplicas = List.of("n2");
        shard.restartFromSnapshot();
        shard.reportAge(20_000);
        TestConnection replacement = shard.joinPlayer(shard.gatewayB, "player");
        shard.advanceMillis(295);
        replacement.sendAnswer(original.prompt, reactionMillis);
        shard.advanceMillis(50);

        assertThat(replacement.frames).contains(expectedReply);
    }

    /** The gateway's clock gains or loses 0.1% while it holds, for 60 s, an answer that arrived 300 ms after the opening. */
    @ParameterizedTest
    @CsvSource({"60060000, 179, 300", "59940000, 300, 419"})
    void driftDuringALongHoldRefusesNoAnswer(long heldMicros, long expectedMinMillis, long expectedMaxMillis) {
        var context = new AnswerContext(60_300_000, heldMicros, RemoteReading.NONE, 1, 0, Long.MAX_VALUE, false, 0);
        var settings = new QuestionSettings("1", 600_000, 0, null, null, List.of(), "00");

        AnswerEvidence evidence = AnswerTiming.UNMEASURED.toEvidence(
                290_000, QuestionAge.createInherited(0L, 0, true), context, true, false);

        assertThat(ReactionBounds.findViolation(290_000, evidence, settings, 3_000_000))
                .isNull();
        assertThat(evidence.minRoundTripMicros() / 1000).isEqualTo(expectedMinMillis);
        assertThat(evidence.maxRoundTripMicros() / 1000).isEqualTo(expectedMaxMillis);
    }

    @Test
    void ageSurvivesASnapshotInstallation() {
        shard.openQuestion(1, 5000);
        shard.advanceMillis(1000);
        original.session.onClosed(false);
        shard.installSnapshot();
        TestConnection replacement = shard.joinPlayer(shard.gatewayB, "player");
        shard.advanceMillis(300);
        replacement.sendAnswer(original.prompt, 1000);
        shard.advanceMillis(50);

        assertThat(replacement.ruling.winner().flags()).doesNotContain("unverified_round_trip");
    }

    /** A time that only the age since the proposal covers is accepted. */
    @ParameterizedTest
    @CsvSource({"1300, 1300", "1450, 1500"})
    void roundTripAfterAFailoverOmitsASlowCommit(int reactionMillis, long expectedMillis) {
        shard.commitsHeld = true;
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(200);
        shard.commitsHeld = false;
        shard.advanceMillis(1000);
        shard.failOver();
        shard.advanceMillis(295);
        shard.joinPlayer(shard.gatewayB, "player").sendAnswer(reactionMillis);
        shard.advanceMillis(50);

        JudgedAnswer judged = shard.getAnswer(1, "player").judged();
        assertThat(judged.refusal()).isNull();
        assertThat(judged.evidence().maxRoundTripMicros() / 1000).isBetween(expectedMillis, expectedMillis + 5);
    }

    @Test
    void failoverJustAfterASlowOpeningAddsNoUnexplainedDelay() {
        shard.commitsHeld = true;
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(400);
        shard.commitsHeld = false;
        shard.advanceMillis(5);
        shard.failOver();
        shard.advanceMillis(490);

        shard.joinPlayer(shard.gatewayB, "player").sendAnswer(500);
        shard.advanceMillis(50);

        assertThat(shard.getAnswer(1, "player").judged().evidence().unexplainedDelayMillis())
                .isLessThan(10);
    }

    /** The question's age is 1,300 ms, of which the new primary can prove 600. */
    @ParameterizedTest
    @CsvSource({"1200, receipt 1200", "1300, receipt 1300", "1350, refusal EXCEEDS_ROUND_TRIP"})
    void timeFromAForgottenConnectionIsAcceptedByAPrimaryThatHadLagged(int reactionMillis, String expectedReply) {
        shard.ageReportsDropped = true;
        shard.followerLagMillis = 700;
        shard.gatewayA.promptsHeld = true;
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(800);
        shard.followerLagMillis = 0;
        shard.gatewayA.promptsHeld = false;
        shard.advanceMillis(100);
        shard.failOver();
        shard.advanceMillis(400);
        // The player had the prompt from the opening, on a connection that only the earlier primary knew.
        original.sendAnswer(reactionMillis);
        shard.advanceMillis(50);

        assertThat(original.frames).contains(expectedReply);
    }

    @Test
    void durationOfASlowOpeningExcusesNoTimeAfterAFailover() {
        shard.commitsHeld = true;
        shard.openQuestion(1, 10_000);
        shard.advanceMillis(400);
        shard.commitsHeld = false;
        shard.advanceMillis(1000);
        shard.failOver();
        shard.advanceMillis(400);
        original.sendAnswer(1700);
        shard.advanceMillis(50);

        assertThat(shard.getAnswer(1, "player").judged().refusal()).isEqualTo(RefusalReason.EXCEEDS_ROUND_TRIP);
    }

    /** Returns 4,300 ms after the opening, of which the new primary heard 3,000 ms late. */
    private void electLaggingReplica() {
        shard.followerLagMillis = 3000;
        shard.openQuestion(1, 10_000);
        shard.followerLagMillis = 0;
        shard.advanceMillis(4000);
        shard.silentReplicas = List.of("n2", "n3");
        shard.failOver();
        shard.advanceMillis(300);
    }
}
