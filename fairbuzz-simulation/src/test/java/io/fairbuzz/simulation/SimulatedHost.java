package io.fairbuzz.simulation;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.QuestionSettings;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A room's host: opens one question after another, and keeps reading earlier results from random replicas. */
final class SimulatedHost {
    private static final long ATTEMPT_TIMEOUT_MICROS = 1_200_000;

    private final Cluster cluster;
    private final Simulator simulator;
    private final RoomRecorder room;
    private final BooleanSupplier areFaultsOver;
    private boolean finished;

    SimulatedHost(RoomRecorder room, BooleanSupplier areFaultsOver) {
        this.room = room;
        this.areFaultsOver = areFaultsOver;
        cluster = room.cluster;
        simulator = cluster.simulator;
    }

    void createRoom(Runnable onCreated) {
        sendRequest(new HostRequest.CreateRoom(room.id, room.settings), _ -> {
            onCreated.run();
            simulator.scheduleAfter(simulator.drawMicros(0, 4000), this::openNextQuestion);
        });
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
        sendRequest(request, _ -> {
            question.record.openedAt = simulator.getTime();
            if (simulator.drawBoolean(0.15)) {
                disqualifyPlayer(question, simulator.drawElement(room.players).id);
            }
            pollRuling(question, last);
        });
    }

    private void pollRuling(QuestionRecorder question, boolean last) {
        sendRequest(question.createRulingRequest(), reply -> {
            if (reply instanceof HostReply.RulingPage page
                    && page.summary().winner() != null
                    && simulator.drawBoolean(0.3)) {
                disqualifyPlayer(question, page.summary().winner());
            }
            if (!(reply instanceof HostReply.RulingPage)) {
                simulator.scheduleAfter(simulator.drawMicros(20, 500), () -> pollRuling(question, last));
            } else if (last) {
                finished = true;
            } else {
                simulator.scheduleAfter(
                        simulator.drawMicros(0, simulator.drawElement(List.of(10, 1000, 4000))),
                        this::openNextQuestion);
            }
        });
        // These reads go on while the poll above is waiting for an unresponsive replica.
        QuestionRecorder audited = room.getQuestion(Math.max(1, question.number - simulator.random.nextInt(3)));
        HostRequest audit = simulator.drawElement(List.of(
                audited.createRulingRequest(),
                new HostRequest.GetAnswer(room.id, audited.number, simulator.drawElement(room.players).id),
                RoomRecorder.FEED_REQUEST));
        simulator.scheduleAfter(simulator.drawMicros(0, 3000), () -> sendAttempt(audit, _ -> {}));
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

    private QuestionSettings drawSettings() {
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

    /** Retries until a replica gives a definite reply. */
    void sendRequest(HostRequest request, Consumer<HostReply> onReply) {
        sendAttempt(request, reply -> {
            if (reply.equals(ShardDriver.UNAVAILABLE)) {
                simulator.scheduleAfter(simulator.drawMicros(1, 50), () -> sendRequest(request, onReply));
            } else {
                onReply.accept(reply);
            }
        });
    }

    /** Calls {@code onReply} once. A reply after the timeout is still checked. */
    private void sendAttempt(HostRequest request, Consumer<HostReply> onReply) {
        long sentAt = simulator.getTime();
        Queue<Consumer<HostReply>> pendingCallback = new ArrayDeque<>(List.of(onReply));
        Consumer<HostReply> complete = reply -> {
            if (!pendingCallback.isEmpty()) {
                pendingCallback.remove().accept(reply);
            }
        };
        Node node = simulator.drawElement(cluster.membersByShard.get(room.shard));
        simulator.scheduleAfter(
                node.isRunning() ? ATTEMPT_TIMEOUT_MICROS : 0, () -> complete.accept(ShardDriver.UNAVAILABLE));
        node.process
                .replicas
                .get(room.shard)
                .serveRequest(
                        request,
                        reply -> simulator.scheduleAfter(simulator.drawMicros(0, 5), () -> {
                            if (!reply.equals(ShardDriver.UNAVAILABLE)) {
                                simulator.traceEvent(() -> "host receives from " + node + " "
                                        + reply.getClass().getSimpleName() + " for " + request);
                                room.recordReply(request, sentAt, reply);
                            }
                            complete.accept(reply);
                        }));
    }
}
