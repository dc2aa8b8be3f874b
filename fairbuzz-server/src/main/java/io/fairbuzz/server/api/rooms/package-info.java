/** Places and creates rooms exactly once, and issues their tokens and endpoints. */
package io.fairbuzz.server.api.rooms;
