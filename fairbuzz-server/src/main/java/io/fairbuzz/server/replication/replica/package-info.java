/** Assembles a node's replicas, applies their entries, changes their members and detects divergence. */
package io.fairbuzz.server.replication.replica;
