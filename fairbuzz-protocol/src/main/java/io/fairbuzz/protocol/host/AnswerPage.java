package io.fairbuzz.protocol.host;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code GET .../questions/{question}/answers}.
 *
 * @param next the {@code after} parameter of the next page; null on the last one
 */
public record AnswerPage(
        List<PlayerAnswer> answers, @Nullable String next) {}
