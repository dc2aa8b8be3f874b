/** Injected link delay. */
package io.fairbuzz.loadtest.link;
