/** Decides when a starting replica may vote and serve, and keeps the evidence that its disk is current. */
package io.fairbuzz.server.replication.recovery;
