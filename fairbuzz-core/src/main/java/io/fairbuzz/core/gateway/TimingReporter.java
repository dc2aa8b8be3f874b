package io.fairbuzz.core.gateway;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.timing.RemoteReading;
import org.jspecify.annotations.Nullable;

/** Sends the measurements of one connection that the primary needs to judge an answer on another. */
final class TimingReporter {
    private static final long MIN_REPORTED_CHANGE_MICROS = 10_000;
    private static final long MIN_REPORTED_PROMPT_DELAY_MICROS = 5_000;

    private final int handle;
    private final ControlPings controlPings;
    private final StreamSender stream;

    /** 0 until the current stream has had a report. */
    private long reportedRoundTripMicros;

    TimingReporter(int handle, ControlPings controlPings, StreamSender stream) {
        this.handle = handle;
        this.controlPings = controlPings;
        this.stream = stream;
    }

    /** Call after a join. {@code delivery} is the connection's last prompt. */
    void replayReports(@Nullable PromptDelivery delivery, long now) {
        reportedRoundTripMicros = 0;
        reportRoundTrip();
        if (delivery != null && !delivery.question.closed) {
            stream.sendMessage(new GatewayMessage.ReportQuestionAge(
                    handle, delivery.question.getNumber(), now - delivery.question.receivedAt));
            reportFanOut(delivery.question);
        }
    }

    /** A primary of a term in between may have prompted before a late fan-out, so only the next term gets the report. */
    private void reportFanOut(GatewayQuestion question) {
        if (question.openingTerm > 0 && question.openingTerm + 1 == stream.getTerm()) {
            long startedEarliest = convertTime(question.fanOutStartedAt);
            if (startedEarliest != RemoteReading.NONE) {
                stream.sendMessage(new GatewayMessage.ReportFanOut(handle, question.getNumber(), startedEarliest));
            }
        }
    }

    /** Call after each prompt of a fan-out. The gateway's first one shortens the prompt delays of the room's players on other gateways. */
    void reportFirstPrompt(GatewayQuestion question) {
        if (!question.fanOutSent) {
            question.fanOutSent = true;
            long sentEarliest = convertTime(question.firstSentAt);
            if (sentEarliest != RemoteReading.NONE
                    && question.getFanOutDelayMicros(question.firstSentAt) >= MIN_REPORTED_PROMPT_DELAY_MICROS) {
                stream.deferMessage(new GatewayMessage.ReportFirstPrompt(handle, question.getNumber(), sentEarliest));
            }
        }
    }

    /** Returns a lower bound on the primary's clock at {@code time}, or {@link RemoteReading#NONE} if it cannot be reported. */
    private long convertTime(long time) {
        return time == RemoteReading.NONE || stream.getProtocolVersion() < NodeProtocol.VERSION_6
                ? RemoteReading.NONE
                : stream.getMinPrimaryReading(time);
    }

    /** Call after a control pong. */
    void reportRoundTrip() {
        long micros = Math.max(1, controlPings.getMinSampleMicros());
        boolean changed = reportedRoundTripMicros == 0
                || Math.abs(micros - reportedRoundTripMicros) >= MIN_REPORTED_CHANGE_MICROS;
        if (changed && controlPings.hasSample()) {
            reportedRoundTripMicros = micros;
            stream.sendMessage(new GatewayMessage.ReportRoundTrip(handle, micros));
        }
    }

    /** Call before the detach. {@code delivery} is the connection's last prompt. */
    void reportDisplay(@Nullable PromptDelivery delivery, long now) {
        if (delivery != null && delivery.displayed && !delivery.question.closed) {
            stream.sendMessage(new GatewayMessage.ReportDisplay(
                    handle, delivery.question.getNumber(), Math.max(0, now - delivery.displayedLatest)));
        }
    }
}
