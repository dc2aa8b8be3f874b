package io.fairbuzz.core.primary;

import io.fairbuzz.core.timing.ServiceClock;
import io.fairbuzz.core.timing.Timeouts;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Limits for how long one question awaits one player, over all of that player's connections. Both limits count from the
 * start of the round on this primary.
 *
 * <ul>
 *   <li>The reconnect budget follows the latest ordinary deadline. A fault of the player's gateway starts it again.
 *   <li>A player who has ended their session is awaited only until their ordinary deadline. One who may have been
 *       cut off instead is also awaited for as long as a new join takes.
 * </ul>
 */
final class WaitLimits {
    /** A limit whose clock has stopped just short of it is checked at this interval. */
    static final long MIN_CHECK_INTERVAL_MICROS = 25_000;

    private final Roster roster;
    private final ServiceClock clock;
    private final Consumer<Player> refreshAwaited;
    private final long startedAt;
    /** The players whose timers have been set from {@link #cutoffMicros}. */
    private final Set<Player> limitedPlayers = new LinkedHashSet<>();

    private long cutoffMicros;
    /** Whether the budget of a player without a gateway fault or a presumed fault is used up. */
    private boolean budgetEnded;

    /** {@code refreshAwaited} is called for each player for whom {@link #permitsWait} may have changed. */
    WaitLimits(Roster roster, ServiceClock clock, long cutoffMicros, Consumer<Player> refreshAwaited) {
        this.roster = roster;
        this.clock = clock;
        this.cutoffMicros = cutoffMicros;
        this.refreshAwaited = refreshAwaited;
        this.startedAt = clock.readClock();
    }

    /** Returns whether {@code player} may still be awaited, and sets their timer to the end of a running limit. */
    boolean permitsWait(Player player) {
        player.presence.recordMissedReset(roster.monitor.massDisconnectAt);
        long reloadAllowanceMicros = player.presence.getReloadAllowanceMicros();
        if (!budgetEnded && reloadAllowanceMicros == Timeouts.NEVER) {
            return true;
        }
        long now = clock.readClock();
        long since = Math.max(startedAt, player.findLastGatewayFault());
        long remainingMicros = roster.monitor.confirmation.checkWait(
                player.presence.computeRemainingMicros(getBudgetMicros(), since, roster.getMaxPresumedMicros(), now),
                now);
        if (reloadAllowanceMicros != Timeouts.NEVER) {
            long elapsedMicros = roster.monitor.reloadClock.getElapsedMicros(startedAt, now);
            remainingMicros = Math.min(
                    remainingMicros,
                    Math.max(
                            cutoffMicros + reloadAllowanceMicros - elapsedMicros,
                            player.presence.getRemainingMinWaitMicros(roster.monitor.reloadClock, now)));
        }
        if (remainingMicros > 0) {
            limitedPlayers.add(player);
            player.timer.scheduleNoLaterThan(now + Math.max(remainingMicros, MIN_CHECK_INTERVAL_MICROS));
        }
        return remainingMicros > 0;
    }

    /** Applies a fallen cutoff and the end of the budget. Returns the time of the next check. */
    long checkLimits(long currentCutoffMicros, long now) {
        if (currentCutoffMicros != cutoffMicros) {
            cutoffMicros = currentCutoffMicros;
            List.copyOf(limitedPlayers).forEach(refreshAwaited);
        }
        if (budgetEnded) {
            return Timeouts.NEVER;
        }
        long remainingMicros = roster.monitor.confirmation.checkWait(
                getBudgetMicros() - roster.monitor.reconnectClock.getElapsedMicros(startedAt, now), now);
        if (remainingMicros > 0) {
            return now + Math.max(remainingMicros, MIN_CHECK_INTERVAL_MICROS);
        }
        budgetEnded = true;
        roster.listMembers().forEach(refreshAwaited);
        return Timeouts.NEVER;
    }

    private long getBudgetMicros() {
        return cutoffMicros
                + roster.settings.maxLinkDelayMicros()
                + Timeouts.RECONNECT_BUDGET_MICROS
                + 2 * Timeouts.getReconnectExtensionMicros(roster.settings.minAllowanceMicros());
    }
}
