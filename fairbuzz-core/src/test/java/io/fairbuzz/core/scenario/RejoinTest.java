package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.stream.SessionIdentity;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RejoinTest {
    final ShardFixture shard = new ShardFixture();

    /** The longer outage releases the seat. */
    @ParameterizedTest
    @ValueSource(ints = {30_000, 400_000})
    void reconnectGetsEveryRulingSinceTheLastResponse(int outageMillis) {
        var original = shard.joinPlayer(shard.gatewayA, "player");
        for (int question = 1; question <= 2; question++) {
            shard.openQuestion(question, 1000);
            shard.advanceMillis(300);
            original.sendAnswer(250);
            shard.advanceMillis(100);
        }
        original.session.onClosed(false);
        shard.joinPlayer(shard.gatewayB, "other");
        shard.openQuestion(3, 100);
        shard.advanceMillis(outageMillis);

        assertThat(shard.joinPlayer(shard.gatewayB, "player").frames)
                .filteredOn(frame -> outageMillis == 30_000 || !frame.startsWith("recap"))
                .containsExactly("welcome", "ruling 2 winner=player RANKED", "ruling 3 winner=null NO_ANSWER");
    }

    @Test
    void replacedSessionDoesNotTakeTheSeatBackBeforeTheCommit() {
        shard.joinPlayer(shard.gatewayB, "player", "older");
        shard.commitsHeld = true;
        var newer = shard.joinPlayer(shard.gatewayB, "player", "newer");
        shard.advanceMillis(100);
        shard.joinPlayer(shard.gatewayB, "player", "older");
        shard.commitsHeld = false;
        shard.advanceMillis(100);

        assertThat(newer.frames).containsExactly("welcome");
        assertThat(shard.joinPlayer(shard.gatewayB, "player", "older").frames)
                .containsExactly("close SESSION_REPLACED");
    }

    @Test
    void promptedSessionReconnectsWithATokenThatExpiredBeforeTheOpening() {
        long expiresAt = shard.now + 200_000;
        var original = joinWithExpiry(expiresAt);
        shard.advanceMillis(250);
        shard.openQuestion(1, 5000);
        shard.advanceMillis(10);
        assertThat(original.frames).endsWith("prompt 1");
        original.session.onClosed(false);

        assertThat(joinWithExpiry(expiresAt).frames).containsExactly("welcome", "prompt 1");
    }

    @Test
    void unpromptedSessionIsRefusedWithATokenThatExpiredBeforeTheOpening() {
        long expiresAt = shard.now + 200_000;
        joinWithExpiry(expiresAt).session.onClosed(false);
        shard.advanceMillis(250);
        shard.openQuestion(1, 5000);
        shard.advanceMillis(100);

        assertThat(joinWithExpiry(expiresAt).frames).containsExactly("close TOKEN_EXPIRED");
    }

    @Test
    void sessionKeepsItsSeatWhileItReplacesAnExpiredToken() {
        long expiresAt = shard.now + 5_000_000;
        var other = shard.joinPlayer(shard.gatewayA, "other");
        joinWithExpiry(expiresAt).session.onClosed(false);
        shard.advanceMillis(6000);
        var refused = joinWithExpiry(expiresAt);
        shard.advanceMillis(1000);
        assertThat(refused.frames).containsExactly("close TOKEN_EXPIRED");
        shard.openQuestion(1, 600);
        shard.runAfter(400, () -> other.sendAnswer(400));
        shard.advanceMillis(4000);

        var renewed = shard.joinPlayer(shard.gatewayB, "player");
        shard.advanceMillis(250);
        assertThat(renewed.frames).containsExactly("welcome", "prompt 1");
        renewed.sendAnswer(250);
        shard.advanceMillis(50);
        assertThat(other.ruling.summary().winner()).isEqualTo("player");
    }

    @Test
    void repeatedJoinsWithAnExpiredTokenDelayNoLaterQuestion() {
        long expiresAt = shard.now + 200_000;
        var other = shard.joinPlayer(shard.gatewayA, "other");
        joinWithExpiry(expiresAt).session.onClosed(false);
        for (int attempt = 0; attempt < 15; attempt++) {
            shard.advanceMillis(4000);
            joinWithExpiry(expiresAt);
        }
        shard.openQuestion(1, 600);
        shard.runAfter(400, () -> other.sendAnswer(400));
        shard.advanceMillis(450);

        assertThat(other.ruling).isNotNull();
    }

    private TestConnection joinWithExpiry(long expiresAt) {
        var connection = new TestConnection(shard);
        connection.session = shard.gatewayB.core.joinRoom(
                connection, SessionIdentity.ofPlayer(ShardFixture.ROOM, "player", "session-1"), expiresAt);
        shard.advanceMillis(50);
        return connection;
    }
}
