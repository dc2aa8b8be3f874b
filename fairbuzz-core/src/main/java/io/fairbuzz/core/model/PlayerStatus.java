package io.fairbuzz.core.model;

/** A player's outcome, frozen with the ruling. The lowercase name is public. */
public enum PlayerStatus {
    RANKED,
    /** Accepted, but slower than the final cutoff. */
    UNRANKED,
    REFUSED,
    NO_ANSWER
}
