/** Runs SOFAJRaft's node on this server's transport, timers and storage, subject to the recovery rule. */
package io.fairbuzz.server.replication.raft;
