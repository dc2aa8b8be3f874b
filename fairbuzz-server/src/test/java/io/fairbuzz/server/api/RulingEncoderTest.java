package io.fairbuzz.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.RulingSummary;
import io.fairbuzz.server.api.json.RulingEncoder;
import java.util.List;
import org.junit.jupiter.api.Test;

class RulingEncoderTest {
    static final RulingSummary SUMMARY = new RulingSummary(ApiServer.ROOM_ID, 1, 10_000_000, "é😀", 3, "0f".repeat(32));
    static final List<RankingEntry> ENTRIES = List.of(
            new RankingEntry(
                    1, "</\"\\>", 0, "\n\t\u001f", false, List.of("unexplained_delay", "unverified_round_trip")),
            new RankingEntry(2, "é😀", 212_400, "", true, List.of()),
            new RankingEntry(3, "p", 10_000_000, null, null, List.of()));

    /** Published rulings have these bytes. Never edit this text to make the test pass. */
    static final String EXPECTED_JSON = """
            {"room_id":"r1-0123456789abcdef","question":1,"cutoff_us":10000000,"winner":"é\\uD83D\\uDE00",\
            "ranked_count":3,"digest":"0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f0f","ranking":[\
            {"rank":1,"player_id":"</\\"\\\\>","reaction_us":0,"choice":"\\n\\t\\u001F","correct":false,\
            "flags":["unexplained_delay","unverified_round_trip"]},\
            {"rank":2,"player_id":"é\\uD83D\\uDE00","reaction_us":212400,"choice":"","correct":true,"flags":[]},\
            {"rank":3,"player_id":"p","reaction_us":10000000,"choice":null,"correct":null,"flags":[]}]}""";

    @Test
    void writesTheReferenceBytes() {
        assertThat(RulingEncoder.encodePage(new HostReply.RulingPage(SUMMARY, ENTRIES)))
                .asString(UTF_8)
                .isEqualTo(EXPECTED_JSON);
    }

    @Test
    void writesAnEmptyRuling() {
        assertThat(RulingEncoder.encodePage(
                        new HostReply.RulingPage(new RulingSummary("r", 2, 5, null, 0, "ab"), List.of())))
                .asString(UTF_8)
                .isEqualTo("""
                {"room_id":"r","question":2,"cutoff_us":5,"winner":null,"ranked_count":0,"digest":"ab","ranking":[]}""");
    }
}
