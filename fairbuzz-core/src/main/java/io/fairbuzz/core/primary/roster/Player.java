package io.fairbuzz.core.primary.roster;

import io.fairbuzz.core.timing.TimerQueue;
import io.fairbuzz.core.wait.PlayerWait;
import java.util.List;
import java.util.function.Consumer;

/** A seated player on the primary, or one connection of a spectator. */
public final class Player implements Member {
    public final String id;
    public final boolean spectator;
    public final PlayerWait<Attachment> wait;

    // The seat as last proposed.
    public long sessionHash;
    public boolean away;
    boolean sessionEnded;
    boolean lostToFault;
    public boolean removed;

    /** Whether the seat is given up only after one reconnect allowance, because a proxy may have sent the leave. */
    boolean leavePending;

    /** Whether the session has stated its leave on some connection, and has opened none since. */
    boolean leaveStated;

    /** The latest time at which the session's first connection can have opened. */
    public long sessionOpenedAt = Long.MIN_VALUE;

    /** The last question that was ruled before the session's first welcome, so that the session never got its prompt. */
    public int lastRuledBeforeSession;

    /** The last question whose ruling the session is known to have received, or 0. */
    public int confirmedRuling;
    /** The open question if it waits for this player. */
    public int awaitedQuestion;

    /** The last fault of a gateway while it held a connection of this player that has since ended. */
    long gatewayFaultAt = Long.MIN_VALUE;
    /** The index of the answer that this primary has bound and not yet sent the ruling for, or -1. */
    public int answerIndex = -1;
    // The last question whose prompt was sent to this player, and how many times.
    public int promptedQuestion;
    public int promptCount;

    /** Identifies the last fan-out that has visited this player. */
    public int fanOutMark;

    Player(String id, boolean spectator, TimerQueue timers, Consumer<Player> onTimer, long now) {
        this.id = id;
        this.spectator = spectator;
        this.wait = new PlayerWait<>(timers.createTimer(() -> onTimer.accept(this)), now);
    }

    /** Returns the last time at which a gateway with a connection of this player was stalled, overloaded or lost. */
    public long findLastGatewayFault() {
        long faultAt = gatewayFaultAt;
        for (Attachment attachment : getAttachments()) {
            faultAt = Math.max(faultAt, attachment.stream.faultAt);
        }
        return faultAt;
    }

    @Override
    public String getId() {
        return id;
    }

    @Override
    public List<Attachment> getAttachments() {
        return wait.getConnections();
    }
}
