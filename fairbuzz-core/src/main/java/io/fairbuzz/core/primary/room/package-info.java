/** Runs the active rooms of a primary: routes their connections' messages, and drives each question to its ruling. */
package io.fairbuzz.core.primary.room;
