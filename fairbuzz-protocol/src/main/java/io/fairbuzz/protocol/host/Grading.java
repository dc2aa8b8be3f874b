package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonProperty;

/** How answers are compared with the correct choices; see docs/quiz.md. */
public enum Grading {
    /** By their bytes. This is the default. */
    @JsonProperty("exact")
    EXACT,
    /** Regardless of case, accents, spacing and Unicode form. */
    @JsonProperty("text")
    TEXT,
    /** The answers nearest to one number are correct. */
    @JsonProperty("nearest")
    NEAREST,
    /** No answer is correct before a regrade. */
    @JsonProperty("host")
    HOST
}
