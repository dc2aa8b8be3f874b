package io.fairbuzz.server.auth;

import java.time.Duration;

/** An authentic token. It has expired unless {@code remainingLifetime} is positive. */
public record PlayerToken(PlayerIdentity identity, Duration remainingLifetime) {}
