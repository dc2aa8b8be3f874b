package io.fairbuzz.protocol.show;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of {@code GET /v1/shows}. Only a null {@code next} ends the list. */
public record ShowPage(List<Show> shows, @Nullable String next) {}
