package io.fairbuzz.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.model.Standing;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandingsCsvTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "Zoë|Zoë",
                "a,b;=1|a,b;=1",
                "Al \"Ace\"|Al \"\"Ace\"\"",
                "=1+1|'=1+1",
                "+1|'+1",
                "-x|'-x",
                "@x|'@x",
                "＝x|'＝x",
                "` =x`|' =x",
                "007|'007",
                "True|'True",
                "Mar 3|'Mar 3",
                "Mary|Mary",
                "'x|''x"
            })
    void nameStaysText(String playerId, String expectedCell) {
        var csv = new StandingsCsv();
        csv.appendRow(new Standing(1, playerId, 20, 3, 4));

        assertThat(new String(csv.toByteArray(), UTF_8))
                .isEqualTo(
                        "\uFEFFplayer_id,rank,points,win_count,correct_count\r\n\"" + expectedCell + "\",1,20,3,4\r\n");
    }
}
