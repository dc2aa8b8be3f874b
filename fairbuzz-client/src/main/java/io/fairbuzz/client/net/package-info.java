/** Netty plumbing that the host client and the player client share. It runs on Netty 4.1 and 4.2. Not a public API. */
package io.fairbuzz.client.net;
