package io.fairbuzz.core.model;

/** Why the service ends a player's connection. */
public enum DisconnectReason {
    /** The token names a room that does not exist or is read-only (close code 4001). */
    UNKNOWN_ROOM,
    /** This gateway cannot reach the room's primary (4002). */
    PRIMARY_UNREACHABLE,
    /** The client has been silent for minutes, or for {@code max_link_delay} during an outage of this node (4002). */
    IDLE_TIMEOUT,
    /** A newer session holds the seat (4003). */
    SESSION_REPLACED,
    /** This is the oldest of more than 3 connections of one session (4002). */
    TOO_MANY_CONNECTIONS,
    /** Too many distinct answers await a reply (4004). */
    TOO_MANY_ANSWERS
}
