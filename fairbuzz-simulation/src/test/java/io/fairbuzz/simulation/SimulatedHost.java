package io.fairbuzz.simulation;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.QuestionSettings;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A room's host: opens one question after another, and keeps reading earlier results from random replicas. */
final class SimulatedHost {
    private final HostConnection connection;
    private final Simulator simulator;
    private final RoomRecorder room;
    private final BooleanSupplier areFaultsOver;
    private boolean finished;

    SimulatedHost(RoomRecorder room, BooleanSupplier areFaultsOver) {
        this.room = room;
        this.areFaultsOver = areFaultsOver;
        connection = new HostConnection(room.cluster, room.shard, room::recordReply);
        simulator = room.cluster.simulator;
    }

    void startQuestions() {
        simulator.scheduleAfter(simulator.drawMicros(0, 4000), this::openNextQuestion);
    }

    /** Returns whether a question has been ruled that was opened after the last fault, with every player back. */
    boolean isFinished() {
        return finished;
    }

    private void openNextQuestion() {
        boolean last = areFaultsOver.getAsBoolean() && room.players.stream().allMatch(PlayerRecorder::isResponsive);
        QuestionRecorder question = room.addQuestion(drawSettings());
        HostRequest request = new HostRequest.OpenQuestion(room.id, question.number, question.settings);
        simulator.traceEvent(() -> "host sends " + request);
        sendRequest(request, _ -> followQuestion(question, last ? () -> finished = true : this::scheduleNextQuestion));
    }

    private void scheduleNextQuestion() {
        simulator.scheduleAfter(
                simulator.drawMicros(0, simulator.drawElement(List.of(10, 1000, 4000))), this::openNextQuestion);
    }

    /** Reads and judges {@code question}, whose opening has just been acknowledged, and runs {@code onRuled} at its ruling. */
    void followQuestion(QuestionRecorder question, Runnable onRuled) {
        question.record.openedAt = simulator.getTime();
        if (simulator.drawBoolean(0.15)) {
            disqualifyPlayer(question, simulator.drawElement(room.players).id);
        }
        pollRuling(question, onRuled);
    }

    private void pollRuling(QuestionRecorder question, Runnable onRuled) {
        sendRequest(question.createRulingRequest(), reply -> {
            if (reply instanceof HostReply.RulingPage page
                    && page.summary().winner() != null
                    && simulator.drawBoolean(0.3)) {
                disqualifyPlayer(question, page.summary().winner());
            }
            if (reply instanceof HostReply.RulingPage) {
                onRuled.run();
            } else {
                simulator.scheduleAfter(simulator.drawMicros(20, 500), () -> pollRuling(question, onRuled));
            }
        });
        // These reads go on while the poll above is waiting for an unresponsive replica.
        QuestionRecorder audited = room.getQuestion(Math.max(1, question.number - simulator.random.nextInt(3)));
        HostRequest audit = simulator.drawElement(List.of(
                audited.createRulingRequest(),
                new HostRequest.GetAnswer(room.id, audited.number, simulator.drawElement(room.players).id),
                RoomRecorder.FEED_REQUEST));
        simulator.scheduleAfter(simulator.drawMicros(0, 3000), () -> connection.sendAttempt(audit, _ -> {}));
    }

    private void disqualifyPlayer(QuestionRecorder question, String playerId) {
        if (question.record.ruledAt == 0) {
            question.record.earlyDisqualifications.put(playerId, Simulator.NEVER);
        }
        sendRequest(new HostRequest.Judge(room.id, question.number, playerId, "reason"), reply -> {
            if (reply instanceof HostReply.Judged) {
                question.record.earlyDisqualifications.replace(playerId, Simulator.NEVER, simulator.getTime());
            }
        });
    }

    QuestionSettings drawSettings() {
        return new QuestionSettings(
                "{}",
                simulator.drawElement(List.of(300_000L, 1_000_000L, 2_000_000L, 5_000_000L)),
                simulator.drawBoolean(0.8) ? 100_000 : 0,
                simulator.drawBoolean(0.4) ? List.of("a") : null,
                simulator.drawBoolean(0.35)
                        ? new QuestionSettings.CloseAfter(
                                simulator.random.nextInt(1, 4), simulator.drawElement(List.of(0L, 200_000L)))
                        : null,
                simulator.drawBoolean(0.2) ? List.of(simulator.drawElement(room.players).id) : List.of(),
                "00");
    }

    void sendRequest(HostRequest request, Consumer<HostReply> onReply) {
        connection.sendRequest(request, onReply);
    }
}
