package io.fairbuzz.loadtest.history;

/**
 * An interval in which a player had no working connection. That of a reconnection ends with its welcome.
 *
 * @param injectedUs the link delay of the new connection's setup and join, or the RTT of a stalled link
 * @param setupRttUs the highest RTT, without jitter, during the new connection's setup
 */
public record Interruption(Cause cause, long startAt, long endAt, long injectedUs, long setupRttUs) {
    public enum Cause {
        /** The player's link delivered nothing. */
        STALL,
        /** A proxy held one connection, in a stall that is no service fault. The next welcome ends it early. */
        PROXY_STALL,
        /** The player's connection ended without a FIN or a RST. */
        SILENT_LOSS,
        /** The player closed or reset the connection. */
        CLOSE,
        /** The service ended the connection or fell silent. */
        SERVICE,
        /** The player had left or vanished, and came back. */
        ABSENCE
    }

    public static Interruption ofStall(long startAt, long endAt, long injectedUs) {
        return new Interruption(Cause.STALL, startAt, endAt, injectedUs, 0);
    }

    public long computeOverlapMicros(long fromAt, long toAt) {
        return Math.max(0, Math.min(toAt, endAt) - Math.max(fromAt, startAt));
    }
}
