package io.fairbuzz.server.api;

import java.util.function.BooleanSupplier;

/**
 * The conditions that probes report. Both are called on event loops.
 *
 * @param isReady answers {@code GET /readyz}
 * @param isAcceptingJoins answers a plain {@code GET /v1/play}. Player clients dial only after its success, so it must
 *     hold whenever the reconnect allowance runs, which includes the recovery and the warm-up
 */
public record NodeHealth(BooleanSupplier isReady, BooleanSupplier isAcceptingJoins) {}
