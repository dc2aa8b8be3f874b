package io.fairbuzz.core.timing;

import java.util.function.LongUnaryOperator;

/**
 * The last events on a set of client connections. Each is a clock reading, or {@link RemoteReading#NONE}.
 *
 * @param heardAt a frame completed a round trip
 * @param departedAt the last answered ping was sent on a connection that has ended in a way that no proxy causes. The close
 *     itself proves less, because it also arrives while the downlink is stalled
 * @param lostAt a connection was found silent, or ended in any other way
 */
public record ClientActivity(long heardAt, long departedAt, long lostAt) {
    public static final ClientActivity NONE =
            new ClientActivity(RemoteReading.NONE, RemoteReading.NONE, RemoteReading.NONE);

    /** Returns the later of each time. */
    public ClientActivity mergeWith(ClientActivity other) {
        return new ClientActivity(
                Math.max(heardAt, other.heardAt),
                Math.max(departedAt, other.departedAt),
                Math.max(lostAt, other.lostAt));
    }

    /** Returns these times on another clock. */
    public ClientActivity convertTimes(LongUnaryOperator conversion) {
        LongUnaryOperator convertTime = time -> time == RemoteReading.NONE ? time : conversion.applyAsLong(time);
        return new ClientActivity(
                convertTime.applyAsLong(heardAt), convertTime.applyAsLong(departedAt), convertTime.applyAsLong(lostAt));
    }

    /** Returns whether the last client that was heard has departed, after a round trip that followed every loss. That nobody is heard is then no sign of an outage. */
    public boolean endsWithDeparture() {
        return departedAt > lostAt
                && departedAt + Timeouts.MAX_PING_INTERVAL_MICROS + Timeouts.SLOW_LINK_MICROS >= heardAt;
    }
}
