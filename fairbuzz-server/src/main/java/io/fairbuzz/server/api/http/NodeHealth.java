package io.fairbuzz.server.api.http;

import java.util.function.BooleanSupplier;

/**
 * The conditions that probes report. All are called on event loops.
 *
 * @param isReady answers {@code GET /readyz}
 * @param isAcceptingJoins answers a plain {@code GET /v1/play}. Player clients dial only after its success, so it must
 *     hold whenever the reconnect allowance runs, which includes the recovery and the warm-up
 * @param isIsolated fails only probes with {@code reject_isolated=1}: all nodes can be isolated at once, and a proxy without
 *     a fallback would then serve no page
 */
public record NodeHealth(BooleanSupplier isReady, BooleanSupplier isAcceptingJoins, BooleanSupplier isIsolated) {}
