package io.fairbuzz.core.primary;

import io.fairbuzz.core.stream.GatewayStatus;
import io.fairbuzz.core.timing.EndpointFailures;
import io.fairbuzz.core.timing.PathClock;
import io.fairbuzz.core.timing.SilenceMonitor;
import io.fairbuzz.core.timing.Timeouts;
import java.util.Collection;

/** Records on the shard's clock the disturbances that can keep any disconnected player from joining. */
final class ShardMonitor {
    // This many disconnects within this time, plus one for each such number of players, are the failure of an endpoint.
    private static final int MASS_DISCONNECT_COUNT = 2;
    private static final int PLAYERS_PER_USUAL_DISCONNECT = 20;
    private static final long MASS_DISCONNECT_MICROS = 500_000;

    final EndpointFailures failures = new EndpointFailures();

    private final PathClock clock;
    /** The seated players who are not away. */
    private int presentPlayerCount;

    private long checkedAt;

    private long disconnectsCountedUntil = Long.MIN_VALUE;
    private int disconnectCount;
    private int impairedGatewayCount;

    /** A new primary follows a failover that ends at {@code now}. */
    ShardMonitor(PathClock clock, long now) {
        this.clock = clock;
        this.checkedAt = now;
        clock.recordDisturbance(now - Timeouts.ASSUMED_FAILOVER_MICROS, now);
    }

    void addPresentPlayers(int count) {
        presentPlayerCount += count;
    }

    void recordDisconnect(long now) {
        if (now > disconnectsCountedUntil) {
            disconnectsCountedUntil = now + MASS_DISCONNECT_MICROS;
            disconnectCount = 0;
        }
        if (++disconnectCount >= MASS_DISCONNECT_COUNT + presentPlayerCount / PLAYERS_PER_USUAL_DISCONNECT) {
            failures.recordFailure(now);
            clock.recordDisturbance(now, now);
        }
    }

    /** Records the time since the last call if an endpoint delays joins, or if no endpoint hears any client. */
    void checkEndpoints(Collection<GatewayStatus> statuses, boolean acceptingPlayers, long now) {
        boolean joinsDelayed = !acceptingPlayers;
        boolean anyClientHeard = false;

        boolean promptsDelayed = false;
        int impairedCount = 0;
        for (GatewayStatus status : statuses) {
            SilenceMonitor.Reception reception = status.reception();
            joinsDelayed |= status.delayingJoins();
            anyClientHeard |=
                    reception == SilenceMonitor.Reception.NORMAL || reception == SilenceMonitor.Reception.PARTIAL;

            promptsDelayed |= status.delayingPrompts();
            impairedCount +=
                    reception == SilenceMonitor.Reception.PARTIAL || reception == SilenceMonitor.Reception.NONE ? 1 : 0;
        }
        if (impairedCount > impairedGatewayCount) {
            failures.recordFailure(now);
        }
        impairedGatewayCount = impairedCount;
        if (joinsDelayed || (!anyClientHeard && presentPlayerCount > 0)) {
            clock.recordDisturbance(checkedAt, now);
        } else if (promptsDelayed || impairedCount > 0) {
            // The gateway stops its own clocks. This stops them for the answers that arrive through another gateway.
            clock.recordDisturbance(now, now);
        }
        checkedAt = now;
    }
}
