/** What nodes report to the control leader, and the player moves with which it replies. */
package io.fairbuzz.server.cluster.heartbeat;
