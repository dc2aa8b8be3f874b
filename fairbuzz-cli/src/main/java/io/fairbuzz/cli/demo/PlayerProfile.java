package io.fairbuzz.cli.demo;

/** A simulated player and its link, which has the constant round-trip time {@code rttMs}. */
public record PlayerProfile(String playerId, int rttMs) {}
