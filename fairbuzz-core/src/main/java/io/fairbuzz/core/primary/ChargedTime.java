package io.fairbuzz.core.primary;

import io.fairbuzz.core.link.LinkTimeouts;
import org.jspecify.annotations.Nullable;

/**
 * The part of the open question's age that counts against one player: the deadline and the lower bound of their next
 * connection start that long ago. Only time lost to the service is subtracted, so reconnecting gains nothing.
 */
final class ChargedTime {
    private static final long NEVER = Long.MAX_VALUE;

    /** A connection's measurement omits the time of its join, which a client could otherwise collect without limit. */
    private static final int MAX_DETACH_COUNT = 3;

    private final PrimaryContext context;

    /** Valid only if it follows the opening of the question. */
    private long startedAt = Long.MIN_VALUE;

    /** The reading of {@link OutageClock#getLostMicros} that {@link #startedAt} includes. */
    private long creditedLostMicros;

    // The outage of this player's own gateway.
    private long outageStartedAt;
    private long outageEndsAt = Long.MIN_VALUE;

    private int detachQuestion;
    private int detachCount;

    ChargedTime(PrimaryContext context) {
        this.context = context;
    }

    long getMicros(Round round, long now) {
        boolean adjusted = startedAt > round.getOpenedLatest();
        long lostMicros =
                context.outages.getLostMicros() - (adjusted ? creditedLostMicros : round.getLostMicrosAtOpening());
        long ageMicros = now - (adjusted ? startedAt : round.getOpenedLatest());
        return Math.max(0, ageMicros - LinkTimeouts.addRetryDelay(lostMicros));
    }

    /** Lowers the charged time to a gateway's measurement. */
    void limitTo(long maxMicros, Round round, long now) {
        startedAt = now - Math.clamp(maxMicros, 0, getMicros(round, now));
        creditedLostMicros = context.outages.getLostMicros();
    }

    /** Carries the measurement of an ended connection over to the next one. */
    void applyDetach(long promptAgeMicros, Round round, long now) {
        detachCount = detachQuestion == round.getNumber() ? detachCount + 1 : 1;
        detachQuestion = round.getNumber();
        if (detachCount <= MAX_DETACH_COUNT) {
            limitTo(promptAgeMicros, round, now);
        }
    }

    /** Stops the charge from {@code since} until the player has returned. */
    void startOutage(long since, long now) {
        outageStartedAt = isInOutage(now) ? Math.min(outageStartedAt, since) : since;
        outageEndsAt = NEVER;
    }

    /** Records that the player was still served at {@code servedAt}. */
    void postponeOutageStart(long servedAt) {
        outageStartedAt = Math.max(outageStartedAt, servedAt);
    }

    /** Subtracts the outage up to {@code now}. */
    void creditOutage(@Nullable Round round, long now) {
        if (round != null) {
            long outageMicros = now - Math.max(outageStartedAt, round.getOpenedLatest());
            limitTo(getMicros(round, now) - outageMicros, round, now);
        }
        outageStartedAt = now;
    }

    /** Does nothing if the outage ends earlier. */
    void endOutage(long endsAt) {
        outageEndsAt = Math.min(outageEndsAt, endsAt);
    }

    boolean isInOutage(long now) {
        return now < outageEndsAt;
    }

    boolean isAwaitingReturn() {
        return outageEndsAt == NEVER;
    }
}
