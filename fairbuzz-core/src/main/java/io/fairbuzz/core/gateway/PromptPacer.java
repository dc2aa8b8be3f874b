package io.fairbuzz.core.gateway;

import io.fairbuzz.core.timing.LeakyBucket;
import io.fairbuzz.core.timing.ServiceClock;
import java.util.LinkedHashSet;

/**
 * Sends a gateway's prompts only as fast as it can serve their answers. Reaction times count from each player's own
 * display, so a later prompt is fair. When prompts wait for too long, the gateway refuses new seats. See
 * journal/decisions/prompt-pacing.md.
 */
final class PromptPacer {
    /** Prompts that wait for this long are later than any burst within the gateway's capacity makes them. */
    private static final long PACING_DELAY_MICROS = 1_000_000;

    private static final long OVERLOAD_DELAY_MICROS = 5_000_000;
    /** Covers the idle time between two rounds of the same players. */
    private static final long REFUSAL_MICROS = 20_000_000;

    /** The answer and the ruling cost several times as much as the prompt, so prompts get only this share of the time. */
    private static final int DUTY_PERCENT = 40;

    /** Lets prompts that take 20 ms leave at once. It exceeds the tick interval, so pacing needs no wake-up of its own. */
    private static final long CREDIT_MICROS = 20_000 * 100 / DUTY_PERCENT;

    /** An older prompt is not held back to prevent a backlog, only to clear one. */
    private static final long MAX_DUTY_DELAY_MICROS = 300_000;

    /** With fewer players, the share lowers no lag, and the later prompts leave fewer winners verified. */
    private static final int MIN_PACED_CONNECTION_COUNT = 5_000;

    private final ServiceClock clock;
    private final LeakyBucket promptTime = new LeakyBucket(2 * CREDIT_MICROS);
    /** The streams with queued prompts, least recently served first. */
    private final LinkedHashSet<ShardStream> streams = new LinkedHashSet<>();

    private long refusingUntil = Long.MIN_VALUE;

    private boolean limitingDuty;

    PromptPacer(ServiceClock clock) {
        this.clock = clock;
    }

    void setMainConnectionCount(int count) {
        limitingDuty = count >= MIN_PACED_CONNECTION_COUNT;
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
            long now = clock.readClock();
            boolean ready = stream.sessions.hasQueuedPrompts()
                    && !stream.sender.replyBacklog.updateHold(now)
                    && (!limitingDuty
                            || promptTime.getLevel(now) <= CREDIT_MICROS
                            || stream.sessions.getPromptDelayMicros() >= MAX_DUTY_DELAY_MICROS);
            if (ready) {
                if (stream.sessions.getPromptDelayMicros() > OVERLOAD_DELAY_MICROS) {
                    refusingUntil = clock.getServiceTime() + REFUSAL_MICROS;
                }
                stream.sessions.sendQueuedPrompts();
                promptTime.addCost((clock.readClock() - now) * 100 / DUTY_PERCENT, now);
            }
            addStream(stream);
            if (ready) {
                return true;
            }
        }
        return false;
    }

    boolean hasQueuedPrompts() {
        return !streams.isEmpty();
    }

    static boolean isDelayingPrompts(ShardSessions sessions) {
        return sessions.getPromptDelayMicros() > PACING_DELAY_MICROS;
    }

    boolean isRefusingSeats() {
        return clock.getServiceTime() < refusingUntil;
    }
}
