package io.fairbuzz.protocol.host;

import java.util.List;

/** What decides which answers are correct after a regrade. The lists of players override the choices. */
public record AnswerKey(
        Grading grading, List<String> correctChoices, List<String> correctPlayers, List<String> incorrectPlayers) {}
