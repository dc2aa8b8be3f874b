package io.fairbuzz.loadtest.socket;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.protocol.player.MalformedMessageException;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.protocol.player.ServerMessage.Outcome;
import io.fairbuzz.protocol.player.ServerMessage.Ruling;
import io.fairbuzz.protocol.player.ServerMessage.TopEntry;
import io.fairbuzz.protocol.player.ServerMessageCodec;
import io.fairbuzz.protocol.show.ChoiceCount;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;

class FrameDecoderTest {
    private final FrameDecoder decoder = new FrameDecoder();

    @Test
    void sharesOnlyPrefixesWithEqualBytes() throws MalformedMessageException {
        Ruling first = decodeRuling(200_000, 1);
        assertThat(decodeRuling(200_000, 2).top()).isSameAs(first.top());
        assertThat(decodeRuling(200_001, 2).top()).isNotEqualTo(first.top());
    }

    @Test
    void agreesWithTheCodecAfterAnyChangeOfOneByte() throws Exception {
        for (ServerMessage message : List.of(
                new ServerMessage.Ping(1234, 500),
                new ServerMessage.Ping(1234, 500, false),
                new ServerMessage.Receipt(7, 250_000),
                new ServerMessage.Prompt(7, "c3RhbXA", "{\"a\":1,\"stamp\":\"é\"}", 600, 0, true),
                new ServerMessage.Prompt(7, "c3RhbXA", "1", 600, 40, false),
                createRuling(200_000, new Outcome("ranked", 12, 250_000L, null)),
                new Ruling(
                        3,
                        "d",
                        null,
                        0,
                        List.of(),
                        new Outcome("ranked", 12, 5L, null, "a", true, true, false, 2),
                        null,
                        null,
                        null,
                        new ServerMessage.ShowSummary("s0-a", 3, 1, List.of(new ChoiceCount("a", 1)), 2),
                        null),
                createRuling(200_000, new Outcome("refused", null, 50_000L, "false_start")))) {
            byte[] original = ServerMessageCodec.encode(message);
            assertThat(decoder.decodeMessage(original, 0, original.length)).isEqualTo(message);
            for (int index = 0; index < original.length; index++) {
                for (byte replacement : new byte[] {'0', '9', '-', '"', '\\', '}', ' ', 'x', '\n', (byte) 0xff}) {
                    byte[] frame = original.clone();
                    frame[index] = replacement;
                    assertThat(getResult(() -> decoder.decodeMessage(frame, 0, frame.length)))
                            .as("%s with byte %d at index %d", message, replacement, index)
                            .isEqualTo(getResult(() -> ServerMessageCodec.decode(frame, 0, frame.length)));
                }
            }
        }
    }

    private static Object getResult(Callable<ServerMessage> decoding) throws Exception {
        try {
            return decoding.call();
        } catch (MalformedMessageException _) {
            return "malformed";
        }
    }

    private Ruling decodeRuling(long topMicros, int ownRank) throws MalformedMessageException {
        Ruling expected = createRuling(topMicros, new Outcome("ranked", ownRank, 5L, null));
        byte[] frame = ServerMessageCodec.encode(expected);
        Ruling actual = (Ruling) decoder.decodeMessage(frame, 0, frame.length);
        assertThat(actual).isEqualTo(expected);
        return actual;
    }

    private static Ruling createRuling(long topMicros, Outcome outcome) {
        return new Ruling(3, "d".repeat(64), "é", 2, Collections.nCopies(2, new TopEntry(1, "é", topMicros)), outcome);
    }
}
