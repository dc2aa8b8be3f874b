package io.fairbuzz.core.model;

/** Whether a connection answers its probes, which are its pings and prompts. The ordinal is sent to primaries. */
public enum Liveness {
    RESPONSIVE,
    /** A probe has been unanswered for the hedge delay, or the primary has requested one that is not answered yet. */
    SILENT,
    /** The requested probe has timed out, on a node without another player who could show that the node's path works. */
    TIMED_OUT_ALONE,
    /** The requested probe has timed out while the node received frames from its other players. */
    TIMED_OUT;

    public boolean isTimedOut() {
        return this == TIMED_OUT || this == TIMED_OUT_ALONE;
    }
}
