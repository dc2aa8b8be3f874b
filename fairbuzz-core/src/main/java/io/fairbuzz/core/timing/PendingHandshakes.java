package io.fairbuzz.core.timing;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The connections that one node has accepted and that have not named a player yet. Every lost player dials the primary's
 * node, so any of them may belong to a player whom a question awaits. Thread-safe.
 */
public final class PendingHandshakes {
    /** A client replaces an older attempt. */
    private static final long MAX_HANDSHAKE_MICROS = 8_000_000;

    /** A connection that ends sooner is a health check, or on a link for which the reconnect allowance has slack. */
    private static final long MIN_ABORTED_HANDSHAKE_MICROS = 100_000;

    /** From the end of an attempt to the acceptance of its successor, on a link of 900 ms with a page load of 0.5 s. */
    private static final long REDIAL_MICROS = 2_500_000;

    private record Handshake(long acceptedAt, long attemptingSince) {}

    /** In order of acceptance. */
    private final SequencedMap<Object, Handshake> handshakesByConnection = new LinkedHashMap<>();

    /** The aborts of the last {@link #REDIAL_MICROS}, at least {@link #MIN_ABORTED_HANDSHAKE_MICROS} apart. */
    private final Deque<Long> abortTimes = new ArrayDeque<>();

    /** A connection that may succeed an aborted one counts from that abort. */
    public synchronized void recordAcceptance(Object connection, long now) {
        handshakesByConnection.put(connection, new Handshake(now, Math.min(now, findOldestAbort(now))));
    }

    /** Records that {@code connection} has sent a join, or a request that is not a player's. */
    public synchronized void recordCompletion(Object connection) {
        handshakesByConnection.remove(connection);
    }

    /** Has no effect after {@link #recordCompletion}. */
    public synchronized void recordClose(Object connection, long now) {
        Handshake aborted = handshakesByConnection.remove(connection);
        if (aborted != null
                && now - aborted.acceptedAt() >= MIN_ABORTED_HANDSHAKE_MICROS
                && (abortTimes.isEmpty() || now - abortTimes.getLast() >= MIN_ABORTED_HANDSHAKE_MICROS)) {
            abortTimes.add(now);
        }
    }

    /** Returns since when a client that may still join has been trying to, or {@link Timeouts#NEVER}. */
    public synchronized long findOldestAttempt(long now) {
        while (!handshakesByConnection.isEmpty()) {
            Handshake oldest = handshakesByConnection.firstEntry().getValue();
            if (now - oldest.acceptedAt() <= MAX_HANDSHAKE_MICROS) {
                return Math.min(oldest.attemptingSince(), findOldestAbort(now));
            }
            handshakesByConnection.pollFirstEntry();
        }
        return findOldestAbort(now);
    }

    private long findOldestAbort(long now) {
        while (!abortTimes.isEmpty() && now - abortTimes.getFirst() > REDIAL_MICROS) {
            abortTimes.removeFirst();
        }
        return abortTimes.isEmpty() ? Timeouts.NEVER : abortTimes.getFirst();
    }
}
