/** Measures a history, and merges the workers' summaries into one report. */
package io.fairbuzz.loadtest.report;
