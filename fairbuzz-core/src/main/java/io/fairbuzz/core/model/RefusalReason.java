package io.fairbuzz.core.model;

import org.jspecify.annotations.Nullable;

/** Why an answer is refused, in order of precedence. The lowercase name is public; the ordinal is stored. */
public enum RefusalReason {
    INVALID_STAMP("The stamp was not issued for this question."),
    CONFLICTING_RETRY("reaction_us or choice differs from this player's first answer, which stands."),
    NOT_ELIGIBLE(
            "The player was not seated when the question opened, is in excluded_players, or is not in allowed_players."),
    ALREADY_PASSED("The player passed on this question."),
    LATE("The answer arrived after the question closed."),
    EXCEEDS_ROUND_TRIP("reaction_us is longer than the observed time between the prompt and the answer."),
    WINDOW_EXPIRED("reaction_us is longer than answer_window_ms."),
    FALSE_START("reaction_us is shorter than min_reaction_ms."),
    EXCESSIVE_DELAY(
            "The observed round trip exceeds reaction_us by more than max_link_delay_ms, or the client answered pings for over 1 s after the reported reaction.");

    private final String detail;

    RefusalReason(String detail) {
        this.detail = detail;
    }

    /** Returns the refusal that a player's first answer gets whatever its timing, or null. */
    public static @Nullable RefusalReason findParticipationRefusal(boolean eligible, boolean passed) {
        if (!eligible) {
            return NOT_ELIGIBLE;
        }
        return passed ? ALREADY_PASSED : null;
    }

    public String getDetail() {
        return detail;
    }
}
