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
import java.util.function.LongFunction;

/**
 * One host opens each question in 2 to 4 rooms, whose rulings are withheld for the answer window, until their release, or not at all. For each room, it takes the steps of
 * the node that serves a request which links all others. It sometimes starts them late, as a retry would.
 */
final class BulkOpenings implements Game {
    private final Simulator simulator;
    private final FaultInjector injector;
    private final DriftingClock clock;
    private final RevealMonitor revealMonitor;
    private final List<SimulatedRoom> rooms = new ArrayList<>();
    private final Map<QuestionId, Long> openingCommitTimes = new HashMap<>();
    private final Map<QuestionId, Long> releaseCommitTimes = new HashMap<>();
    private final Map<QuestionRecorder, Long> surveyTimes = new HashMap<>();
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
                boolean withholds = question.settings.unwithheldSecretMicros() == null;
                if (withholds && record.ruling.winnerVerified()) {
                    revealMonitor.checkVerifiedWinner(question, record.ruling.winner());
                }
                if (withholds && record.outcome.winnerVerified()) {
                    revealMonitor.checkVerifiedWinner(question, record.outcome.winner());
                }
                List<QuestionRecorder> linked = rooms.stream()
                        .map(other -> other.recorder().getQuestion(question.number))
                        .toList();
                new HeadStartChecker(
                                question,
                                linked,
                                other -> openingCommitTimes.get(identifyQuestion(other)),
                                surveyTimes::get)
                        .checkBothDirections();
                boolean withheld = withholds && record.ruledAt < releaseCommitTimes.get(identifyQuestion(question));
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
        if (question.settings.unwithheldSecretMicros() != null) {
            return true;
        }
        return releaseCommitTimes.containsKey(id)
                && (sentReleases.contains(id) || !question.settings.awaitsRelease())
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
        questionCount++;
        QuestionSettings settings = simulator.drawElement(rooms).host().drawSettings();
        Runnable onFinished = last ? () -> finished = true : this::scheduleNextQuestion;
        if (simulator.drawBoolean(0.3)) {
            playUntilRelease(settings.withWithholding(Withholding.UNTIL_RELEASE), onFinished);
            return;
        }
        QuestionSettings asked = questionCount % 5 == 0 ? settings.withUnwithheldSecret(0) : settings;
        Callbacks.runConcurrently(rooms, (room, onRuled) -> openQuestion(room, asked, onRuled), onFinished);
    }

    /** Computes the reveal time for an opening in {@code target}. */
    private void surveyRooms(SimulatedRoom target, QuestionSettings settings, Consumer<RevealTime> onReveal) {
        long sentAt = clock.getTimeMicros();
        List<HostReply.OpeningsPrepared> replies = new ArrayList<>();
        Map<SimulatedRoom, LongFunction<RevealTime>> converters = new HashMap<>();
        Callbacks.runConcurrently(
                rooms,
                (room, onPrepared) -> {
                    var questions = List.of(new QuestionId(room.recorder().id, questionCount));
                    prepareOpenings(room, new HostRequest.PrepareOpenings(questions, settings, questions), prepared -> {
                        var reading = new RemoteReading(prepared.reading(), clock.getTimeMicros());
                        converters.put(room, time -> new RevealTime(prepared.clockId(), reading.getMinReading(time)));
                        replies.add(prepared);
                        onPrepared.run();
                    });
                },
                () -> onReveal.accept(converters
                        .get(target)
                        .apply(new RemoteReading(sentAt, 0)
                                .getMinReading(replies.stream()
                                        .mapToLong(HostReply.OpeningsPrepared::secretMicros)
                                        .min()
                                        .orElseThrow()))));
    }

    private void prepareOpenings(
            SimulatedRoom room, HostRequest.PrepareOpenings request, Consumer<HostReply.OpeningsPrepared> onReply) {
        room.host().sendRequest(request, reply -> {
            if (reply instanceof HostReply.OpeningsPrepared prepared) {
                onReply.accept(prepared);
            } else {
                Check.LIVENESS.require(reply instanceof HostReply.WithheldRulings, () -> request + " got " + reply);
                prepareOpenings(room, request.retainQuestions(_ -> false), onReply);
            }
        });
    }

    /** Releases each ruling of an even question as soon as it exists, and the others after the last room has one. */
    private void playUntilRelease(QuestionSettings settings, Runnable onReleased) {
        if (questionCount % 2 == 0) {
            Callbacks.runConcurrently(
                    rooms,
                    (room, onDone) -> openQuestion(room, settings, () -> releaseRuling(room, onDone)),
                    onReleased);
            return;
        }
        Callbacks.runConcurrently(
                rooms,
                (room, onRuled) -> openQuestion(room, settings, onRuled),
                () -> simulator.scheduleAfter(
                        simulator.drawMicros(0, 6000),
                        () -> Callbacks.runConcurrently(rooms, this::releaseRuling, onReleased)));
    }

    private void releaseRuling(SimulatedRoom room, Runnable onReleased) {
        sentReleases.add(new QuestionId(room.recorder().id, questionCount));
        simulator.incrementCounter("host.release");
        room.host().sendRequest(new HostRequest.ReleaseRuling(room.recorder().id, questionCount), reply -> {
            if (reply instanceof HostReply.WithheldRulings) {
                simulator.scheduleAfter(1_000_000, () -> releaseRuling(room, onReleased));
            } else {
                onReleased.run();
            }
        });
    }

    private void openQuestion(SimulatedRoom room, QuestionSettings settings, Runnable onRuled) {
        simulator.scheduleAfter(
                simulator.drawBoolean(0.2) ? simulator.drawMicros(0, 3000) : 0,
                () -> sendAfterRelease(room, room.recorder().addQuestion(settings), onRuled));
    }

    private void sendAfterRelease(SimulatedRoom room, QuestionRecorder question, Runnable onRuled) {
        surveyTimes.put(question, simulator.getTime());
        surveyRooms(room, question.settings, reveal -> {
            var request = new HostRequest.OpenQuestions(
                    List.of(identifyQuestion(question)), question.settings, Map.of(), reveal);
            room.host().sendRequest(request, reply -> {
                if (reply instanceof HostReply.WithheldRulings) {
                    simulator.incrementCounter("host.awaited_release");
                    simulator.scheduleAfter(
                            simulator.drawMicros(1, 200), () -> sendAfterRelease(room, question, onRuled));
                    return;
                }
                if (reply instanceof HostReply.OpeningsPrepared) {
                    simulator.incrementCounter("host.changed_primary");
                    sendAfterRelease(room, question, onRuled);
                    return;
                }
                HostReply result = ((HostReply.Replies) reply).replies().getFirst();
                Check.LIVENESS.require(result instanceof HostReply.Created, () -> request + " got " + reply);
                room.host().followQuestion(question, onRuled);
            });
        });
    }
}
