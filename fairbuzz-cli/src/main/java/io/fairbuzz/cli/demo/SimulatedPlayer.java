package io.fairbuzz.cli.demo;

import io.fairbuzz.client.player.PlayerListener;
import io.fairbuzz.client.player.PlayerSession;
import io.fairbuzz.client.player.Scheduler;
import io.fairbuzz.loadtest.link.DelayedConnection;
import io.fairbuzz.loadtest.link.LinkObserver;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers prompts as planned, and records the frames of scripted questions. Called on the player client's thread. */
final class SimulatedPlayer implements PlayerListener, LinkObserver {
    final CompletableFuture<ServerMessage.Welcome> firstWelcome = new CompletableFuture<>();

    private final PlayerProfile profile;
    private final Scheduler scheduler;
    private final Map<Integer, ScriptedQuestion> questionsByNumber;

    SimulatedPlayer(PlayerProfile profile, Scheduler scheduler, Map<Integer, ScriptedQuestion> questionsByNumber) {
        this.profile = profile;
        this.scheduler = scheduler;
        this.questionsByNumber = questionsByNumber;
    }

    @Override
    public void onWelcome(PlayerSession session, ServerMessage.Welcome welcome) {
        firstWelcome.complete(welcome);
    }

    @Override
    public void onPrompt(PlayerSession session, ServerMessage.Prompt prompt) {
        PlayerHistory history = findHistory(prompt.question());
        AnswerPlan plan = history == null ? RandomAnswers.drawPlan(prompt) : history.plan;
        scheduler.scheduleAfter(plan.reactionMs() * 1000L, () -> {
            session.submitAnswer(prompt.question(), plan.reportedMs() * 1000L + prompt.elapsedMicros(), plan.choice());
            for (int copyIndex = 1; copyIndex < plan.copyCount(); copyIndex++) {
                session.resendSubmission(prompt.question());
            }
        });
    }

    @Override
    public void onWrite(ClientMessage message, long delayMicros) {
        if (message instanceof ClientMessage.Answer answer) {
            updateHistory(answer.question(), history -> history.arrivalMicros.add(scheduler.getTimeMicros()));
        }
    }

    @Override
    public void onRead(DelayedConnection connection, ServerMessage message, long delayMicros) {
        switch (message) {
            case ServerMessage.Receipt receipt ->
                updateHistory(receipt.question(), history -> history.replies.add(receipt));
            case ServerMessage.Refusal refusal ->
                updateHistory(refusal.question(), history -> history.replies.add(refusal));
            case ServerMessage.Ruling ruling ->
                updateHistory(ruling.question(), history -> history.rulings.add(ruling));
            default -> {}
        }
    }

    private void updateHistory(int number, Consumer<PlayerHistory> update) {
        PlayerHistory history = findHistory(number);
        if (history != null) {
            update.accept(history);
        }
    }

    private @Nullable PlayerHistory findHistory(int number) {
        ScriptedQuestion question = questionsByNumber.get(number);
        return question == null ? null : question.getHistory(profile.playerId());
    }
}
