package io.fairbuzz.protocol.host;

/** A room's join code, with its {@link JoinCodeSettings} and the number of players who have joined with any code of the room. */
public record RoomJoinCode(String code, boolean locked, int maxPlayers, String nameSuffix, int joinedCount) {}
