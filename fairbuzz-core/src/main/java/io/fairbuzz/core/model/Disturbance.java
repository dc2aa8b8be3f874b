package io.fairbuzz.core.model;

/** Why an answer may have been delayed. The lowercase name is public. A set is stored as a mask, with one bit for each ordinal. */
public enum Disturbance {
    /** The answer was measured or stored before protocol version 6, which records no cause. */
    UNKNOWN,
    /** Another primary had opened the question. */
    PRIMARY_CHANGED,
    /** The player's node lost its stream to the primary, and so got the prompt late. */
    STREAM_LOST,
    /** The primary or a node of the shard paused, was overloaded, had an alarm or received no client traffic, or commits stalled. */
    SHARD_DISTURBED,
    /** The player's own node paused, was overloaded or had an alarm. */
    NODE_DISTURBED,
    /** The player's connection was silent, or owed the reply to a ping. */
    LINK_UNCONFIRMED,
    /** The answer came on the standby connection. */
    STANDBY_USED;

    /** Returns this constant's bit, or 0 unless it has {@code occurred}. */
    @SuppressWarnings("EnumOrdinal") // The ordinal is stored.
    public int toMask(boolean occurred) {
        return occurred ? 1 << ordinal() : 0;
    }

    public boolean isIn(int mask) {
        return (mask & toMask(true)) != 0;
    }

    /** Returns whether {@code mask} has a failure of a primary or of the path to it. An unknown cause may have been one. */
    public static boolean includesFailover(int mask) {
        return UNKNOWN.isIn(mask) || PRIMARY_CHANGED.isIn(mask) || STREAM_LOST.isIn(mask);
    }
}
