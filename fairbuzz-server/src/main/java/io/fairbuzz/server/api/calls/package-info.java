/** Sends the routes' requests to shards: scheduled, fenced, and filtered for read-only keys. */
package io.fairbuzz.server.api.calls;
