package io.fairbuzz.simulation;

import io.fairbuzz.loadtest.workload.Draws.Honesty;
import io.fairbuzz.protocol.player.ClientMessage;

/** How a player's client is modified for the whole run. Any client may also follow a dishonest {@link Intent}. */
enum Cheat {
    NONE,
    /** Delays its text pongs, to simulate a slow link. */
    PAGE_SCRIPT,
    /** Delays its control frames too. */
    NATIVE_CLIENT;

    static final long HOLD_MICROS = 700_000;

    /** Returns for how long the client withholds {@code message}, or NEVER. */
    long getHoldMicros(ClientMessage message, PlayerRecorder player) {
        return switch (message) {
            case ClientMessage.Pass(int question)
            when player.getAnswer(question).intent.behavior().isWithholding() -> Simulator.NEVER;
            case ClientMessage.Displayed(int question)
            when player.getAnswer(question).intent.behavior() == Intent.Behavior.WITHHOLD_WITH_DISPLAY ->
                Simulator.NEVER;
            case ClientMessage.Pong _ when this != NONE -> HOLD_MICROS;
            default -> 0;
        };
    }

    Honesty getHonesty(Intent.Behavior behavior) {
        if (behavior == Intent.Behavior.OVERSTATE) {
            return Honesty.OVER_REPORT;
        }
        if (this == NATIVE_CLIENT) {
            return Honesty.INFLATE_RTT;
        }
        return this == PAGE_SCRIPT
                        || behavior == Intent.Behavior.UNDERSTATE
                        || behavior == Intent.Behavior.ECHO_CUTOFF
                        || behavior.isWithholding()
                ? Honesty.UNDER_REPORT
                : Honesty.HONEST;
    }
}
