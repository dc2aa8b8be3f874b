/** Tracks how long each question has been open, across restarts and changes of the primary. */
package io.fairbuzz.core.primary.age;
