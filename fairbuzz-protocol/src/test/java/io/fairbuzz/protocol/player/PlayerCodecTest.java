package io.fairbuzz.protocol.player;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.management.ThreadMXBean;
import io.fairbuzz.protocol.host.HostLimits;
import io.fairbuzz.protocol.player.ServerMessage.Outcome;
import io.fairbuzz.protocol.player.ServerMessage.TopEntry;
import io.fairbuzz.protocol.show.ChoiceCount;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlayerCodecTest {
    private static final ObjectMapper MAPPER = new ObjectMapper();
    private static final int OFFSET = 3;

    @Provide
    Arbitrary<String> createTexts() {
        return Arbitraries.of("a", "\"", "\\", "\n", "\0", "é", "\u2028", "😀", "</script>")
                .list()
                .ofMinSize(1)
                .ofMaxSize(12)
                .map(parts -> String.join("", parts));
    }

    @Property(seed = "1", tries = 200)
    void clientMessagesRoundTrip(
            @ForAll("createTexts") String text,
            @ForAll int question,
            @ForAll @LongRange(max = PlayerProtocol.MAX_REACTION_MICROS) long micros)
            throws Exception {
        for (ClientMessage message : createClientMessages(text, question, micros)) {
            byte[] encoded = ClientMessageCodec.encode(message);
            assertThat(ClientMessageCodec.decode(addPadding(encoded), OFFSET, encoded.length))
                    .isEqualTo(message);
        }
    }

    @Property(seed = "2", tries = 200)
    void serverMessagesRoundTrip(
            @ForAll("createTexts") String text,
            @ForAll int question,
            @ForAll @LongRange(max = PlayerProtocol.MAX_REACTION_MICROS) long micros)
            throws Exception {
        String json = MAPPER.writeValueAsString(text);
        List<TopEntry> top = List.of(new TopEntry(1, text, micros), new TopEntry(2, "b", 5));
        for (ServerMessage message : List.of(
                new ServerMessage.Welcome(text, text, List.of(text, "ws://b")),
                new ServerMessage.Ping(micros, question),
                new ServerMessage.Ping(micros, question, question > 0),
                new ServerMessage.Ping(micros, question, true, List.of("wss://n2.test/v1/play")),
                new ServerMessage.Prompt(question, text, json, 100, micros, true),
                new ServerMessage.Prompt(question, text, "{\"a\": [1.50, " + json + "]}", 100, 0, false),
                new ServerMessage.Prompt(question, text, "null", 100, 0, true),
                new ServerMessage.Prompt(question, text, json, 100, micros, true, true),
                new ServerMessage.Prompt(question, text, "1e400", 100, 0, true),
                new ServerMessage.Cutoff(question, micros),
                new ServerMessage.Receipt(question, micros),
                new ServerMessage.Refusal(question, "late", text),
                new ServerMessage.Ruling(question, "ab", text, 2, top, new Outcome("ranked", 1, micros, null)),
                new ServerMessage.Ruling(
                        question,
                        "ab",
                        text,
                        12,
                        List.of(new TopEntry(1, "b", 5, false, null)),
                        new Outcome("no_answer", null, null, null, text, false, false, true),
                        new TopEntry(12, text, micros, true, text),
                        micros,
                        "deadline"),
                new ServerMessage.Welcome("r", text, List.of(text), text, true),
                new ServerMessage.Welcome("r", text, List.of(text), text, false, text, List.of(text, "ws://b")),
                new ServerMessage.Progress(question, 61, 62, 1500),
                new ServerMessage.Timeouts(12_000, 3_600),
                new ServerMessage.Move(List.of(text, "ws://b")),
                new ServerMessage.Recap(question, "{\"a\": 1.0}", 100, text, true),
                new ServerMessage.MediaList(question, List.of(text)),
                new ServerMessage.Recap(question, "null", 100, null, false),
                new ServerMessage.JudgedOutcome(question, 1, false, text, top.get(0), List.of(text)),
                new ServerMessage.JudgedOutcome(question, 2, true, null, null, List.of()),
                new ServerMessage.Ruling(question, "ab", null, 0, List.of(), new Outcome("refused", null, null, text)),
                new ServerMessage.Ruling(
                        question,
                        "ab",
                        text,
                        900,
                        top,
                        new Outcome("ranked", 800, micros, null, text, true, true, false, 3),
                        null,
                        micros,
                        "deadline",
                        new ServerMessage.ShowSummary(
                                text, 2, 500, List.of(new ChoiceCount(text, 500), new ChoiceCount("b", 400)), 60),
                        new ServerMessage.Reveal(List.of(text), List.of(new ChoiceCount(text, 500)), 400)),
                new ServerMessage.Ruling(
                        question,
                        "ab",
                        null,
                        0,
                        List.of(),
                        new Outcome("no_answer", null, null, null),
                        null,
                        micros,
                        "voided",
                        new ServerMessage.ShowSummary(text, 2, null, List.of(), null),
                        new ServerMessage.Reveal(List.of(), List.of(), 0),
                        true),
                new ServerMessage.Standings(null, question, 0, 0, List.of(), null),
                new ServerMessage.Standings(
                        text,
                        question,
                        2,
                        900,
                        List.of(
                                new ServerMessage.StandingsEntry(1, text, 1L << 40),
                                new ServerMessage.StandingsEntry(2, "b", 7)),
                        new ServerMessage.Score(800, 0)),
                new ServerMessage.JudgedOutcome(question, 3, false, null, null, List.of(), List.of(), List.of(text)),
                new ServerMessage.Message(question, "{\"text\":[1.50]}"),
                new ServerMessage.Message(question, "null"),
                new ServerMessage.FrameError("invalid_json", text),
                new ServerMessage.Unknown(text))) {
            byte[] encoded = ServerMessageCodec.encode(message);
            assertThat(ServerMessageCodec.decode(addPadding(encoded), OFFSET, encoded.length))
                    .isEqualTo(message);
        }
    }

    @Property(seed = "3", tries = 20_000)
    void mutatedFrameIsRejectedOrDecodedEquallyByAllParsers(@ForAll long seed) throws Exception {
        Random random = new Random(seed);
        byte[] frame = ClientMessageCodec.encode(createClientMessages(random.nextBoolean() ? "é😀" : "ab", 12, 250_000)
                .get(random.nextInt(6)));
        for (int count = random.nextInt(3); count >= 0; count--) {
            frame[random.nextInt(frame.length)] =
                    (byte) (random.nextBoolean() ? random.nextInt() : "{}[]\",:\\-.e019".charAt(random.nextInt(14)));
        }
        ClientMessage message;
        try {
            message = ClientMessageCodec.decode(frame, 0, frame.length);
        } catch (MalformedMessageException exception) {
            assertThat(exception.toFrameError().code()).isIn("invalid_json", "invalid_field", "unknown_type");
            return;
        }
        assertThat(message).isEqualTo(ClientMessageCodec.decodeAnyForm(frame, 0, frame.length));
        if (message instanceof ClientMessage.Answer answer) {
            assertThat(answer.reactionMicros())
                    .isNotNegative()
                    .isEqualTo(MAPPER.readTree(frame).get("reaction_us").longValue());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-1",
                "1.5",
                "1e3",
                "\"1\"",
                "null",
                "true",
                "[1]",
                "9007199254740992",
                "99999999999999999999",
                "1,\"reaction_us\":2"
            })
    void rejectsInvalidReaction(String value) {
        assertThatThrownBy(() -> decodeAnswer("\"reaction_us\":" + value)).hasMessageContaining("reaction_us");
    }

    @Test
    void fastPathCoversEveryMessageOfARound() {
        for (ClientMessage message :
                createClientMessages("Ab-_9", 12, 120_000_000).subList(1, 6)) {
            byte[] frame = ClientMessageCodec.encode(message);
            assertThat(CanonicalMessageParser.tryParse(frame, 0, frame.length)).isEqualTo(message);
            for (int length = 0; length < frame.length; length++) {
                assertThat(CanonicalMessageParser.tryParse(frame, 0, length)).isNull();
            }
        }
    }

    @Test
    void limitsChoiceInBytes() throws Exception {
        String choice = "é".repeat(64);
        assertThat(decodeAnswer("\"reaction_us\":0,\"choice\":\"" + choice + "\""))
                .isEqualTo(new ClientMessage.Answer(1, "s", 0, choice));
        for (String invalidChoice : List.of("\"" + choice + "a\"", "\"\\ud800\"", "7")) {
            assertThatThrownBy(() -> decodeAnswer("\"reaction_us\":0,\"choice\":" + invalidChoice))
                    .isInstanceOf(MalformedMessageException.class);
        }
    }

    @Test
    void ignoresUnknownFieldsAndFieldsOfOtherTypes() throws Exception {
        assertThat(
                        decodeClientMessage(
                                "{\"x\":{\"type\":\"join\"},\"reaction_us\":-1.5,\"id\":[{}],\"question\":4,\"type\":\"pass\"}"))
                .isEqualTo(new ClientMessage.Pass(4));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "[]",
                "{\"type\":\"pass\",\"question\":01}",
                "{\"type\":\"pass\",\"question\":}",
                "null",
                "{}",
                "{\"type\":\"x\"}",
                "{\"type\":\"pass\"}",
                "{\"id\":[",
                "{\"type\":\"pass\",\"question\":1}{}"
            })
    void rejectsMalformedFrame(String text) {
        assertThatThrownBy(() -> decodeClientMessage(text)).isInstanceOf(MalformedMessageException.class);
    }

    @Test
    void unknownFieldNamesDoNotRaiseTheCostOfLaterFrames() throws Exception {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long allocatedBytes = 0;
        for (int index = 0; index < 500; index++) {
            String frame = "{\"type\":\"pong\",\"id\":0,\"" + index + "x".repeat(4000) + "\":1}";
            long startBytes = threads.getCurrentThreadAllocatedBytes();
            assertThat(decodeClientMessage(frame)).isEqualTo(new ClientMessage.Pong(0));
            allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
        }
        assertThat(allocatedBytes).isLessThan(100_000);
    }

    @Test
    void decodesTheLongestNumberAndNameOfAPrompt() throws Exception {
        String digits = "7".repeat(HostLimits.MAX_PROMPT_BYTES - 6);
        for (String json : List.of("123456" + digits, "0." + digits, "{\"" + digits + "\":1}")) {
            ServerMessage prompt = new ServerMessage.Prompt(1, "stamp", json, 100, 0, true);
            byte[] frame = ServerMessageCodec.encode(prompt);
            assertThat(ServerMessageCodec.decode(frame, 0, frame.length)).isEqualTo(prompt);
        }
    }

    @Test
    void rejectsDeepNesting() {
        assertThatThrownBy(() -> decodeClientMessage("{\"id\":" + "[".repeat(2000) + "]".repeat(2000) + "}"))
                .hasMessageContaining("64 levels");
    }

    @Test
    void leaveSurvivesARoundTrip() throws MalformedMessageException {
        for (ClientMessage message : List.of(new ClientMessage.Join("t", "s", true), new ClientMessage.Leave())) {
            byte[] bytes = ClientMessageCodec.encode(message);
            assertThat(ClientMessageCodec.decode(bytes, 0, bytes.length)).isEqualTo(message);
        }
    }

    @Test
    void standbyJoinRequiresMainNode() {
        assertThatThrownBy(() -> decodeClientMessage(
                        "{\"type\":\"join\",\"token\":\"t\",\"session_id\":\"s\",\"standby\":true}"))
                .hasMessageContaining("main_node");
    }

    private static List<ClientMessage> createClientMessages(String text, int question, long micros) {
        return List.of(
                new ClientMessage.Join(text, text),
                new ClientMessage.Pong(micros),
                new ClientMessage.Displayed(question),
                new ClientMessage.Answer(question, text, micros, text),
                new ClientMessage.Answer(question, text, micros, null),
                new ClientMessage.Pass(question),
                new ClientMessage.Join(text, text, true).toStandby(text),
                new ClientMessage.Join(text, text).withAcceptedTimeouts().toStandby(text),
                new ClientMessage.Promote());
    }

    private static ClientMessage decodeAnswer(String fields) throws MalformedMessageException {
        return decodeClientMessage("{\"type\":\"answer\",\"question\":1,\"stamp\":\"s\"," + fields + "}");
    }

    private static ClientMessage decodeClientMessage(String text) throws MalformedMessageException {
        byte[] bytes = text.getBytes(UTF_8);
        return ClientMessageCodec.decode(bytes, 0, bytes.length);
    }

    private static byte[] addPadding(byte[] bytes) {
        byte[] padded = new byte[bytes.length + 2 * OFFSET];
        System.arraycopy(bytes, 0, padded, OFFSET, bytes.length);
        return padded;
    }
}
