package io.fairbuzz.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.host.RankingEntry;
import io.fairbuzz.protocol.host.Ruling;
import io.fairbuzz.protocol.host.RulingDigest;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Shows that the check of the demo and of the fault tests can fail. */
class ScriptedQuestionTest {
    private static final RankingEntry ENTRY = new RankingEntry(1, "ada", 200_000, null, null, List.of());

    private final PlayerHistory history = new PlayerHistory(new PlayerProfile("ada", 15), AnswerPlan.of(200));
    private final ScriptedQuestion question = new ScriptedQuestion(1, 0, List.of(history));

    @Test
    void acceptsThePlannedOutcome() {
        assertThat(question.findViolations(deliverRuling(List.of(ENTRY)))).isEmpty();
    }

    @Test
    void detectsAnAnswerThatCountsTwice() {
        assertThat(question.findViolations(deliverRuling(List.of(ENTRY, ENTRY))))
                .singleElement()
                .asString()
                .contains("ranks");
    }

    @Test
    void detectsAChangedRuling() {
        deliverRuling(List.of());

        assertThat(question.findViolations(deliverRuling(List.of(ENTRY))))
                .singleElement()
                .asString()
                .contains("has digest");
    }

    @Test
    void detectsARefusedHonestAnswer() {
        history.replies.add(new ServerMessage.Refusal(1, "late", ""));

        assertThat(question.findViolations(deliverRuling(List.of(ENTRY))))
                .singleElement()
                .asString()
                .contains("late");
    }

    private Ruling deliverRuling(List<RankingEntry> ranking) {
        String digest =
                RulingDigest.computeDigest(new Ruling("room", 1, 2_000_000, "ada", ranking.size(), "", ranking));
        history.replies.add(new ServerMessage.Receipt(1, 200_000));
        history.rulings.add(new ServerMessage.Ruling(
                1, digest, "ada", ranking.size(), List.of(), new ServerMessage.Outcome("ranked", 1, 200_000L, null)));
        return new Ruling("room", 1, 2_000_000, "ada", ranking.size(), digest, ranking);
    }
}
