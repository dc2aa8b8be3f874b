package io.fairbuzz.simulation;

import io.fairbuzz.core.archive.LateWinner;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.JudgedRuling;
import io.fairbuzz.core.log.LogRecord;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RankingEntry;
import io.fairbuzz.core.model.ShowDefinition;
import io.fairbuzz.core.model.ShowLink;
import io.fairbuzz.core.model.ShowPart;
import io.fairbuzz.core.model.ShowRuling;
import io.fairbuzz.loadtest.check.Findings;
import io.fairbuzz.loadtest.check.ShowChecker;
import io.fairbuzz.loadtest.history.ShowHistory;
import io.fairbuzz.loadtest.history.ShowQuestionRecord;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Records what the host and the players of a show have seen, and what its root has committed. */
final class ShowRecorder {
    /** One question of the show. */
    static final class Question {
        final QuestionSettings settings;
        final ShowLink link;
        final ShowQuestionRecord record = new ShowQuestionRecord();

        /** As a replica of the root has applied it. */
        private ShowRuling committedRuling;

        private boolean published;
        private final Map<ShowPart, List<RankingEntry>> entriesByPart = new HashMap<>();

        private Question(QuestionSettings settings) {
            this.settings = settings;
            link = settings.getShowLink();
            record.common.round = link.question();
            record.needsRelease = link.onRelease();
            record.scheduled = link.openAtEpochMillis() != 0;
            record.common.scheduledAt = link.openAtEpochMillis() * 1000;
            record.survivorsOf = link.qualifyingQuestion();
            record.extraPlayers = settings.allowedPlayers() == null ? List.of() : settings.allowedPlayers();
        }

        @Override
        public String toString() {
            return "show=" + link.showId() + " question=" + link.question();
        }
    }

    final ShowDefinition show;
    final int rootShard;
    final List<Question> questions = new ArrayList<>();

    private final Cluster cluster;
    private final List<RoomRecorder> rooms;
    private final ShowHistory history = new ShowHistory();

    ShowRecorder(Cluster cluster, ShowDefinition show, int rootShard, List<RoomRecorder> rooms) {
        this.cluster = cluster;
        this.show = show;
        this.rootShard = rootShard;
        this.rooms = rooms;
        history.showId = show.showId();
        history.hidesRooms = show.isPartitioned();
        cluster.applyListener = this::readRootState;
        cluster.logMonitor.commitListener = this::recordCommit;
        RevealMonitor revealMonitor = new RevealMonitor(cluster.simulator, this::mayReveal);
        for (RoomRecorder room : rooms) {
            revealMonitor.watchRoom(room);
            room.writeListener = room.writeListener.andThen((_, message) -> checkFrame(message));
        }
    }

    Question addQuestion(QuestionSettings settings) {
        questions.add(new Question(settings));
        history.questions.add(questions.getLast().record);
        return questions.getLast();
    }

    void recordReply(HostRequest request, long sentAt, HostReply reply) {
        if (request instanceof HostRequest.ScheduleShowQuestion opening && reply.equals(new HostReply.Created(false))) {
            getQuestion(opening.getLink().question()).record.createdCount++;
        } else if (request instanceof HostRequest.GetShowQuestion read
                && reply instanceof HostReply.ShowQuestion state) {
            recordRuling(getQuestion(read.question()), sentAt, state.ruling());
        } else if (request instanceof HostRequest.ReadShowRanking read && reply instanceof HostReply.ShowEntries page) {
            Question question = getQuestion(read.part().question());
            List<RankingEntry> entries = sortEntries(page.entries());
            Check.P1_RULING_NEVER_CHANGES.requireUnchanged(
                    question, question.entriesByPart.put(read.part(), entries), entries);
        }
    }

    /** Returns the requests that read the whole ranking of a ruled question, by shard. */
    Map<Integer, HostRequest> createRankingRequests(Question question) {
        Map<Integer, HostRequest> requests = new TreeMap<>();
        int rankedCount = question.committedRuling.summary().rankedCount();
        if (rankedCount > 0) {
            show.createParts(question.link.question())
                    .forEach((shard, part) ->
                            requests.put(shard, new HostRequest.ReadShowRanking(part, 0, rankedCount)));
        }
        return requests;
    }

    /** Requires the complete records of all rooms. */
    void checkHistory() {
        questions.forEach(this::auditQuestion);
        Findings findings = new Findings();
        ShowChecker.checkShow(
                history,
                rooms.stream().map(room -> room.history).toList(),
                number -> rooms.getFirst().getQuestion(number).getRules(),
                findings);
        RoomRecorder.checkFindings(cluster.simulator, findings);
    }

    private Question getQuestion(int number) {
        return questions.get(number - 1);
    }

    private void recordRuling(Question question, long sentAt, ShowRuling ruling) {
        long seenAt = question.record.common.ruledAt;
        if (ruling == null) {
            Check.P1_NO_STALE_NEGATIVE.require(seenAt == 0 || seenAt >= sentAt, question::toString);
        } else {
            Check.P1_RULING_NEVER_CHANGES.requireEqual(question, question.committedRuling, ruling);
            question.record.common.ruledAt = seenAt == 0 ? cluster.simulator.getTime() : seenAt;
        }
    }

    /** The host may have scheduled one question beyond the current one. */
    private void readRootState(ShardDriver replica) {
        if (replica.shard != rootShard) {
            return;
        }
        for (Question question : questions.subList(Math.max(0, questions.size() - 2), questions.size())) {
            if (readQuestion(replica, question) instanceof HostReply.ShowQuestion state && state.ruling() != null) {
                question.committedRuling = Check.P1_RULING_NEVER_CHANGES.requireUnchanged(
                        question, question.committedRuling, state.ruling());
                question.published |= state.phase() == HostReply.ShowQuestion.Phase.PUBLISHED;
                Check.NO_ROOM_IS_LEFT_OUT.require(
                        rooms.stream()
                                .allMatch(room ->
                                        cluster.logMonitor.getLastRuledQuestion(room.id) >= question.link.question()),
                        () -> question + " was ruled before the seal of a room");
            }
        }
    }

    private HostReply readQuestion(ShardDriver replica, Question question) {
        return replica.readLocalState(new HostRequest.GetShowQuestion(show.showId(), question.link.question(), 0));
    }

    private void recordCommit(LogRecord record) {
        for (RoomRecorder room : rooms) {
            if (record instanceof LogRecord.Ruling seal && seal.roomId().equals(room.id)) {
                room.getQuestion(seal.question()).recordSeal();
            } else if (record instanceof LogRecord.OpenQuestion opening
                    && opening.roomId().equals(room.id)) {
                getQuestion(opening.question()).record.common.openedAt = cluster.simulator.getTime();
            }
        }
    }

    private boolean mayReveal(QuestionRecorder roomQuestion) {
        Question question = getQuestion(roomQuestion.number);
        return question.published && (!question.record.needsRelease || question.record.releaseSentAt != 0);
    }

    private void checkFrame(ServerMessage message) {
        if (message instanceof ServerMessage.Ruling frame) {
            Question question = getQuestion(frame.question());
            Check.P1_RULING_NEVER_CHANGES.requireEqual(
                    question, question.committedRuling.summary().digest(), frame.digest());
        }
    }

    /** Reads the question from each replica's own state. */
    private void auditQuestion(Question question) {
        createRankingRequests(question)
                .forEach((shard, request) -> cluster.listRunningReplicas(shard)
                        .forEach(replica ->
                                recordReply(request, cluster.simulator.getTime(), replica.readLocalState(request))));
        JudgedRuling judged = null;
        for (ShardDriver replica : cluster.listRunningReplicas(rootShard)) {
            var state = (HostReply.ShowQuestion) readQuestion(replica, question);
            recordRuling(question, cluster.simulator.getTime(), state.ruling());
            judged = Check.P1_REPLICAS_ARE_IDENTICAL.requireUnchanged(
                    question, judged, state.listed().ruling());
        }
        List<RankingEntry> ranking = sortEntries(
                question.entriesByPart.values().stream().flatMap(List::stream).toList());
        question.record.pages =
                List.of(HostDocuments.convertShowRuling(show, question.settings, question.committedRuling, ranking));
        // Without a ranking there is no winner, and each room compares late answers with its own fastest one.
        if (!judged.outcome().voided() && question.committedRuling.hasRanking()) {
            question.record.common.outcome = HostDocuments.convertJudgedRuling(new JudgedRuling(
                    judged.header(), judged.judgements(), judged.outcome(), listLateWinners(question)));
        }
        Simulator simulator = cluster.simulator;
        simulator.incrementCounter("show." + question.committedRuling.evidence().reason());
        simulator.addToCounter("show.late_winner", listLateWinners(question).size());
    }

    private List<LateWinner> listLateWinners(Question question) {
        List<LateWinner> winners = new ArrayList<>();
        show.createParts(question.link.question()).forEach((shard, part) -> {
            HostReply reply = cluster.listRunningReplicas(shard)
                    .getFirst()
                    .readLocalState(new HostRequest.ListShowLateWinners(part));
            winners.addAll(((HostReply.ShowLateWinners) reply).winners());
        });
        // The history checker sees only one seat of a player, and so not the late answer beside a counted one.
        winners.removeIf(late -> rooms.stream()
                .map(room -> room.getQuestion(question.link.question()).answers.get(late.playerId()))
                .anyMatch(answer -> answer != null && answer.record.hasReceipt()));
        return winners;
    }

    private static List<RankingEntry> sortEntries(List<RankingEntry> entries) {
        return entries.stream()
                .sorted(Comparator.comparingInt(RankingEntry::rank))
                .toList();
    }
}
