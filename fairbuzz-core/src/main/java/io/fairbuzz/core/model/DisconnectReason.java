package io.fairbuzz.core.model;

/** Why the service ends a player's connection. */
public enum DisconnectReason {
    /** The token names a room that does not exist or is read-only (close code 4001). */
    UNKNOWN_ROOM,
    /** This gateway cannot reach the room's primary (4002). */
    PRIMARY_UNREACHABLE,
    /** The page has been silent for minutes, or the whole connection for seconds (4002). */
    IDLE_TIMEOUT,
    /** A newer session holds the seat (4003). */
    SESSION_REPLACED,
    /** This is the oldest of more than 12 connections of one session (4002). */
    TOO_MANY_CONNECTIONS,
    /** Too many distinct answers await a reply (4004). */
    TOO_MANY_ANSWERS,
    /** The node is about to stop (4002). */
    DRAINING,
    /** The node cannot serve its seated players in time, and this player has no seat (4002). */
    OVERLOADED,
    /** The connection has outlived its token (4002). */
    TOKEN_RENEWAL_REQUIRED,
    /** The token had expired at the join (4001). */
    TOKEN_EXPIRED,
    /** The host has banned the player (4001). */
    BANNED,
    /** The host has removed the player (4001). */
    REMOVED,
    /** The host has closed the room (4001). */
    ROOM_CLOSED,
    /** The connection was opened before the session that holds the seat, so its client may have ended (4002). */
    STALE_JOIN
}
