package io.fairbuzz.simulation;

import java.util.List;

/**
 * The fault combinations that P5 and P7 do not cover, as docs/guarantees.md states them. In each, the service cannot
 * tell its own outage from a slow link, so the player may miss the ruling. All other checks still apply.
 */
enum Limit {
    /** The player had to reconnect, and a second fault at the endpoints made that take longer than the room waits. */
    FALLBACK_ENDPOINT_FAILED,
    /** The player's node was cut off from its clients, and had too few of them to notice. */
    CLIENT_PARTITION_OF_FEW,
    /** The player's node was cut off from its clients, too briefly to notice. That time plus the link's delay exceeded the allowance. */
    BRIEF_CLIENT_PARTITION;

    private static final int MIN_DETECTABLE_CONNECTION_COUNT = 4;
    private static final long DETECTION_MICROS = 2_500_000;

    static Limit findApplicableLimit(AnswerHistory answer, List<Fault> faults) {
        for (Fault fault : faults) {
            if (fault.kind().blocksClients()
                    && fault.endedAt() + ClientSocket.MAX_RETRANSMIT_MICROS + PlayerLink.MAX_ROUND_TRIP_MICROS
                            >= answer.question.requestedAt
                    && hadConnection(answer.player, fault)) {
                if (fault.connectionCount() < MIN_DETECTABLE_CONNECTION_COUNT) {
                    return CLIENT_PARTITION_OF_FEW;
                }
                long durationMicros = fault.endedAt() - fault.startedAt();
                if (durationMicros < DETECTION_MICROS && durationMicros > computeSpareMicros(answer)) {
                    return BRIEF_CLIENT_PARTITION;
                }
            }
        }
        return wasReconnectDelayed(answer, faults) ? FALLBACK_ENDPOINT_FAILED : null;
    }

    private static boolean hadConnection(PlayerHistory player, Fault fault) {
        return player.sockets.stream()
                .anyMatch(socket -> fault.nodes().contains(socket.node)
                        && fault.overlapsInterval(socket.openedAt, socket.closedAt));
    }

    private static long computeSpareMicros(AnswerHistory answer) {
        long unusedWindowMicros = answer.question.page.summary().cutoffMicros() - answer.intent.reactionMicros();
        long delayMicros = answer.player.link.kind.maxRoundTripMicros + ClientSocket.MAX_RETRANSMIT_MICROS;
        return answer.player.room.settings.minAllowanceMicros() + unusedWindowMicros - delayMicros;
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
        for (ClientSocket socket : player.sockets) {
            long attemptEndedAt = Math.min(Math.min(socket.welcomedAt, socket.closedAt), question.ruledAt);
            if (socket.openedAt > lastJoinStartedAt
                    && socket != answer.promptSocket
                    && socket.openedAt < question.ruledAt
                    && faults.stream()
                            .anyMatch(fault -> fault.nodes().contains(socket.node)
                                    && fault.overlapsInterval(socket.openedAt, attemptEndedAt))) {
                delayMicros += attemptEndedAt - socket.openedAt;
                ownReconnect |= player.reconnectTimes.contains(socket.openedAt);
            }
        }
        // A join takes three round trips. Without a grace, the answer's own round trip must fit as well.
        long roundTripMicros = player.link.kind.maxRoundTripMicros;
        if (ownReconnect) {
            return delayMicros + 4 * roundTripMicros > player.room.settings.minAllowanceMicros();
        }
        return delayMicros > 0
                && faults.stream().mapToLong(Fault::startedAt).distinct().count() > 1
                && delayMicros + 3 * roundTripMicros > player.room.settings.maxLinkDelayMicros();
    }
}
