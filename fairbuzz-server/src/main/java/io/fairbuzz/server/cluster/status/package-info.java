/** Builds the cluster status and its risks from the map and the members' reports. */
package io.fairbuzz.server.cluster.status;
