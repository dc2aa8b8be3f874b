/** Executes the host requests that change a shard, and the requests of show coordinators. */
package io.fairbuzz.core.primary.command;
