package io.fairbuzz.loadtest.check;

import io.fairbuzz.loadtest.history.Interruption;

/** Decides whether a player's own link was one that the server promises to wait for. No server fault enters into it. */
final class LinkEligibility {
    static final long MAX_LINK_DELAY_MICROS = 1_000_000;
    private static final long MAX_FREE_SETUP_RTT_MICROS = 900_000;

    private LinkEligibility() {}

    /**
     * Returns whether {@code frameDelayMicros} plus the link's interruptions from the opening until {@code endAt} is at most 1 s, and none of them exceeds {@code max_link_delay_ms}. At an RTT of up to 900 ms, new connections that the service caused are free, and so is one after the player's own close or reset.
     */
    static boolean isEligible(PlayerRound round, long endAt, long frameDelayMicros) {
        long totalMicros = frameDelayMicros;
        int closeCount = 0;
        for (Interruption interruption : round.player().interruptions) {
            long overlapMicros =
                    interruption.computeOverlapMicros(round.question().promptedAt(), endAt);
            if (overlapMicros == 0) {
                continue;
            }
            boolean isFastSetup = interruption.setupRttUs() <= MAX_FREE_SETUP_RTT_MICROS;
            boolean isFree = switch (interruption.cause()) {
                case SERVICE -> isFastSetup;
                case CLOSE -> isFastSetup && ++closeCount == 1;
                case STALL, PROXY_STALL, SILENT_LOSS, ABSENCE -> false;
            };
            if (!isFree) {
                if (interruption.cause() == Interruption.Cause.ABSENCE
                        || interruption.injectedUs() > round.question().room().maxLinkDelayUs) {
                    return false;
                }
                totalMicros += Math.min(overlapMicros, interruption.injectedUs());
            }
        }
        return totalMicros <= MAX_LINK_DELAY_MICROS;
    }
}
