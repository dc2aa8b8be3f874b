/** The operations and documents of shows, which span the shards of a root and its rooms. */
package io.fairbuzz.server.api.show;
