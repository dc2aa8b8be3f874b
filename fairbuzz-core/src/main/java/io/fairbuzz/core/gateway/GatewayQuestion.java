package io.fairbuzz.core.gateway;

/** One question of one room, as a gateway knows it. */
final class GatewayQuestion {
    final SharedPrompt prompt;
    final long receivedAt;
    long cutoffMicros;
    /** The groups of its prompts that wait to be sent. */
    int queuedGroupCount;

    boolean closed;

    GatewayQuestion(SharedPrompt prompt, long receivedAt) {
        this.prompt = prompt;
        this.receivedAt = receivedAt;
        this.cutoffMicros = prompt.answerWindowMicros();
    }

    int getNumber() {
        return prompt.question();
    }
}
