/** Messages, limits, close codes and codecs of the player protocol: JSON text frames over a WebSocket. */
package io.fairbuzz.protocol.player;
