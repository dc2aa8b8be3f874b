package io.fairbuzz.core.gateway;

/**
 * The load of a {@link Gateway}'s thread at one tick.
 *
 * @param busy whether answers or rulings are waiting, so that pings should be postponed as far as their promise allows
 * @param packetsQueued whether packets wait to be passed in; a primary's silence then redirects no player
 * @param delayingJoins whether connections are refused or queued, which extends the timeouts of disconnected players
 * @param refusingJoins whether that may keep a seated player out, so that the extension has no cap
 * @param disturbedMicros for how long before this tick the thread has lacked CPU time or dropped packets, or 0
 */
public record GatewayLoad(
        boolean busy, boolean packetsQueued, boolean delayingJoins, boolean refusingJoins, long disturbedMicros) {
    public static final GatewayLoad IDLE = new GatewayLoad(false, false, false, false, 0);
}
