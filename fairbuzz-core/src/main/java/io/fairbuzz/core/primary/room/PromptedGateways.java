package io.fairbuzz.core.primary.room;

import io.fairbuzz.core.primary.roster.GatewayStream;
import io.fairbuzz.core.timing.Timeouts;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Bounds when each gateway first sent one question's prompt, and so how much earlier than a player anybody can have seen it. */
final class PromptedGateways {
    /** Whether an earlier primary may have sent the question to any gateway. */
    private final boolean inherited;

    /** When each stream was first sent the question, or the later time that its gateway has reported. */
    private final Map<GatewayStream, Long> promptTimesByStream = new HashMap<>();

    private long firstSentAt;
    /** The stream with the least prompt time. Null if {@link #findEarliestPrompts} is due. */
    private @Nullable GatewayStream earliestStream;

    private long earliestAt;
    private long secondEarliestAt;

    PromptedGateways(boolean inherited) {
        this.inherited = inherited;
    }

    /** Records that {@code stream} is sent the question at {@code now}. Returns when the first stream was. */
    long recordPrompt(GatewayStream stream, long now) {
        if (promptTimesByStream.isEmpty()) {
            firstSentAt = now;
        }
        if (promptTimesByStream.putIfAbsent(stream, now) == null) {
            earliestStream = null;
        }
        return firstSentAt;
    }

    /** Records a {@link io.fairbuzz.core.stream.GatewayMessage.ReportFirstPrompt}. */
    void recordFirstPrompt(GatewayStream stream, long sentEarliest) {
        promptTimesByStream.computeIfPresent(stream, (_, known) -> Math.max(known, sentEarliest));
        earliestStream = null;
    }

    /** Returns for how long from the start of the fan-out no gateway other than {@code stream}'s had sent a prompt. */
    long getExclusiveMicros(GatewayStream stream) {
        if (inherited || !promptTimesByStream.containsKey(stream)) {
            return 0;
        }
        if (earliestStream == null) {
            findEarliestPrompts();
        }
        long otherAt = stream == earliestStream ? secondEarliestAt : earliestAt;
        return otherAt == Timeouts.NEVER ? Timeouts.NEVER : otherAt - firstSentAt;
    }

    private void findEarliestPrompts() {
        earliestAt = Timeouts.NEVER;
        secondEarliestAt = Timeouts.NEVER;
        promptTimesByStream.forEach((stream, time) -> {
            secondEarliestAt = Math.min(secondEarliestAt, Math.max(earliestAt, time));
            if (time < earliestAt) {
                earliestAt = time;
                earliestStream = stream;
            }
        });
    }
}
