package io.fairbuzz.simulation;

/** Until when a proxy holds each direction of client traffic. */
final class ProxyStall {
    enum Direction {
        BOTH,
        UPLINK,
        DOWNLINK
    }

    long uplinkUntil;
    long downlinkUntil;

    boolean isActive(long now) {
        return Math.max(uplinkUntil, downlinkUntil) > now;
    }

    void extendStall(Direction direction, long endAt) {
        if (direction != Direction.DOWNLINK) {
            uplinkUntil = Math.max(uplinkUntil, endAt);
        }
        if (direction != Direction.UPLINK) {
            downlinkUntil = Math.max(downlinkUntil, endAt);
        }
    }
}
