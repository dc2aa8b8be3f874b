package io.fairbuzz.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.loadtest.history.JudgementHistory;
import io.fairbuzz.loadtest.history.RoomFixture;
import io.fairbuzz.loadtest.workload.QuestionRules;
import io.fairbuzz.protocol.host.HostJson;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ContenderTest {
    private final RoomFixture fixture = new RoomFixture();

    @Test
    void playerWhoLeftBeforeAnyReplyContendsOnlyIfTheHostReadsTheAnswerAsAccepted() {
        fixture.cutoffMicros = 250_000;
        fixture.publishRuling("a");
        fixture.getPlayer("b").leftAt = fixture.getRound("b").writtenAt + 1;
        fixture.getRound("b").reply = null;
        fixture.getRound("b").status = null;

        JudgementHistory history = fixture.addJudgements();
        assertThat(history.acknowledged.getFirst().winner()).isEqualTo("b");
        assertThat(listContenderIds()).containsExactly("a", "c");

        history.unrankedAnswers.add(new JudgementHistory.UnrankedAnswer(1, "b"));
        assertThat(listContenderIds()).containsExactly("a", "b", "c");
    }

    private List<String> listContenderIds() {
        var rules = new QuestionRules(HostJson.MAPPER.createObjectNode(), 600_000, 0, null, null, Set.of());
        return Contender.listContenders(fixture.room, fixture.question.ruling, rules).stream()
                .map(Contender::playerId)
                .toList();
    }
}
