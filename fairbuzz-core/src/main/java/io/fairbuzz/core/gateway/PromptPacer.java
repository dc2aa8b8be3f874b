package io.fairbuzz.core.gateway;

import io.fairbuzz.core.timing.ServiceClock;
import java.util.LinkedHashSet;

/**
 * Sends a gateway's prompts only as fast as it can serve their answers. Reaction times count from each player's own
 * display, so a later prompt is fair. When prompts wait for too long, the gateway refuses new seats.
 */
final class PromptPacer {
    /** Prompts that wait for this long are later than any burst within the gateway's capacity makes them. */
    private static final long PACING_DELAY_MICROS = 1_000_000;

    private static final long OVERLOAD_DELAY_MICROS = 5_000_000;
    /** Covers the idle time between two rounds of the same players. */
    private static final long REFUSAL_MICROS = 20_000_000;

    private final ServiceClock clock;
    /** The streams with queued prompts, least recently served first. */
    private final LinkedHashSet<ShardStream> streams = new LinkedHashSet<>();

    private long refusingUntil = Long.MIN_VALUE;

    PromptPacer(ServiceClock clock) {
        this.clock = clock;
    }

    void addStream(ShardStream stream) {
        if (stream.sessions.hasQueuedPrompts()) {
            streams.add(stream);
        }
    }

    /** Sends one group of prompts, and returns false if none can be sent now. */
    boolean sendQueuedPrompts() {
        for (int remainingCount = streams.size(); remainingCount > 0; remainingCount--) {
            ShardStream stream = streams.removeFirst();
            boolean ready = stream.sessions.hasQueuedPrompts()
                    && stream.sender.getReplyDelayMicros(clock.readClock()) <= Gateway.MAX_WORK_AGE_MICROS;
            if (ready) {
                if (stream.sessions.getPromptDelayMicros() > OVERLOAD_DELAY_MICROS) {
                    refusingUntil = clock.getServiceTime() + REFUSAL_MICROS;
                }
                stream.sessions.sendQueuedPrompts();
            }
            addStream(stream);
            if (ready) {
                return true;
            }
        }
        return false;
    }

    static boolean isDelayingPrompts(ShardSessions sessions) {
        return sessions.getPromptDelayMicros() > PACING_DELAY_MICROS;
    }

    boolean isRefusingSeats() {
        return clock.getServiceTime() < refusingUntil;
    }
}
