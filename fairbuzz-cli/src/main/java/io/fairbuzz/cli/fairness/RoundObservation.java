package io.fairbuzz.cli.fairness;

import io.fairbuzz.client.host.HostClient;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.protocol.host.AnswerReport;
import io.fairbuzz.protocol.host.RankingEntry;
import io.fairbuzz.protocol.host.Ruling;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The ranked answers of one round in all rooms, by player ID.
 *
 * @param predictedDelaysMillis omits the link class whose delay changes, because its estimates depend on when a probe
 *     happens to be sent
 * @param pausedAnswerCount the answers whose evidence shows a pause of at least 100 ms
 */
record RoundObservation(Map<String, Result> results, Map<String, Long> predictedDelaysMillis, long pausedAnswerCount) {
    private static final String VARYING_LINK = "near_deadline";
    private static final long MIN_PAUSE_MILLIS = 100;

    /** Tied answers share the best of their ranks, because tie order depends on the room ID. */
    record Result(int rank, long reactionMicros) {}

    static RoundObservation readRound(HostClient host, List<RoomHistory> rooms, int round) {
        Map<String, Result> results = new HashMap<>();
        Map<String, Long> predictedDelaysMillis = new HashMap<>();
        long pausedAnswerCount = 0;
        for (RoomHistory room : rooms) {
            Ruling ruling = host.awaitRuling(room.roomId, round).join();
            Map<Long, Result> resultsByReaction = new HashMap<>();
            Map<String, CompletableFuture<AnswerReport>> reports = new HashMap<>();
            for (RankingEntry entry : ruling.ranking()) {
                results.put(
                        entry.playerId(),
                        resultsByReaction.computeIfAbsent(
                                entry.reactionUs(), micros -> new Result(entry.rank(), micros)));
                reports.put(entry.playerId(), host.getAnswer(room.roomId, round, entry.playerId()));
            }
            for (var report : reports.entrySet()) {
                var evidence = report.getValue().join().evidence();
                predictedDelaysMillis.put(
                        report.getKey(), evidence.required("predicted_delay_ms").asLong());
                pausedAnswerCount += evidence.required("pause_ms").asLong() >= MIN_PAUSE_MILLIS ? 1 : 0;
            }
            room.players.stream()
                    .filter(player -> player.link.equals(VARYING_LINK))
                    .forEach(player -> predictedDelaysMillis.remove(player.playerId));
        }
        return new RoundObservation(results, predictedDelaysMillis, pausedAnswerCount);
    }

    /** Counts the players whose rank or time differs, or who are ranked in only one of the runs. */
    long countChangedResults(RoundObservation control) {
        Set<String> playerIds = new HashSet<>(results.keySet());
        playerIds.addAll(control.results.keySet());
        return playerIds.stream()
                .filter(id -> !Objects.equals(results.get(id), control.results.get(id)))
                .count();
    }

    /** Returns the 99th percentile, over players, of the absolute difference between the two runs' estimates. */
    long computeShiftMillis(RoundObservation control) {
        long[] shifts = predictedDelaysMillis.entrySet().stream()
                .mapToLong(entry -> Math.abs(entry.getValue()
                        - control.predictedDelaysMillis.getOrDefault(entry.getKey(), entry.getValue())))
                .sorted()
                .toArray();
        return shifts[shifts.length * 99 / 100];
    }
}
