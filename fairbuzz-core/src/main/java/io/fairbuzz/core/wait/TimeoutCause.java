package io.fairbuzz.core.wait;

/** Why a question stopped awaiting a player. The lowercase name is a metric's label. */
public enum TimeoutCause {
    /** A responsive connection sent neither an answer nor a pass. */
    DEADLINE,
    /** The probes of all connections timed out. */
    SILENT,
    CLOSED,
    /** A reconnect timeout followed a reset, or a silence that proved nothing: during an alarm, or without a standby. */
    LOST,
    NODE_FAULT,
    /** An alarm or signs of blocked joins extended a reconnect timeout. */
    PRESUMED_FAULT,
    /** No timeout had ended, but the player's reconnects had used up the question's budget. */
    BUDGET
}
