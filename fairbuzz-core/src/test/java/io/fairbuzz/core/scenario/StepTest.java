package io.fairbuzz.core.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A room that needs many flushes for each fan-out and ranking. */
class StepTest {
    final ShardFixture shard = new ShardFixture();
    final List<TestConnection> players = IntStream.range(0, 100)
            .mapToObj(index -> shard.joinPlayer(shard.gatewayA, "p" + index))
            .toList();

    @BeforeEach
    void openQuestion() {
        shard.advanceMillis(50);
        shard.stepPlayerCount = 1;
        shard.openQuestion(1, 5000);
        // 6 flushes run in each call, and the opening takes 100.
        for (int count = 0; count < 17; count++) {
            shard.advanceMillis(0);
        }
        assertThat(players.getLast().frames).containsExactly("welcome");
    }

    @Test
    void joinDuringThePromptsGivesEachConnectionOnePrompt() {
        var hedge = shard.joinPlayer(shard.gatewayB, "p99");
        shard.advanceMillis(15);
        assertThat(players.getLast().frames).containsExactly("welcome", "prompt 1");
        assertThat(players.get(98).frames).containsExactly("welcome");
        shard.advanceMillis(200);
        assertThat(hedge.frames).containsExactly("welcome", "prompt 1");
        assertThat(players).allSatisfy(player -> assertThat(player.frames).containsExactly("welcome", "prompt 1"));
    }

    @Test
    void answerAfterAnEarlyRankingCounts() {
        shard.advanceMillis(500);
        players.subList(0, 99).forEach(player -> player.sendAnswer(300));
        shard.advanceMillis(500);
        players.getLast().sendAnswer(200);
        shard.advanceMillis(500);
        assertThat(players).allSatisfy(player -> assertThat(player.frames).endsWith("ruling 1 winner=p99 RANKED"));
    }

    @Test
    void newPrimaryAwaitsASeatThatItHasNotRecoveredYet() {
        shard.advanceMillis(500);
        players.forEach(player -> player.sendAnswer(300));
        var last = shard.joinPlayer(shard.gatewayB, "last");
        shard.advanceMillis(1000);
        shard.openQuestion(2, 5000);
        shard.advanceMillis(600);
        players.forEach(player -> player.sendAnswer(300));
        shard.advanceMillis(200);
        shard.gatewayB.partitioned = true;
        last.sendAnswer(200);
        shard.failOver();
        shard.advanceMillis(800);
        shard.gatewayB.partitioned = false;
        shard.advanceMillis(2000);
        assertThat(last.frames).endsWith("ruling 2 winner=last RANKED");
    }

    @Test
    void nextPromptFollowsAnUnfinishedRuling() {
        shard.advanceMillis(200);
        players.forEach(player -> player.session.onPass(1, shard.now, shard.now));
        shard.advanceMillis(5);
        assertThat(players.getLast().frames).endsWith("prompt 1");
        shard.openQuestion(2, 5000);
        shard.advanceMillis(300);
        assertThat(players)
                .allSatisfy(player -> assertThat(player.frames)
                        .containsExactly("welcome", "prompt 1", "ruling 1 winner=null NO_ANSWER", "prompt 2"));
    }
}
