/**
 * A node's part in the cluster: the control group's replica and protocol, and the reconciliation of local replicas with
 * the map.
 */
package io.fairbuzz.server.cluster;
