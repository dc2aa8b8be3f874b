package io.fairbuzz.core.primary;

import io.fairbuzz.core.timing.ServiceClock;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Times the players who have lost a connection, on service time. */
final class AbsenceTimers {
    /** No grace ends until orphaned players have stopped returning for this long, because joins may be backlogged. */
    private static final long JOIN_BACKLOG_MICROS = 2_000_000;

    private static final long SEAT_EXPIRY_MICROS = 300_000_000;

    private final ServiceClock serviceClock;
    private final Set<Player> reconnecting = new LinkedHashSet<>();

    /** Away players without a connection, with the expiry of their seats, earliest first. */
    private final LinkedHashMap<Player, Long> seatExpiries = new LinkedHashMap<>();

    private long graceRestartedAt = Long.MIN_VALUE;
    private long backlogEndsAt = Long.MIN_VALUE;

    AbsenceTimers(ServiceClock serviceClock) {
        this.serviceClock = serviceClock;
    }

    void trackPlayer(Player player, boolean isReconnecting, boolean isAbandoned) {
        if (isReconnecting) {
            reconnecting.add(player);
        } else {
            reconnecting.remove(player);
        }
        if (isAbandoned) {
            seatExpiries.putIfAbsent(player, serviceClock.getServiceTime() + SEAT_EXPIRY_MICROS);
        } else {
            seatExpiries.remove(player);
        }
    }

    void recordOrphanReturn() {
        backlogEndsAt = serviceClock.getServiceTime() + JOIN_BACKLOG_MICROS;
    }

    boolean isBacklogged() {
        return serviceClock.getServiceTime() < backlogEndsAt;
    }

    void expireTimers(boolean acceptingPlayers) {
        long serviceTime = serviceClock.getServiceTime();
        if (!acceptingPlayers) {
            graceRestartedAt = serviceTime;
        }
        boolean backlogged = isBacklogged();
        List<Player> expired = new ArrayList<>();
        for (Player player : reconnecting) {
            if (player.isReconnectOverdue(serviceTime, graceRestartedAt, backlogged)) {
                expired.add(player);
            }
        }
        expired.forEach(Player::endReconnectWait);
        while (!seatExpiries.isEmpty() && seatExpiries.firstEntry().getValue() <= serviceTime) {
            seatExpiries.pollFirstEntry().getKey().releaseSeat();
        }
    }
}
