package io.fairbuzz.core.primary;

import io.fairbuzz.core.timing.Timeouts;
import org.jspecify.annotations.Nullable;

/** Records when gateways were first sent one question, to bound how much earlier than a player anybody can have seen it. */
final class PromptedGateways {
    /** Whether an earlier primary may have sent the question to any gateway. */
    private final boolean inherited;

    private @Nullable GatewayStream firstStream;
    private long firstSentAt;

    /** From {@link #firstSentAt} until any other stream was sent the question. */
    private long secondOffsetMicros = Timeouts.NEVER;

    PromptedGateways(boolean inherited) {
        this.inherited = inherited;
    }

    /** Records that {@code stream} is sent the question at {@code now}. Returns when the first stream was. */
    long recordPrompt(GatewayStream stream, long now) {
        if (firstStream == null) {
            firstStream = stream;
            firstSentAt = now;
        } else if (stream != firstStream) {
            secondOffsetMicros = Math.min(secondOffsetMicros, now - firstSentAt);
        }
        return firstSentAt;
    }

    /** Returns for how long from the start of the fan-out no gateway other than {@code stream}'s had the question. */
    long getExclusiveMicros(GatewayStream stream) {
        return stream == firstStream && !inherited ? secondOffsetMicros : 0;
    }
}
