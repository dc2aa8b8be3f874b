package io.fairbuzz.server.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.server.api.http.ApiException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestDecoderTest {
    private static final String FULL_BODY = """
            {"prompt":{"a":[1.5,"é"]},"answer_window_ms":100,"min_reaction_ms":0,"correct_choices":["b"],\
            "close_after":{"answer_count":2,"trailing_ms":30},"excluded_players":["x"]}""";

    @Test
    void decodesEveryField() {
        // The hash is stored with each question, so its value must never change.
        assertThat(decodeQuestion(FULL_BODY))
                .isEqualTo(new QuestionSettings(
                        "{\"a\":[1.5,\"é\"]}",
                        100_000,
                        0,
                        List.of("b"),
                        new QuestionSettings.CloseAfter(2, 30_000),
                        List.of("x"),
                        "592449f2bf855d5c794b8cb983104b9d"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "null",
                "true",
                "0",
                "-0.10",
                "1E+99999999999",
                "1e99999999999999999999",
                "123456789012345678901234567890",
                "\"\"",
                "\"\\ud800 \\u0000 😀 </script>\"",
                "[ ]",
                "{\"b\" : 1,\n\"a\":2,\"a\":3}"
            })
    void preservesThePromptText(String prompt) {
        for (String template : List.of(
                "{\"prompt\":#}",
                "{\"prompt\" : # }",
                "\uFEFF{\"correct_choices\":[\"é\"],\"prompt\":\n#\r\n,\"min_reaction_ms\":0}",
                "{\"prompt\":#,\"min_reaction_ms\":0}")) {
            assertThat(decodeQuestion(template.replace("#", prompt)).promptJson())
                    .isEqualTo(prompt);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"a":1,"b":[2]}  | { "b":[ 2 ], "a":1 } | true
            100              | 1.00e2               | true
            0.05             | 5E-2                 | true
            0                | -0.0                 | true
            "é/"             | "\\u00e9\\/"         | true
            9007199254740993 | 9007199254740992     | false
            10               | 1                    | false
            1                | "1"                  | false
            [1,2]            | [2,1]                | false
            ["a","b"]        | ["a,s1:b"]           | false
            "\\ud800"        | "\\ud801"            | false
            """)
    void hashesEqualJsonEqually(String first, String second, boolean expectedEquality) {
        assertThat(decodePrompt(first).bodyHash().equals(decodePrompt(second).bodyHash()))
                .isEqualTo(expectedEquality);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {}                                              | prompt is required
            []                                              | must be a JSON object
            {"prompt":[1                                    | not valid JSON
            {"prompt":["\\x"]}                              | not valid JSON
            {"prompt":1}{}                                  | one JSON object only
            {"prompt":1,"prompt":2}                         | prompt must be given once
            {"prompt":1,"answer_window_ms":99}              | answer_window_ms must be an integer from 100 to 120000
            {"prompt":1,"answer_window_ms":120001}          | answer_window_ms must be
            {"prompt":1,"answer_window_ms":"500"}           | answer_window_ms must be
            {"prompt":1,"answer_window_ms":500.5}           | answer_window_ms must be
            {"prompt":1,"answer_window_ms":1e999999999}     | answer_window_ms must be
            {"prompt":1,"min_reaction_ms":-1}               | min_reaction_ms must be
            {"prompt":1,"correct_choices":"a"}              | correct_choices must be an array
            {"prompt":1,"correct_choices":["a",1]}          | correct_choices[1] must be a string
            {"prompt":1,"min_reaction_ms":10001}            | min_reaction_ms must be at most answer_window_ms=10000
            {"prompt":1,"close_after":1}                    | close_after must be an object
            {"prompt":1,"close_after":{"answer_count":0}}   | close_after.answer_count must be
            {"prompt":1,"close_after":{"answer_count":1}}   | close_after.trailing_ms is required
            {"prompt":1,"excluded_players":[""]}            | excluded_players[0] must be
            {"prompt":1,"excluded_players":["\\u0085"]}     | without control characters
            {"prompt":1,"excluded_players":["\\ud800"]}     | bytes of UTF-8
            """)
    void namesTheInvalidField(String body, String expectedDetail) {
        assertThatThrownBy(() -> decodeQuestion(body))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(expectedDetail);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            {"promt":1}                                  | promt                   | prompt
            {"prompt":1,"correct_choice":["b"]}          | correct_choice          | correct_choices
            {"prompt":1,"excludedPlayers":null}          | excludedPlayers         | excluded_players
            {"prompt":1,"ANSWER_WINDOW":100}             | ANSWER_WINDOW           | answer_window_ms
            {"prompt":1,"close_after":{"answerCount":1}} | close_after.answerCount | close_after.answer_count
            """)
    void namesAnUnknownFieldAndTheNearestValidOne(String body, String unknownField, String expectedField) {
        assertThatThrownBy(() -> decodeQuestion(body))
                .hasMessage("%s is not a known field; the nearest valid field is %s", unknownField, expectedField);
    }

    @Test
    void rejectsUnknownFieldsOfRoomsTokensAndArrayElements() {
        assertThatThrownBy(() -> RequestDecoder.decodeRoom(HostJson.encode(Map.of("min_allowance", 1)), 0))
                .hasMessageEndingWith("min_allowance_ms");
        assertThatThrownBy(() -> RequestDecoder.decodeTokenRequest(HostJson.encode(Map.of("lifetime", 1))))
                .hasMessageEndingWith("lifetime_s");
        JsonFields fields =
                JsonFields.parseBody("{\"rooms\":[{\"id\":1}, {\"ID\":2}]}".getBytes(UTF_8), List.of("rooms"));
        assertThat(fields.requireObjects("rooms", 2, List.of("id", "ID")))
                .map(JsonFields::getJson)
                .containsExactly("{\"id\":1}", "{\"ID\":2}");
        assertThatThrownBy(() -> fields.requireObjects("rooms", 2, List.of("id")))
                .hasMessageStartingWith("rooms[1].ID is not a known field");
    }

    @Test
    void keepsAnEmptyAllowlistAndHashesItEquallyInABulkOpening() {
        QuestionSettings single = decodePrompt("1,\"allowed_players\":[]");
        RequestDecoder.BulkOpening bulk = RequestDecoder.decodeBulkOpening(HostJson.encode(Map.of(
                "rooms",
                List.of(Map.of("room_id", "r", "question", 1, "allowed_players", List.of())),
                "body",
                Map.of("prompt", 1, "allowed_players", List.of("a")))));

        assertThat(single.allowedPlayers()).isEmpty();
        assertThat(bulk.settings().withAllowlist(bulk.allowlists().get("r"))).isEqualTo(single);
        assertThat(List.of(single, bulk.settings(), decodePrompt("1"), decodePrompt("2,\"allowed_players\":[]")))
                .map(QuestionSettings::bodyHash)
                .doesNotHaveDuplicates();
        assertLimit(
                10_000,
                count -> RequestDecoder.decodeQuestion(
                        HostJson.encode(Map.of("prompt", 1, "allowed_players", Collections.nCopies(count, "p")))));
    }

    @Test
    void treatsEmptyCorrectChoicesAsAbsent() {
        assertThat(decodePrompt("1,\"correct_choices\":[]").correctChoices()).isNull();
    }

    @ParameterizedTest
    @ValueSource(strings = {".", "..", "../../ana", "a/../b", "a/..", "./a", "a/./b"})
    void rejectsAPlayerIdThatNoUrlCanAddress(String playerId) {
        assertThatThrownBy(() -> decodePlayerIds(List.of(".../a../.b//c", playerId)))
                .hasMessageContainingAll("player_ids[1]", "URL");
    }

    @Test
    void enforcesInclusiveLimits() {
        assertLimit(16_384, size -> decodePrompt("\"é" + "a".repeat(size - 4) + "\""));
        assertLimit(32, depth -> decodePrompt("[".repeat(depth) + "]".repeat(depth)));
        assertLimit(
                32,
                depth -> RequestDecoder.decodeBulkOpening("{\"rooms\":[],\"body\":{\"prompt\":%s}}"
                        .formatted("[".repeat(depth) + "]".repeat(depth))
                        .getBytes(UTF_8)));
        assertLimit(128, size -> decodePrompt("1,\"correct_choices\":[\"😀" + "a".repeat(size - 4) + "\"]"));
        assertLimit(64, size -> decodePlayerIds(List.of("é" + "a".repeat(size - 2))));
        assertLimit(1_000, count -> decodePlayerIds(Collections.nCopies(count, "p")));
        assertLimit(30_000, value -> RequestDecoder.decodeRoom(HostJson.encode(Map.of("max_link_delay_ms", value)), 0));
        assertLimit(3_000, value -> RequestDecoder.decodeRoom(HostJson.encode(Map.of("min_allowance_ms", value)), 0));
    }

    @Property(seed = "7", tries = 3_000)
    void acceptsOrRejectsEveryMutation(@ForAll @IntRange(max = 1_000) int index, @ForAll byte value) {
        byte[] body = FULL_BODY.getBytes(UTF_8);
        body[index % body.length] = value;
        try {
            assertThat(body)
                    .containsSequence(
                            RequestDecoder.decodeQuestion(body).promptJson().getBytes(UTF_8));
        } catch (ApiException rejection) {
            assertThat(rejection.toResponse().status().code()).isEqualTo(400);
        }
    }

    private static void assertLimit(int limit, IntConsumer decoder) {
        decoder.accept(limit);
        assertThatThrownBy(() -> decoder.accept(limit + 1))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(Integer.toString(limit));
    }

    private static void decodePlayerIds(List<String> playerIds) {
        RequestDecoder.decodeTokenRequest(HostJson.encode(Map.of("player_ids", playerIds)));
    }

    private static QuestionSettings decodePrompt(String prompt) {
        return decodeQuestion("{\"prompt\":" + prompt + "}");
    }

    private static QuestionSettings decodeQuestion(String body) {
        return RequestDecoder.decodeQuestion(body.getBytes(UTF_8));
    }
}
