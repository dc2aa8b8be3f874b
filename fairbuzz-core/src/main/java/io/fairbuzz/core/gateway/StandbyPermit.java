package io.fairbuzz.core.gateway;

/** What a ping tells its client about dialing a standby. */
public enum StandbyPermit {
    /** The client's own delays apply. */
    NOT_REQUIRED,
    WITHHELD,
    /** The client may dial once. */
    GRANTED
}
