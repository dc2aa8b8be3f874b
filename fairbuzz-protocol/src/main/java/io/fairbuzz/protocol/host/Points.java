package io.fairbuzz.protocol.host;

/** What a question adds to the standings. Each correct answer gets {@code correct} and a share of {@code speed}, and the winner also {@code win}. */
public record Points(int win, int correct, int speed) {}
