package io.fairbuzz.core.gateway;

import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.timing.DelayFlags;
import io.fairbuzz.core.timing.RemoteReading;
import io.fairbuzz.core.timing.Timeouts;

/** One question of one room, as a gateway knows it. It outlives its ruling, so it does not hold the prompt's text. */
final class GatewayQuestion {
    private final int number;
    final String stamp;
    final long answerWindowMicros;
    final long receivedAt;

    /** Precedes the question's first prompt on any gateway; {@link RemoteReading#NONE} before protocol version 3. */
    final long fanOutStartedAt;

    /** Precedes this gateway's first prompt. */
    long firstSentAt = Timeouts.NEVER;

    /** Whether a prompt of the primary's fan-out has left this gateway. */
    boolean fanOutSent;
    /** The term of the primary that opened the question, if {@link #fanOutStartedAt} is from that primary; otherwise 0. */
    long openingTerm;
    /** The collection limit. */
    long cutoffMicros;

    /** For how long after its prompt a connection must not be told {@link #cutoffMicros}. */
    long cutoffHoldMicros;
    /** The groups of its prompts that wait to be sent. */
    int queuedGroupCount;

    boolean closed;

    GatewayQuestion(int number, String stamp, long answerWindowMicros, long receivedAt, long fanOutStartedAt) {
        this.number = number;
        this.stamp = stamp;
        this.answerWindowMicros = answerWindowMicros;
        this.receivedAt = receivedAt;
        this.fanOutStartedAt = fanOutStartedAt;
        this.cutoffMicros = answerWindowMicros;
    }

    /** Returns the longest possible time from the start of the fan-out to {@code time}, or {@link Durations#UNKNOWN}. */
    long getFanOutDelayMicros(long time) {
        return fanOutStartedAt == RemoteReading.NONE ? Durations.UNKNOWN : Math.max(0, time - fanOutStartedAt);
    }

    /** The time for which this gateway then queues a prompt is no stall. */
    boolean wasStalled() {
        return getFanOutDelayMicros(receivedAt) > DelayFlags.MAX_PROMPT_TRANSIT_MICROS;
    }

    int getNumber() {
        return number;
    }
}
