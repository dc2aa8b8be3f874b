/** The load generator's socket I/O, which shares no code with the server's, so that one fault cannot hide the other. */
package io.fairbuzz.loadtest.socket;
