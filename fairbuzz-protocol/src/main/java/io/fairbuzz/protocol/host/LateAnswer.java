package io.fairbuzz.protocol.host;

/** An answer that arrived after the ruling, and would have won otherwise. {@code reactionUs} is the player's own claim.
 * {@code playerId} is empty after the player's erasure. */
public record LateAnswer(String playerId, long reactionUs) {}
