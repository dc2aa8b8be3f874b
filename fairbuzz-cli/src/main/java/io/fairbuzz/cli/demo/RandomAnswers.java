package io.fairbuzz.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** How simulated opponents answer the questions that a person opens on the host page. */
final class RandomAnswers {
    private RandomAnswers() {}

    /** Draws a buzz of 300 to 900 ms or, if the prompt has {@code choices}, one of them after 1.2 to 3 s. */
    static AnswerPlan drawPlan(ServerMessage.Prompt prompt) {
        RandomGenerator random = ThreadLocalRandom.current();
        JsonNode choices = HostJson.decode(prompt.promptJson().getBytes(UTF_8), JsonNode.class)
                .path("choices");
        if (!choices.isArray() || choices.isEmpty()) {
            return AnswerPlan.of(random.nextInt(300, 900));
        }
        int reactionMs = random.nextInt(1200, 3000);
        return new AnswerPlan(
                reactionMs,
                reactionMs,
                1,
                choices.get(random.nextInt(choices.size())).asText());
    }
}
