/** Workload files, and the rooms, players and draws that follow from a seed. */
package io.fairbuzz.loadtest.workload;
