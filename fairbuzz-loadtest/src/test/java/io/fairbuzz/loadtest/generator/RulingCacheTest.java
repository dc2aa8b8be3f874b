package io.fairbuzz.loadtest.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.player.MalformedMessageException;
import io.fairbuzz.protocol.player.ServerMessage.Outcome;
import io.fairbuzz.protocol.player.ServerMessage.Ruling;
import io.fairbuzz.protocol.player.ServerMessage.TopEntry;
import io.fairbuzz.protocol.player.ServerMessageCodec;
import java.util.Collections;
import org.junit.jupiter.api.Test;

class RulingCacheTest {
    private final RulingCache cache = new RulingCache();

    @Test
    void sharesOnlyPrefixesWithEqualBytes() throws MalformedMessageException {
        Ruling first = decodeRuling(200_000, 1);
        assertThat(decodeRuling(200_000, 2).top()).isSameAs(first.top());
        assertThat(decodeRuling(200_001, 2).top()).isNotEqualTo(first.top());
    }

    private Ruling decodeRuling(long topMicros, int ownRank) throws MalformedMessageException {
        Ruling expected = new Ruling(
                3,
                "d".repeat(64),
                "é",
                10,
                Collections.nCopies(10, new TopEntry(1, "é", topMicros)),
                new Outcome("ranked", ownRank, 5L, null));
        byte[] frame = ServerMessageCodec.encode(expected);
        Ruling actual = (Ruling) cache.decodeMessage(frame, frame.length);
        assertThat(actual).isEqualTo(expected);
        return actual;
    }
}
