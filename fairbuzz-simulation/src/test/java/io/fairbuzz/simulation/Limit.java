package io.fairbuzz.simulation;

import io.fairbuzz.core.model.RoomSettings;
import java.util.List;

/**
 * The fault combinations that P5 and P7 do not cover, as docs/guarantees.md states them. In each, the service cannot
 * tell its own outage from a slow link, so the player may miss the ruling. All other checks still apply.
 */
enum Limit {
    /** The player had to reconnect, and attempts on other failed endpoints made that take longer than the room waits. */
    FALLBACK_ENDPOINT_FAILED,
    /** The player's node failed again before it had recovered, so the client noticed the outage later than the primary. */
    GATEWAY_FAILED_TWICE,
    /** The player's node was cut off from its clients, and had no other connection. */
    CLIENT_PARTITION_OF_ONE,
    /** The player's node was cut off from its clients, too briefly to notice. That time plus the link's delay exceeded the allowance. */
    BRIEF_CLIENT_PARTITION;

    private static final int MIN_DETECTABLE_CONNECTION_COUNT = 2;
    private static final long PING_AND_SCAN_INTERVAL_MICROS = 2_200_000;
    private static final long MIN_OVERDUE_MICROS = 300_000;
    private static final long RELINK_MICROS = 250_000;

    static Limit findApplicableLimit(AnswerHistory answer, List<Fault> faults) {
        for (Fault fault : faults) {
            if (fault.kind().blocksClients()
                    && fault.endedAt() + ClientSocket.MAX_RETRANSMIT_MICROS + PlayerLink.MAX_ROUND_TRIP_MICROS
                            >= answer.question.requestedAt
                    && hadConnection(answer.player, fault)) {
                long detectedAt =
                        fault.startedAt() + Math.min(fault.getDurationMicros(), computeDetectionMicros(fault));
                long connectionCount = fault.connections().stream()
                        .filter(socket -> socket.replacedAt > detectedAt)
                        .count();
                if (connectionCount < MIN_DETECTABLE_CONNECTION_COUNT) {
                    return CLIENT_PARTITION_OF_ONE;
                }
                long durationMicros = fault.getDurationMicros();
                if (durationMicros < computeDetectionMicros(fault) && durationMicros > computeSpareMicros(answer)) {
                    return BRIEF_CLIENT_PARTITION;
                }
            }
        }
        if (hasGatewayFailedTwice(answer, faults)) {
            return GATEWAY_FAILED_TWICE;
        }
        return wasReconnectDelayed(answer, faults) ? FALLBACK_ENDPOINT_FAILED : null;
    }

    private static boolean hadConnection(PlayerHistory player, Fault fault) {
        return player.sockets.stream()
                .anyMatch(socket -> fault.nodes().contains(socket.node)
                        && fault.overlapsInterval(socket.openedAt, socket.closedAt));
    }

    private static boolean hasGatewayFailedTwice(AnswerHistory answer, List<Fault> faults) {
        for (Fault first : faults) {
            for (Fault second : faults) {
                if (first.startedAt() < second.startedAt()
                        && second.startedAt() < first.endedAt() + RELINK_MICROS
                        && Math.min(first.getDurationMicros(), second.getDurationMicros()) > 500_000
                        && Math.max(first.endedAt(), second.endedAt())
                                > Math.max(answer.question.requestedAt, first.startedAt() + 2_500_000)
                        && answer.player.sockets.stream()
                                .filter(socket ->
                                        socket.welcomedAt < second.startedAt() && socket.closedAt > second.startedAt())
                                .anyMatch(socket -> first.nodes().contains(socket.node)
                                        && second.nodes().contains(socket.node))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static long computeDetectionMicros(Fault fault) {
        return PING_AND_SCAN_INTERVAL_MICROS + Math.max(MIN_OVERDUE_MICROS, fault.peakRoundTripMicros() * 5 / 4);
    }

    private static long computeSpareMicros(AnswerHistory answer) {
        long unusedWindowMicros = answer.question.page.summary().cutoffMicros() - answer.intent.reactionMicros();
        long delayMicros = answer.player.link.kind.maxRoundTripMicros + ClientSocket.MAX_RETRANSMIT_MICROS;
        RoomSettings settings = answer.player.room.settings;
        return Math.min(settings.minAllowanceMicros() + unusedWindowMicros, settings.maxLinkDelayMicros())
                - delayMicros;
    }

    private static boolean wasReconnectDelayed(AnswerHistory answer, List<Fault> faults) {
        PlayerHistory player = answer.player;
        QuestionHistory question = answer.question;
        long lastJoinStartedAt = player.sockets.stream()
                .filter(socket -> socket.welcomedAt < question.requestedAt)
                .mapToLong(socket -> socket.openedAt)
                .max()
                .orElseThrow();
        long delayMicros = 0;
        boolean ownReconnect = false;
        boolean secondFailure =
                faults.stream().mapToLong(Fault::startedAt).distinct().count() > 1;
        for (ClientSocket socket : player.sockets) {
            long attemptEndedAt = Math.min(Math.min(socket.welcomedAt, socket.closedAt), question.ruledAt);
            if (socket.openedAt > lastJoinStartedAt
                    && socket != answer.promptSocket
                    && socket.openedAt < question.ruledAt
                    && faults.stream()
                            .anyMatch(fault -> fault.nodes().contains(socket.node)
                                    && fault.overlapsInterval(socket.openedAt, attemptEndedAt))) {
                delayMicros += attemptEndedAt - socket.openedAt;
                secondFailure |= socket.joinRedirected;
                ownReconnect |= player.reconnectTimes.contains(socket.openedAt);
            }
        }
        // A join takes three round trips. Without a grace, the answer's own round trip must fit as well.
        long roundTripMicros = player.link.kind.maxRoundTripMicros;
        if (ownReconnect) {
            return delayMicros + 4 * roundTripMicros > player.room.settings.minAllowanceMicros();
        }
        return delayMicros > 0
                && secondFailure
                && delayMicros + 3 * roundTripMicros > player.room.settings.maxLinkDelayMicros();
    }
}
