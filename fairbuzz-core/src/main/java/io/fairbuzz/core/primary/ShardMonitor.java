package io.fairbuzz.core.primary;

import io.fairbuzz.core.link.GatewayStatus;
import io.fairbuzz.core.timing.PathClock;
import io.fairbuzz.core.timing.SilenceMonitor;
import io.fairbuzz.core.timing.Timeouts;
import java.util.Collection;

/** Records on the shard's clock the disturbances that can keep any disconnected player from joining. */
final class ShardMonitor {
    private final PathClock clock;
    /** The seated players who are not away. */
    private int presentPlayerCount;

    private long checkedAt;

    /** A new primary follows a failover that ends at {@code now}. */
    ShardMonitor(PathClock clock, long now) {
        this.clock = clock;
        this.checkedAt = now;
        clock.recordDisturbance(now - Timeouts.ASSUMED_FAILOVER_MICROS, now);
    }

    void addPresentPlayers(int count) {
        presentPlayerCount += count;
    }

    /** Records the time since the last call if an endpoint delays joins, or if no endpoint hears any client. */
    void checkEndpoints(Collection<GatewayStatus> statuses, boolean acceptingPlayers, long now) {
        boolean joinsDelayed = !acceptingPlayers;
        boolean anyClientHeard = false;
        boolean severalPlayersUnheard = presentPlayerCount > 1;
        boolean answersDelayed = false;
        for (GatewayStatus status : statuses) {
            SilenceMonitor.Reception reception = status.reception();
            joinsDelayed |= status.delayingJoins();
            anyClientHeard |=
                    reception == SilenceMonitor.Reception.NORMAL || reception == SilenceMonitor.Reception.PARTIAL;
            severalPlayersUnheard |= reception == SilenceMonitor.Reception.NONE;
            answersDelayed |= status.delayingPrompts()
                    || reception == SilenceMonitor.Reception.PARTIAL
                    || reception == SilenceMonitor.Reception.NONE;
        }
        if (joinsDelayed || (!anyClientHeard && severalPlayersUnheard)) {
            clock.recordDisturbance(checkedAt, now);
        } else if (answersDelayed) {
            // The gateway stops its own clocks. This excuses the answers that arrive through another gateway.
            clock.recordDisturbance(now, now);
        }
        checkedAt = now;
    }
}
