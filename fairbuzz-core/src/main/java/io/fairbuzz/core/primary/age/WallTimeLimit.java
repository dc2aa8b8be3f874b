package io.fairbuzz.core.primary.age;

import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.log.Question;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.primary.commit.CommitPipeline;
import io.fairbuzz.core.timing.QuestionAge;
import io.fairbuzz.core.timing.ServiceClock;
import io.fairbuzz.core.timing.Timeouts;

/**
 * The limit on the time for which one question is open under running primaries. Each primary logs that time at
 * intervals, and the next one continues from the last record. Times are service times, so pauses do not count.
 */
public final class WallTimeLimit {
    /** Most questions close before their first record. */
    private static final long MARK_INTERVAL_MICROS = 5_000_000;

    /** After one failover, others may follow sooner than {@link #MARK_INTERVAL_MICROS}. */
    private static final long INHERITED_MARK_INTERVAL_MICROS = 500_000;

    /** A new primary leaves the gateways this long to replay the answers that they hold. */
    private static final long MIN_REMAINING_MICROS = 2_000_000;

    /** A prompt that a fault has repeated starts the window again, so the limit covers two windows and this time for the fault. */
    private static final long REPEATED_WINDOW_MARGIN_MICROS = 20_000_000;

    private final String roomId;
    private final int question;
    private final CommitPipeline pipeline;
    private final ServiceClock clock;
    private final long markIntervalMicros;
    private final long openedAt;
    private final long limitAt;
    private final long marginMicros;
    private long nextMarkAt;

    public WallTimeLimit(
            String roomId,
            RoomSettings settings,
            Question question,
            QuestionAge age,
            CommitPipeline pipeline,
            ServiceClock clock) {
        long serviceTime = clock.getServiceTime();
        long limitMicros = question.getSettings().answerWindowMicros()
                + settings.maxLinkDelayMicros()
                + Math.max(
                        Timeouts.WALL_TIME_LIMIT_MICROS,
                        question.getSettings().answerWindowMicros() + REPEATED_WINDOW_MARGIN_MICROS);
        this.roomId = roomId;
        this.question = question.getNumber();
        this.pipeline = pipeline;
        this.clock = clock;
        this.markIntervalMicros = age.inherited() ? INHERITED_MARK_INTERVAL_MICROS : MARK_INTERVAL_MICROS;
        this.openedAt = serviceTime - age.servedMicros();
        this.limitAt = Math.max(openedAt + limitMicros, serviceTime + MIN_REMAINING_MICROS);
        this.marginMicros = Timeouts.REJOIN_MICROS
                + Timeouts.RECONNECT_ALLOWANCE_MICROS
                + Timeouts.MAX_BACKOFF_MICROS
                + 2 * Timeouts.getReconnectExtensionMicros(settings.minAllowanceMicros());
        this.nextMarkAt = serviceTime + markIntervalMicros;
    }

    public boolean isReached() {
        return clock.getServiceTime() >= limitAt;
    }

    public long getRemainingMicros() {
        return limitAt - clock.getServiceTime();
    }

    /** Returns the time until one join, followed by the reconnect wait of a failover, could reach the limit. Negative afterward. */
    public long getMicrosUntilMargin() {
        return getRemainingMicros() - marginMicros;
    }

    /** Logs the served time if that is due. Returns the microseconds until the next record or the limit. */
    public long proposeDueMark() {
        long serviceTime = clock.getServiceTime();
        if (serviceTime >= nextMarkAt) {
            nextMarkAt = serviceTime + markIntervalMicros;
            pipeline.proposeRecord(new LogRecord.MarkServedTime(roomId, question, serviceTime - openedAt));
        }
        return Math.min(nextMarkAt, limitAt) - serviceTime;
    }
}
