package io.fairbuzz.protocol.host;

import com.fasterxml.jackson.annotation.JsonProperty;

/** When players, spectators and read-only keys get the rulings of a bulk opening. */
public enum Publication {
    /** Once the answer window has passed. The default for a question with correct choices. */
    @JsonProperty("after_window")
    AFTER_WINDOW,

    /** Each at its commit, so one room can reveal the correct choices to the others. */
    @JsonProperty("immediately")
    IMMEDIATELY
}
