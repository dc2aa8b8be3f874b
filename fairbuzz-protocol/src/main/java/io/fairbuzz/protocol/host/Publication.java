package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonProperty;

/** When players, spectators and read-only keys get the rulings of a question. */
public enum Publication {
    /** Once the answer window has passed. Only for a bulk opening, and its default for a question with correct choices. */
    @JsonProperty("after_window")
    AFTER_WINDOW,

    /** At the commit, so one room of a bulk opening can reveal the correct choices to the others. */
    @JsonProperty("immediately")
    IMMEDIATELY,

    /** When the host releases the ruling. */
    @JsonProperty("on_release")
    ON_RELEASE
}
