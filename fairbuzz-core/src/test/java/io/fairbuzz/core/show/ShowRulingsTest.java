package io.fairbuzz.core.show;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.ChoiceCount;
import io.fairbuzz.core.model.CloseEvidence;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShowRulingsTest {
    @Test
    void choiceThatATruncatedPartOmitsCountsAsOther() {
        var complete = createReport(10, false, new ChoiceCount("a", 6), new ChoiceCount("b", 4));
        var truncated = createReport(20, true, new ChoiceCount("c", 9), new ChoiceCount("b", 7));

        var ruling = ShowRulings.buildRuling(
                new ShowQuestionId("s0-0123456789abcdef", 1),
                1_000_000,
                CloseEvidence.createEmpty(CloseEvidence.Reason.ALL_RESPONDED),
                1_000_000,
                List.of(complete, truncated));

        assertThat(ruling.choiceCounts()).containsExactly(new ChoiceCount("b", 11), new ChoiceCount("c", 9));
        assertThat(ruling.otherChoiceCount()).isEqualTo(10);
    }

    static PartReport createReport(int rankedCount, boolean truncated, ChoiceCount... counts) {
        return new PartReport(rankedCount, 0, List.of(), List.of(), List.of(counts), truncated, List.of());
    }
}
