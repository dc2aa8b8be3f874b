/**
 * Assembles one replica of a shard and its primary, and routes packets, requests and timers to the subpackages. Other
 * modules use only ShardReplica and the ReplicaEnvironment of commit.
 */
package io.fairbuzz.core.primary;
