/** Plays a workload over real sockets. */
package io.fairbuzz.loadtest.generator;
