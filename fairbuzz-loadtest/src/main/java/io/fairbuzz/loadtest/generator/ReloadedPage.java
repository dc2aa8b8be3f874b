package io.fairbuzz.loadtest.generator;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.client.player.Scheduler;
import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.protocol.player.ServerMessage;

/**
 * Gives the Java session of a reloaded page the timing that the browser SDK takes from its storage: the timer continues
 * from the first display, or starts at 0 if no earlier page displayed the prompt.
 *
 * @param clockRate the player's seconds in one second of {@code scheduler}
 */
record ReloadedPage(Connection.Listener session, PlayerRecord record, Scheduler scheduler, double clockRate)
        implements Connection.Listener {
    @Override
    public void onOpen() {
        session.onOpen();
    }

    @Override
    public void onMessage(ServerMessage message) {
        session.onMessage(message instanceof ServerMessage.Prompt prompt ? replaceElapsedTime(prompt) : message);
    }

    @Override
    public void onClose(int closeCode) {
        session.onClose(closeCode);
    }

    @Override
    public void onClose(int closeCode, String reason) {
        session.onClose(closeCode, reason);
    }

    private ServerMessage.Prompt replaceElapsedTime(ServerMessage.Prompt prompt) {
        RoundRecord round = record.getOrCreateRound(prompt.question());
        long elapsedMicros = round.displayedAt == 0
                ? 0
                : round.elapsedUs + (long) ((scheduler.getTimeMicros() - round.displayedAt) * clockRate);
        return new ServerMessage.Prompt(
                prompt.question(),
                prompt.stamp(),
                prompt.promptJson(),
                prompt.answerWindowMillis(),
                elapsedMicros,
                prompt.eligible(),
                prompt.passed());
    }
}
