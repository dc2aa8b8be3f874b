/**
 * The client side of the player protocol. {@link io.fairbuzz.client.player.PlayerSession} holds the logic and does no
 * I/O; {@link io.fairbuzz.client.player.PlayerClient} runs sessions over WebSockets.
 */
package io.fairbuzz.client.player;
