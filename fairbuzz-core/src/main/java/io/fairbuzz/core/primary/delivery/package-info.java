/** Sends prompts, rulings, standings and announcements to a room's connections. */
package io.fairbuzz.core.primary.delivery;
