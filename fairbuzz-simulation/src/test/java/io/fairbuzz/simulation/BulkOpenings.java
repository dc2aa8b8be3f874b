package io.fairbuzz.simulation;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.host.RevealTime;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.Withholding;
import io.fairbuzz.core.timing.RemoteReading;
import io.fairbuzz.loadtest.history.QuestionRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * One host opens each question in 2 to 4 rooms, whose rulings are withheld for the answer window or until their release. It takes the steps of the
 * node that serves a bulk opening, and sometimes sends a room's opening late, as a retry would.
 */
final class BulkOpenings implements Game {
    private final Simulator simulator;
    private final FaultInjector injector;
    private final DriftingClock clock;
    private final RevealMonitor revealMonitor;
    private final List<SimulatedRoom> rooms = new ArrayList<>();
    private final Map<QuestionId, Long> openingCommitTimes = new HashMap<>();
    private final Map<QuestionId, Long> releaseCommitTimes = new HashMap<>();
    private final Set<QuestionId> sentReleases = new HashSet<>();
    private int questionCount;
    private boolean finished;

    BulkOpenings(Cluster cluster, FaultInjector injector) {
        this.injector = injector;
        simulator = cluster.simulator;
        clock = new DriftingClock(simulator);
        revealMonitor = new RevealMonitor(simulator, this::mayReveal);
        cluster.logMonitor.commitListener = this::recordCommit;
        for (int remaining = simulator.random.nextInt(2, 5); remaining > 0; remaining--) {
            rooms.add(SimulatedRoom.drawRoom(cluster, injector, rooms.size()));
            revealMonitor.watchRoom(rooms.getLast().recorder());
        }
        Callbacks.runConcurrently(rooms, SimulatedRoom::createRoom, this::scheduleNextQuestion);
    }

    @Override
    public List<SimulatedRoom> getRooms() {
        return rooms;
    }

    @Override
    public boolean isFinished() {
        return finished;
    }

    @Override
    public void checkHistory() {
        for (SimulatedRoom room : rooms) {
            for (QuestionRecorder question : room.recorder().questions) {
                QuestionRecord record = question.record;
                if (record.ruling.winnerVerified()) {
                    revealMonitor.checkVerifiedWinner(question, record.ruling.winner());
                }
                if (record.outcome.winnerVerified()) {
                    revealMonitor.checkVerifiedWinner(question, record.outcome.winner());
                }
                boolean withheld = record.ruledAt < releaseCommitTimes.get(identifyQuestion(question));
                simulator.addToCounter("ruling.withheld", withheld ? 1 : 0);
            }
        }
    }

    private void recordCommit(LogRecord record) {
        if (record instanceof LogRecord.OpenQuestion opening) {
            openingCommitTimes.putIfAbsent(new QuestionId(opening.roomId(), opening.question()), simulator.getTime());
        } else if (record instanceof LogRecord.ReleaseRuling release) {
            releaseCommitTimes.putIfAbsent(new QuestionId(release.roomId(), release.question()), simulator.getTime());
        }
    }

    /** The window is measured on a clock that may run 0.1% fast. */
    private boolean mayReveal(QuestionRecorder question) {
        QuestionId id = identifyQuestion(question);
        if (question.settings.awaitsRelease()) {
            return releaseCommitTimes.containsKey(id) && sentReleases.contains(id);
        }
        return releaseCommitTimes.containsKey(id)
                && simulator.getTime() - openingCommitTimes.get(id)
                        >= question.settings.answerWindowMicros() * 999 / 1000;
    }

    private static QuestionId identifyQuestion(QuestionRecorder question) {
        return new QuestionId(question.room.id, question.number);
    }

    private void scheduleNextQuestion() {
        simulator.scheduleAfter(
                simulator.drawMicros(0, simulator.drawElement(List.of(10, 1000, 4000))), this::prepareNextQuestion);
    }

    private void prepareNextQuestion() {
        boolean last = injector.areFaultsOver() && rooms.stream().allMatch(SimulatedRoom::arePlayersResponsive);
        int number = ++questionCount;
        QuestionSettings settings = simulator.drawElement(rooms).host().drawSettings();
        Runnable onFinished = last ? () -> finished = true : this::scheduleNextQuestion;
        if (simulator.drawBoolean(0.3)) {
            playUntilRelease(settings.withWithholding(Withholding.UNTIL_RELEASE), onFinished);
            return;
        }
        Map<SimulatedRoom, RemoteReading> readings = new HashMap<>();
        Map<SimulatedRoom, Long> clockIds = new HashMap<>();
        long[] earliestAt = {Long.MAX_VALUE};
        Callbacks.runConcurrently(
                rooms,
                (room, onPrepared) -> {
                    long sentAt = clock.getTimeMicros();
                    var questions = List.of(new QuestionId(room.recorder().id, number));
                    sendAfterReleases(room, new HostRequest.PrepareOpenings(questions, settings), reply -> {
                        var prepared = (HostReply.OpeningsPrepared) reply;
                        earliestAt[0] = Math.min(
                                earliestAt[0], new RemoteReading(sentAt, 0).getMinReading(prepared.secretMicros()));
                        readings.put(room, new RemoteReading(prepared.reading(), clock.getTimeMicros()));
                        clockIds.put(room, prepared.clockId());
                        onPrepared.run();
                    });
                },
                () -> Callbacks.runConcurrently(
                        rooms,
                        (room, onRuled) -> {
                            var reveal = new RevealTime(
                                    clockIds.get(room), readings.get(room).getMinReading(earliestAt[0]));
                            simulator.scheduleAfter(
                                    simulator.drawBoolean(0.2) && !last ? simulator.drawMicros(0, 3000) : 0,
                                    () -> openQuestion(room, settings, reveal, onRuled));
                        },
                        onFinished));
    }

    /** Releases the rulings after the last room has one. */
    private void playUntilRelease(QuestionSettings settings, Runnable onReleased) {
        Callbacks.runConcurrently(
                rooms,
                (room, onRuled) -> openQuestion(room, settings, null, onRuled),
                () -> simulator.scheduleAfter(
                        simulator.drawMicros(0, 6000),
                        () -> Callbacks.runConcurrently(rooms, this::releaseRuling, onReleased)));
    }

    private void releaseRuling(SimulatedRoom room, Runnable onReleased) {
        sentReleases.add(new QuestionId(room.recorder().id, questionCount));
        simulator.incrementCounter("host.release");
        room.host()
                .sendRequest(new HostRequest.ReleaseRuling(room.recorder().id, questionCount), _ -> onReleased.run());
    }

    private void openQuestion(SimulatedRoom room, QuestionSettings settings, RevealTime reveal, Runnable onRuled) {
        QuestionRecorder question = room.recorder().addQuestion(settings);
        var request = new HostRequest.OpenQuestions(List.of(identifyQuestion(question)), settings, Map.of(), reveal);
        sendAfterReleases(room, request, reply -> {
            HostReply result = ((HostReply.Replies) reply).replies().getFirst();
            Check.LIVENESS.require(result instanceof HostReply.Created, () -> request + " got " + reply);
            room.host().followQuestion(question, onRuled);
        });
    }

    private void sendAfterReleases(SimulatedRoom room, HostRequest request, Consumer<HostReply> onReply) {
        room.host().sendRequest(request, reply -> {
            if (reply instanceof HostReply.WithheldRulings) {
                simulator.incrementCounter("host.awaited_release");
                simulator.scheduleAfter(simulator.drawMicros(1, 200), () -> sendAfterReleases(room, request, onReply));
            } else {
                onReply.accept(reply);
            }
        });
    }
}
