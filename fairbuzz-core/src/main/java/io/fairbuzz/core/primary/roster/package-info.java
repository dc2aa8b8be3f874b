/** The primary's view of gateway streams, connections and players, and the admission of a connection to a room. */
package io.fairbuzz.core.primary.roster;
