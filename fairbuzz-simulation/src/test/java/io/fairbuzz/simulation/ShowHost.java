package io.fairbuzz.simulation;

import io.fairbuzz.core.archive.QuestionOutcome;
import io.fairbuzz.core.archive.RoomMetadata;
import io.fairbuzz.core.archive.StoredJudgement;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.JudgedRuling;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.ShowLeader;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.Withholding;
import io.fairbuzz.core.show.ShowRulings;
import io.fairbuzz.simulation.ShowRecorder.Question;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** A show's host: opens or schedules each question, sometimes stops it, judges its ruling, and releases it. */
final class ShowHost {
    private final Cluster cluster;
    private final Simulator simulator;
    private final FaultInjector injector;
    private final ShowRecorder recorder;
    private final List<SimulatedRoom> rooms;
    private final StepFaults stepFaults;
    private final String showId;
    private boolean finished;

    ShowHost(Cluster cluster, FaultInjector injector, ShowRecorder recorder, List<SimulatedRoom> rooms) {
        this.cluster = cluster;
        this.injector = injector;
        this.recorder = recorder;
        this.rooms = rooms;
        simulator = cluster.simulator;
        showId = recorder.show.showId();
        stepFaults = new StepFaults(cluster, injector, recorder.rootShard);
    }

    void createShow() {
        sendCommand(
                new HostRequest.CreateShow(recorder.show, RoomMetadata.NONE),
                () -> simulator.scheduleAfter(simulator.drawMicros(0, 4000), this::openNextQuestion));
    }

    boolean isFinished() {
        return finished;
    }

    private void openNextQuestion() {
        Question question = recorder.addQuestion(drawSettings(0));
        boolean last = startRecording(question);
        sendCommand(new HostRequest.ScheduleShowQuestion(question.settings), () -> followQuestion(question, last));
    }

    /** Sends the next question before the release of {@code previous}, which must delay its opening. */
    private void scheduleNextQuestion(Question previous, long releaseAt) {
        long openAtMillis = (simulator.getTime() + simulator.drawMicros(1, 3000)) / 1000;
        Question question = recorder.addQuestion(drawSettings(openAtMillis));
        boolean[] last = new boolean[1];
        List<Consumer<Runnable>> steps = List.of(
                onDone -> simulator.scheduleAt(Math.max(openAtMillis * 1000, releaseAt), () -> {
                    last[0] = startRecording(question);
                    onDone.run();
                }),
                onDone -> sendCommand(new HostRequest.ScheduleShowQuestion(question.settings), onDone),
                onDone -> releaseRuling(previous, releaseAt, onDone));
        simulator.incrementCounter("show.scheduled");
        Callbacks.runConcurrently(steps, Consumer::accept, () -> followQuestion(question, last[0]));
    }

    /** Call at the earliest time at which a room may open the question. Returns whether it is the last. */
    private boolean startRecording(Question question) {
        question.record.common.sentAt = simulator.getTime();
        rooms.forEach(room -> room.recorder().addQuestion(question.settings));
        stepFaults.armFault();
        return injector.areFaultsOver() && rooms.stream().allMatch(SimulatedRoom::arePlayersResponsive);
    }

    private void followQuestion(Question question, boolean last) {
        rooms.forEach(room -> room.recorder().questions.getLast().record.openedAt = simulator.getTime());
        List<Consumer<Runnable>> steps = new ArrayList<>(List.of(onDone -> pollRuling(question, onDone)));
        if (!last && !question.record.scheduled && simulator.drawBoolean(0.15)) {
            steps.add(onDone ->
                    simulator.scheduleAfter(simulator.drawMicros(0, 1500), () -> stopQuestion(question, onDone)));
        }
        Callbacks.runConcurrently(
                steps, Consumer::accept, () -> judgeRuling(question, () -> finishQuestion(question, last)));
    }

    private void stopQuestion(Question question, Runnable onDone) {
        question.record.stopped = question.record.common.ruledAt == 0;
        if (simulator.drawBoolean(0.5)) {
            voidQuestion(question, onDone);
        } else {
            sendCommand(new HostRequest.CloseQuestion(showId, question.link.question()), onDone);
        }
    }

    private void voidQuestion(Question question, Runnable onDone) {
        question.record.voided = true;
        sendRequest(
                recorder.rootShard,
                new HostRequest.Judge(showId, question.link.question(), null, "reason"),
                _ -> onDone.run());
    }

    private void pollRuling(Question question, Runnable onRuled) {
        readQuestion(question, state -> {
            if (state.ruling() == null) {
                simulator.scheduleAfter(simulator.drawMicros(5, 300), () -> pollRuling(question, onRuled));
            } else {
                recorder.createRankingRequests(question).forEach((shard, read) -> sendRequest(shard, read, _ -> {}));
                onRuled.run();
            }
        });
    }

    /** Disqualifies any number of successive winners. All judgements precede the next question, whose players they decide. */
    private void judgeRuling(Question question, Runnable onDone) {
        if (!question.record.voided && simulator.drawBoolean(0.05)) {
            voidQuestion(question, onDone);
        } else if (simulator.drawBoolean(0.7)) {
            onDone.run();
        } else {
            readQuestion(question, state -> {
                JudgedRuling judged = state.listed().ruling();
                if (judged.outcome().winner() == null) {
                    onDone.run();
                } else {
                    disqualifyWinner(question, judged, () -> judgeRuling(question, onDone));
                }
            });
        }
    }

    /** Takes the steps of the node that serves a disqualification. */
    private void disqualifyWinner(Question question, JudgedRuling judged, Runnable onDone) {
        String winnerId = judged.outcome().getWinnerId();
        question.record.disqualifiedPlayers.add(winnerId);
        List<String> disqualified = List.copyOf(question.record.disqualifiedPlayers);
        List<ShowLeader> leaders = new ArrayList<>();
        Callbacks.runConcurrently(
                recorder.show.createParts(question.link.question()).entrySet(),
                (part, onListed) -> sendRequest(
                        part.getKey(), new HostRequest.ListShowLeaders(part.getValue(), disqualified), reply -> {
                            leaders.addAll(((HostReply.ShowLeaders) reply).leaders());
                            onListed.run();
                        }),
                () -> {
                    QuestionOutcome outcome = ShowRulings.selectWinner(
                            leaders,
                            null,
                            question.settings.answerWindowMicros(),
                            judged.header().evidence().reason());
                    var judgement = new StoredJudgement(disqualified.size(), winnerId, "reason", outcome);
                    simulator.incrementCounter("show.disqualification");
                    sendRequest(
                            recorder.rootShard,
                            new HostRequest.DisqualifyInShow(showId, question.link.question(), judgement),
                            _ -> onDone.run());
                });
    }

    private void finishQuestion(Question question, boolean last) {
        long releaseAt = simulator.getTime() + (question.record.needsRelease ? simulator.drawMicros(0, 3000) : 0);
        if (last) {
            releaseRuling(question, releaseAt, () -> finished = true);
        } else if (simulator.drawBoolean(0.25)) {
            scheduleNextQuestion(question, releaseAt);
        } else {
            long delayMicros = simulator.drawMicros(0, simulator.drawElement(List.of(10, 1000, 4000)));
            releaseRuling(question, releaseAt, () -> simulator.scheduleAfter(delayMicros, this::openNextQuestion));
        }
    }

    private void releaseRuling(Question question, long releaseAt, Runnable onDone) {
        if (!question.record.needsRelease) {
            onDone.run();
            return;
        }
        simulator.scheduleAt(releaseAt, () -> {
            question.record.releaseSentAt = simulator.getTime();
            simulator.incrementCounter("show.release");
            sendCommand(new HostRequest.ReleaseRuling(showId, question.link.question()), onDone);
        });
    }

    private QuestionSettings drawSettings(long openAtEpochMillis) {
        int number = recorder.questions.size() + 1;
        int survivorsOf = number > 1 && simulator.drawBoolean(0.35)
                ? simulator.random.nextInt(Math.max(1, number - 2), number)
                : 0;
        QuestionSettings settings = simulator.drawElement(rooms).host().drawSettings();
        if (survivorsOf > 0) {
            String extraPlayerId =
                    simulator.drawElement(simulator.drawElement(rooms).recorder().players).id;
            settings =
                    settings.withPlayerLists(settings.excludedPlayers(), List.of(extraPlayerId), settings.bodyHash());
            simulator.incrementCounter("show.elimination");
        }
        return settings.withWithholding(Withholding.createForShow(
                new ShowLink(showId, number, simulator.drawBoolean(0.4), openAtEpochMillis, survivorsOf)));
    }

    private void readQuestion(Question question, Consumer<HostReply.ShowQuestion> onState) {
        sendRequest(
                recorder.rootShard,
                new HostRequest.GetShowQuestion(showId, question.link.question(), 0),
                reply -> onState.accept((HostReply.ShowQuestion) reply));
    }

    private void sendCommand(HostRequest command, Runnable onCreated) {
        sendRequest(recorder.rootShard, command, reply -> {
            Check.LIVENESS.require(reply instanceof HostReply.Created, () -> command + " got " + reply);
            onCreated.run();
        });
    }

    private void sendRequest(int shard, HostRequest request, Consumer<HostReply> onReply) {
        new HostConnection(cluster, shard, recorder::recordReply).sendRequest(request, reply -> {
            Check.P1_NO_STALE_NEGATIVE.require(!(reply instanceof HostReply.Failure), () -> request + " got " + reply);
            onReply.accept(reply);
        });
    }
}
