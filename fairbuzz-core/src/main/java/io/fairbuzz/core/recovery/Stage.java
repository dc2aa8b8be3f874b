package io.fairbuzz.core.recovery;

/** How far a replica has recovered. */
public enum Stage {
    /** Answers requests for its report and nothing else. */
    COLLECTING,
    /** Has adopted the highest reported term with its vote spent, and accepts entries. Serves no read. */
    CATCHING_UP,
    /** Has applied everything that was committed when it started. */
    RECOVERED
}
