package io.fairbuzz.loadtest.report;

import io.fairbuzz.loadtest.check.Findings;
import io.fairbuzz.loadtest.check.HistoryChecker;
import io.fairbuzz.loadtest.check.ShowChecker;
import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.QuestionRecord;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.history.ShowHistory;
import io.fairbuzz.loadtest.history.ShowQuestionRecord;
import io.fairbuzz.loadtest.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/** The findings and measures of a set of rooms. The summaries of disjoint sets add up. Not thread-safe. */
public final class Summary {
    public Findings findings = new Findings();

    /** By round. */
    public Map<Integer, Map<Latency, Distribution>> latencies = new TreeMap<>();

    /** {@link Latency#RULING_WAIT} by round and by the room's first primary, for the rounds with a fault. */
    public Map<Integer, Map<String, Distribution>> waitsByPrimary = new TreeMap<>();

    /** The number of answers first written in each millisecond since the epoch. */
    public NavigableMap<Long, Integer> answerCounts = new TreeMap<>();

    /** The rows of rooms.csv. */
    public List<String> roomRows = new ArrayList<>();

    /** Checks and measures the complete history of a room. */
    public void addRoom(RoomHistory room, Workload workload) {
        HistoryChecker.checkRoom(room, _ -> workload.question(), findings);
        measureRoom(room, workload, question -> new QuestionMeasures(room, question));
    }

    /** Checks and measures the complete history of a show, as that of one room. */
    public void addShow(ShowHistory show, List<RoomHistory> rooms, Workload workload) {
        ShowChecker.checkShow(show, rooms, _ -> workload.question(), findings);
        RoomHistory joined = show.joinRooms(rooms);
        measureRoom(joined, workload, question -> {
            ShowQuestionRecord record = show.questions.get(question.round - 1);
            QuestionMeasures measures = new QuestionMeasures(joined, question);
            measures.addShowSamples(
                    Math.max(record.lastSealAt, record.releaseSentAt),
                    question.scheduledAt + workload.question().windowMicros());
            return measures;
        });
    }

    private void measureRoom(
            RoomHistory room, Workload workload, Function<QuestionRecord, QuestionMeasures> measureQuestion) {
        for (QuestionRecord question : room.questions) {
            QuestionMeasures measures = measureQuestion.apply(question);
            measures.getLatencies()
                    .forEach((latency, values) ->
                            values.forEach(getDistribution(question.round, latency)::recordMicros));
            if (workload.faults().stream().anyMatch(fault -> fault.round() == question.round)) {
                measures.getLatencies()
                        .getOrDefault(Latency.RULING_WAIT, List.of())
                        .forEach(getWaits(question.round, room.primary)::recordMicros);
            }
            measures.streamAnswerWriteTimes().forEach(time -> answerCounts.merge(time / 1000, 1, Integer::sum));
            roomRows.add(measures.formatRow());
        }
        for (PlayerRecord player : room.players) {
            if (!player.initial && player.welcomeReadAt != 0) {
                long round = room.questions.stream()
                        .filter(question -> question.scheduledAt <= player.joinStartedAt)
                        .count();
                getDistribution((int) Math.max(1, round), Latency.JOIN_LAG).recordMicros(player.joinLagUs);
            }
        }
    }

    public void addSummary(Summary other) {
        findings.addFindings(other.findings);
        other.latencies.forEach((round, byLatency) -> byLatency.forEach(
                (latency, values) -> getDistribution(round, latency).addDistribution(values)));
        other.waitsByPrimary.forEach((round, byPrimary) ->
                byPrimary.forEach((primary, values) -> getWaits(round, primary).addDistribution(values)));
        other.answerCounts.forEach((millis, count) -> answerCounts.merge(millis, count, Integer::sum));
        roomRows.addAll(other.roomRows);
    }

    Distribution getWaits(int round, String primary) {
        return waitsByPrimary
                .computeIfAbsent(round, _ -> new TreeMap<>())
                .computeIfAbsent(primary, _ -> new Distribution());
    }

    Distribution getDistribution(int round, Latency latency) {
        return latencies.computeIfAbsent(round, _ -> new TreeMap<>()).computeIfAbsent(latency, _ -> new Distribution());
    }
}
