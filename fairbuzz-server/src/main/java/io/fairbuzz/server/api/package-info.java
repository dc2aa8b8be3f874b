/** The routes of the HTTP interface, which HostApi assembles. */
package io.fairbuzz.server.api;
