/**
 * Serves HTTP connections: authenticates, limits, routes and audits each request, and turns failures into problem
 * documents.
 */
package io.fairbuzz.server.api.http;
