/** Validates request bodies and parameters, and converts stored questions and rulings to their public JSON form. */
package io.fairbuzz.server.api.json;
