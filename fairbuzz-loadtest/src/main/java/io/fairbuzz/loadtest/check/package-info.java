/**
 * Checks a history, recorded by the load generator or the simulation, against the promises. It shares no ranking code,
 * threshold or estimator with the server: each constant here restates a published promise.
 */
package io.fairbuzz.loadtest.check;
