package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomSettings;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A new primary that lacks a question's age holds only the inputs that need it, while another replica is silent. */
class MissingAgeTest {
    private static final String OTHER_ROOM = "r0-fedcba9876543210";

    final ShardFixture shard = new ShardFixture();
    final TestConnection original = shard.joinPlayer(shard.gatewayA, "player");

    @BeforeEach
    void restartPrimaryDuringQuestion() {
        shard.openQuestion(1, 5000);
        shard.advanceMillis(1000);
        shard.silentReplicas = List.of("n3");
        shard.restartFromSnapshot();
        shard.advanceMillis(300);
    }

    @Test
    void answerWithAMeasuredRoundTripIsRuledAtOnce() {
        original.sendAnswer(1300);
        shard.advanceMillis(50);
        assertThat(original.ruling.summary().winner()).isEqualTo("player");
    }

    @Test
    void answerOnANewConnectionWaitsForTheAgeAndPrecedesALaterPass() {
        TestConnection replacement = answerOnNewConnection();
        replacement.session.onPass(1, shard.now, shard.now);
        shard.advanceMillis(1000);
        assertThat(replacement.frames).containsExactly("welcome", "prompt 1");

        shard.reportAge(2350);
        shard.advanceMillis(50);
        assertThat(replacement.frames).contains("receipt 1300");
        assertThat(replacement.ruling.summary().winnerVerified()).isTrue();
    }

    @Test
    void heldAnswerCountsUnverifiedAfterTheTimeout() {
        TestConnection replacement = answerOnNewConnection();
        shard.advanceMillis(2800);
        assertThat(replacement.ruling.summary().winner()).isEqualTo("player");
        assertThat(replacement.ruling.summary().winnerVerified()).isFalse();
    }

    @Test
    void heldAnswerGetsItsReceiptWhenTheQuestionIsVoided() {
        TestConnection replacement = answerOnNewConnection();
        shard.judgeQuestion(null);
        shard.advanceMillis(50);
        assertThat(replacement.frames).contains("receipt 1300");
    }

    @Test
    void heldAnswerDelaysNoOtherRoomOnItsGateway() {
        answerOnNewConnection();
        shard.advanceMillis(500);
        shard.submitRequest(new HostRequest.CreateRoom(OTHER_ROOM, new RoomSettings(1_000_000, 3_000_000)));
        var other = new TestConnection(shard);
        other.session = shard.gatewayB.core.joinPlayer(other, OTHER_ROOM, "other", "session-1");
        shard.advanceMillis(50);
        shard.submitRequest(new HostRequest.OpenQuestion(
                OTHER_ROOM, 1, new QuestionSettings("1", 1_000_000, 0, null, null, List.of(), "00")));
        shard.advanceMillis(200);
        other.sendAnswer(150);
        shard.advanceMillis(50);
        assertThat(other.ruling.summary().winner()).isEqualTo("other");
        assertThat(original.ruling).isNull();
    }

    @Test
    void reloadedPageIsPromptedWithTheReportedAge() {
        TestConnection reloaded = shard.joinPlayer(shard.gatewayB, "player", "session-2");
        shard.advanceMillis(100);
        assertThat(reloaded.frames).isEmpty();

        shard.reportAge(1400);
        shard.advanceMillis(5);
        assertThat(reloaded.elapsedMicros).isBetween(1_390_000L, 1_410_000L);
    }

    private TestConnection answerOnNewConnection() {
        TestConnection replacement = shard.joinPlayer(shard.gatewayB, "player");
        shard.advanceMillis(20);
        replacement.sendAnswer(original.prompt, 1300);
        shard.advanceMillis(20);
        return replacement;
    }
}
