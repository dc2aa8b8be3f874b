/**
 * The cluster map of members and replica assignments: its versions, changes, stored form and each node's cached view.
 */
package io.fairbuzz.server.cluster.map;
