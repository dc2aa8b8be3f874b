/** What the generator sent and received. Times are microseconds since the epoch; 0 means never. */
package io.fairbuzz.loadtest.history;
