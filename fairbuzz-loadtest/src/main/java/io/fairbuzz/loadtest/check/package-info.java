/** Checks a recorded history against the promises. Shares no ranking code with the server. */
package io.fairbuzz.loadtest.check;
