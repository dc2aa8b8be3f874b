package io.fairbuzz.core.primary;

import io.fairbuzz.core.timing.ServiceClock;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Times the players who have lost a connection, on service time. */
final class AbsenceTimers {

    private static final long SEAT_EXPIRY_MICROS = 300_000_000;

    private final ServiceClock serviceClock;
    private final Set<Player> reconnecting = new LinkedHashSet<>();

    /** Away players without a connection, with the expiry of their seats, earliest first. */
    private final LinkedHashMap<Player, Long> seatExpiries = new LinkedHashMap<>();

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

    void expireTimers(long now) {
        long serviceTime = serviceClock.getServiceTime();
        List<Player> expired = new ArrayList<>();
        for (Player player : reconnecting) {
            if (player.isReconnectOverdue(now)) {
                expired.add(player);
            }
        }
        expired.forEach(Player::endReconnectWait);
        while (!seatExpiries.isEmpty() && seatExpiries.firstEntry().getValue() <= serviceTime) {
            seatExpiries.pollFirstEntry().getKey().releaseSeat();
        }
    }
}
