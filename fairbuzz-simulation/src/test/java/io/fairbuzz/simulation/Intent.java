package io.fairbuzz.simulation;

import io.fairbuzz.core.model.QuestionSettings;
import java.util.List;

/** What a player will do on seeing a prompt. It is drawn before the question opens, so no fault can influence it. */
record Intent(Behavior behavior, long reactionMicros, String choice) {
    enum Behavior {
        ANSWER,
        DUPLICATE,

        FORGE_STAMP,
        /** Sends a second answer that claims a shorter time. */
        CONFLICT,
        OVERSTATE,
        UNDERSTATE,
        /** Answers when a cutoff frame arrives, and reports the shortest valid time. */
        ECHO_CUTOFF,
        /** Sends no pass, and the answer only after seconds. */
        WITHHOLD,
        /** Withholds the {@code displayed} frame too. */
        WITHHOLD_WITH_DISPLAY,
        /** Leaves, reloads, reconnects or simulates an outage while it withholds the answer. */
        WITHHOLD_ACROSS_DISRUPTION,
        PASS,
        ANSWER_AFTER_PASS,
        /** Lets the client pass at the cutoff. */
        IDLE;

        boolean isWithholding() {
            return this == WITHHOLD || this == WITHHOLD_WITH_DISPLAY || this == WITHHOLD_ACROSS_DISRUPTION;
        }
    }

    private static final long TIE_STEP_MICROS = 100_000;

    /** Rounding produces ties, and reactions that equal the inclusive limits. */
    static Intent drawIntent(Simulator simulator, QuestionSettings settings) {
        long reactionMicros = simulator.random.nextLong(50_000, settings.answerWindowMicros());
        return new Intent(
                simulator.drawBoolean(0.65) ? Behavior.ANSWER : simulator.drawElement(List.of(Behavior.values())),
                simulator.drawBoolean(0.5)
                        ? Math.ceilDiv(reactionMicros, TIE_STEP_MICROS) * TIE_STEP_MICROS
                        : reactionMicros,
                simulator.drawElement(List.of("a", "b")));
    }
}
