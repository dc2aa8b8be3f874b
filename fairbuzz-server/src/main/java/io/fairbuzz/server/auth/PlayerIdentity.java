package io.fairbuzz.server.auth;

/** The seat that a verified token names. */
public record PlayerIdentity(String roomId, String playerId) {}
