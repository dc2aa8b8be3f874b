/** A replica's files: log segments, term and vote, snapshots and their owner tags. */
package io.fairbuzz.server.replication.storage;
