/**
 * The client port: sockets, WebSocket framing, input limits and arrival times. Each event loop owns its connections
 * and one gateway state machine, so no state in this package is shared between threads unless a class says so.
 */
package io.fairbuzz.server.gateway;
