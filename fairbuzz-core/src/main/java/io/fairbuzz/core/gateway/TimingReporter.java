package io.fairbuzz.core.gateway;

import io.fairbuzz.core.stream.GatewayMessage;
import org.jspecify.annotations.Nullable;

/** Sends the measurements of one connection that the primary needs to judge an answer on another. */
final class TimingReporter {
    private static final long MIN_REPORTED_CHANGE_MICROS = 10_000;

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
        }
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
