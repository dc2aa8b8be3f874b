package io.fairbuzz.core.archive;

import io.fairbuzz.core.model.PlayerResult;

/** {@code position} is the index of {@code result} among its question's results. */
record IndexedResult(int position, PlayerResult result) {}
