/** The control leader's decisions, without I/O: the placement of replicas, leaders, rooms and players. */
package io.fairbuzz.server.cluster.planning;
