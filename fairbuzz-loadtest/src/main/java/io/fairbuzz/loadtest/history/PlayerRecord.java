package io.fairbuzz.loadtest.history;

import io.fairbuzz.loadtest.workload.Departure;
import io.fairbuzz.loadtest.workload.Draws.Honesty;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The history of one player. Only the player's event loop writes it. */
public final class PlayerRecord {

    public String playerId = "";
    public long playerKey;
    public String link = "";
    public long jitterUs;
    public @Nullable Honesty honesty;

    /** Whether the player joins before round 1. */
    public boolean initial;

    public long joinStartedAt;
    public long welcomeReadAt;

    /** The time from the start of the first join to its welcome, without injected delay. */
    public long joinLagUs;

    /** The time at which the player left, vanished or stopped reading. */
    public long leftAt;

    /** Equals {@link #leftAt}, or precedes it if the player left while trying to reconnect. */
    public long lastConnectedAt;

    /** The time at which close code 1000 was written. */
    public long leaveWrittenAt;

    /** The number of joins that the server refused explicitly because it was overloaded. */
    public int seatRefusalCount;

    /** The number of connection attempts, including the first, and without those for a standby. */
    public int connectionCount;

    public int standbyDialCount;
    public int standbyPromotionCount;

    public record AppliedDeparture(Departure.Kind kind, long startAt, long endAt) {}

    public List<AppliedDeparture> departures = new ArrayList<>(0);

    /** How often, from round 1 on, a due hedge was postponed because of the generator's own read backlog. */
    public int postponedHedgeCount;

    public List<String> protocolErrors = new ArrayList<>(0);
    public List<Interruption> interruptions = new ArrayList<>(0);

    public record DialWait(long startAt, long endAt) {}

    /** The disjoint intervals, in order, in which the generator held a dial of this player while it had no connection. */
    public List<DialWait> dialWaits = new ArrayList<>(0);

    /** In the order of their first frame. */
    public List<RoundRecord> rounds = new ArrayList<>();

    public @Nullable RoundRecord findRound(int round) {
        if (round >= 1 && round <= rounds.size() && rounds.get(round - 1).round == round) {
            return rounds.get(round - 1);
        }
        for (int index = rounds.size() - 1; index >= 0; index--) {
            if (rounds.get(index).round == round) {
                return rounds.get(index);
            }
        }
        return null;
    }

    public RoundRecord getOrCreateRound(int round) {
        RoundRecord record = findRound(round);
        if (record == null) {
            record = new RoundRecord();
            record.round = round;
            rounds.add(record);
        }
        return record;
    }

    /** Call in the order of {@code endAt}. */
    public void recordDialWait(long startAt, long endAt) {
        long mergedStartAt = startAt;
        while (!dialWaits.isEmpty() && dialWaits.getLast().endAt() >= mergedStartAt) {
            mergedStartAt = Math.min(mergedStartAt, dialWaits.removeLast().startAt());
        }
        dialWaits.add(new DialWait(mergedStartAt, endAt));
    }

    public long sumDialWaitMicros(long fromAt, long toAt) {
        return dialWaits.stream()
                .mapToLong(wait -> Math.max(0, Math.min(toAt, wait.endAt()) - Math.max(fromAt, wait.startAt())))
                .sum();
    }

    /** Records a stall that is no service fault. */
    public void recordProxyStall(long startAt, long endAt) {
        interruptions.add(createProxyStall(startAt, endAt));
    }

    /** Records a reset that is no service fault, like the player's own close. A connection and its join take 4 round trips. */
    public void recordProxyReset(long time, long rttMicros) {
        interruptions.add(
                new Interruption(Interruption.Cause.CLOSE, time, time + 4 * rttMicros, 4 * rttMicros, rttMicros));
    }

    /** Call at each welcome. */
    public void endProxyStalls(long time) {
        interruptions.replaceAll(
                interruption -> interruption.cause() == Interruption.Cause.PROXY_STALL && interruption.endAt() > time
                        ? createProxyStall(interruption.startAt(), time)
                        : interruption);
    }

    private static Interruption createProxyStall(long startAt, long endAt) {
        return new Interruption(Interruption.Cause.PROXY_STALL, startAt, endAt, endAt - startAt, 0);
    }

    public boolean wasWelcomedBefore(long time) {
        return welcomeReadAt != 0 && welcomeReadAt < time;
    }

    public boolean hasLeftBefore(long time) {
        return leftAt != 0 && leftAt < time;
    }
}
