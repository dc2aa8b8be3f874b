package io.fairbuzz.server.gateway;

/** What a joined connection is for, in falling order of its claim to a slot of a full node. */
enum ConnectionRole {
    PLAYER,
    SPECTATOR,
    STANDBY
}
