package io.fairbuzz.loadtest.report;

import io.fairbuzz.loadtest.history.Interruption;
import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.QuestionRecord;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.loadtest.workload.Draws.Honesty;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** The latency samples of one question in one room, in microseconds. */
final class QuestionMeasures {
    static final String ROW_HEADER = "room_index,room_id,round,primary,replicas,gateways,ruling_wait_p50_ms,"
            + "ruling_wait_max_ms,oracle_wait_p50_ms,oracle_wait_max_ms,service_lag_p50_ms,service_lag_max_ms,"
            + "prompt_lag_p50_ms,prompt_lag_max_ms,player_count,opened_ms,last_input_ms,last_ruling_ms";

    /** A server must have stopped awaiting a player who went silent this long before the question. */
    private static final long SILENCE_DETECTION_MICROS = 10_000_000;

    private final RoomHistory room;
    private final QuestionRecord question;
    private final List<RoundRecord> records = new ArrayList<>();
    private final Map<Latency, List<Long>> latencies = new EnumMap<>(Latency.class);
    private long lastHonestInputAt;
    private long oracleCloseAt;
    private long lastNeededWriteAt;
    private boolean hasSilentPlayer;

    QuestionMeasures(RoomHistory room, QuestionRecord question) {
        this.room = room;
        this.question = question;
        long firstRulingReadAt = room.findFirstRulingReadAt(question.round);
        room.players.forEach(player -> addInput(player, firstRulingReadAt));
        records.forEach(record -> addSamples(record, firstRulingReadAt));
        addSample(Latency.GENERATOR_LAG, question.sendLagUs);
        if (question.ruledAt != 0 && firstRulingReadAt != 0) {
            addSample(Latency.HOST_RULING_LAG, Math.max(0, question.ruledAt - firstRulingReadAt));
        }
    }

    Map<Latency, List<Long>> getLatencies() {
        return latencies;
    }

    /** Adds the latencies of a show. {@code sealedAt} is 0 if it is unknown. */
    void addShowSamples(long sealedAt, long windowEndAt) {
        for (RoundRecord record : records) {
            if (record.rulingReadAt != 0 && sealedAt != 0) {
                addSample(Latency.SEAL_TO_RANK, record.rulingReadAt - sealedAt);
            }
            if (record.rulingDeliveredAt != 0) {
                addSample(Latency.WINDOW_END_TO_RANK, record.rulingDeliveredAt - windowEndAt);
            }
        }
    }

    LongStream streamAnswerWriteTimes() {
        return records.stream()
                .filter(record -> record.answered && record.writtenAt != 0)
                .mapToLong(record -> record.writtenAt);
    }

    String formatRow() {
        List<String> cells = new ArrayList<>(List.of(
                String.valueOf(room.roomIndex),
                room.roomId,
                String.valueOf(question.round),
                room.primary,
                String.join(" ", room.replicas),
                String.join(" ", room.gateways)));
        for (Latency latency :
                List.of(Latency.RULING_WAIT, Latency.ORACLE_WAIT, Latency.SERVICE_LAG, Latency.PROMPT_LAG)) {
            List<Long> samples =
                    latencies.getOrDefault(latency, List.of()).stream().sorted().toList();
            cells.add(
                    samples.isEmpty()
                            ? ","
                            : samples.get(samples.size() / 2) / 1000.0 + "," + samples.getLast() / 1000.0);
        }
        long lastRulingReadAt = records.stream()
                .filter(record -> record.rulingReadAt != 0)
                .mapToLong(record -> record.rulingReadAt)
                .max()
                .orElse(0);
        cells.add(String.valueOf(records.size()));
        cells.add(formatOffset(question.openedAt));
        cells.add(formatOffset(hasSilentPlayer ? 0 : lastNeededWriteAt));
        cells.add(formatOffset(lastRulingReadAt));
        return String.join(",", cells);
    }

    /** Returns the milliseconds from the scheduled question to {@code time}, or an empty cell if that is 0. */
    private String formatOffset(long time) {
        return time == 0 ? "" : String.valueOf((time - question.scheduledAt) / 1000.0);
    }

    private void addInput(PlayerRecord player, long firstRulingReadAt) {
        RoundRecord record = player.findRound(question.round);
        if (record != null && !wasAbsent(player, firstRulingReadAt)) {
            records.add(record);
        }
        boolean awaited = (record == null || record.displayedAt == 0)
                ? player.wasWelcomedBefore(question.sentAt)
                        && !player.hasLeftBefore(question.sentAt - SILENCE_DETECTION_MICROS)
                : !record.promptIneligible && (player.wasWelcomedBefore(question.sentAt) || record.elapsedUs == 0);
        if (!awaited) {
            return;
        }
        long neededWriteAt = record != null && record.writtenAt != 0 ? record.writtenAt : player.leaveWrittenAt;
        if (neededWriteAt == 0 || neededWriteAt > firstRulingReadAt) {
            hasSilentPlayer = true;
        } else {
            lastNeededWriteAt = Math.max(lastNeededWriteAt, neededWriteAt);
        }
        // No server may wait for an input that is delayed beyond max_link_delay.
        if (record != null
                && record.writtenAt != 0
                && record.promptDelayUs + record.uplinkDelayUs <= room.maxLinkDelayUs
                && (player.departures.isEmpty() || isTimely(record, firstRulingReadAt))) {
            oracleCloseAt = Math.max(oracleCloseAt, computeEarliestSendAt(player, record) + record.uplinkDelayUs);
            if (player.honesty == Honesty.HONEST) {
                lastHonestInputAt = Math.max(lastHonestInputAt, record.inputAt);
            }
        }
    }

    /** A player whose phone was locked during the question or its ruling has waited for nothing. */
    private boolean wasAbsent(PlayerRecord player, long firstRulingReadAt) {
        return player.interruptions.stream()
                .anyMatch(interruption -> interruption.cause() == Interruption.Cause.ABSENCE
                        && interruption.computeOverlapMicros(question.sentAt, firstRulingReadAt) > 0);
    }

    /** A departure delays an input beyond its link delay. If that input counted, it would shorten the room's wait. */
    private boolean isTimely(RoundRecord record, long firstRulingReadAt) {
        long reactionMicros = record.inputAt - record.displayedAt + record.elapsedUs;
        return record.writtenAt <= firstRulingReadAt
                && record.writtenAt - question.sentAt - reactionMicros <= room.maxLinkDelayUs;
    }

    /** An input cannot be sent before the injected part of a reconnection that preceded its first write. */
    private static long computeEarliestSendAt(PlayerRecord player, RoundRecord record) {
        long sentAt = record.writtenAt - record.uplinkDelayUs;
        return player.interruptions.stream()
                .filter(interruption ->
                        interruption.cause() != Interruption.Cause.SERVICE && interruption.endAt() <= sentAt)
                .mapToLong(interruption ->
                        Math.min(interruption.endAt(), interruption.startAt() + interruption.injectedUs()))
                .reduce(record.inputAt, Math::max);
    }

    private void addSamples(RoundRecord record, long firstRulingReadAt) {
        if (record.promptReadAt != 0 && record.elapsedUs == 0 && !record.promptIneligible) {
            addSample(Latency.GENERATOR_PROMPT_READ_LAG, record.promptReadLagUs);
            addSample(Latency.PROMPT_LAG, record.promptReadAt - question.scheduledAt);
        }
        if (record.writtenAt != 0) {
            addSample(Latency.GENERATOR_DISPLAY_LAG, record.displayedLagUs);
            addSample(Latency.GENERATOR_LAG, record.writeLagUs);
            if (record.replyReadAt != 0) {
                addSample(Latency.RECEIPT_LAG, record.replyReadAt - record.writtenAt);
            }
        }
        if (record.rulingReadAt != 0) {
            addSample(Latency.GENERATOR_RULING_READ_LAG, record.rulingReadLagUs);
            addSample(Latency.RULING_FAN_OUT, record.rulingReadAt - firstRulingReadAt);
            if (!hasSilentPlayer && lastNeededWriteAt > question.sentAt) {
                addSample(Latency.SERVICE_LAG, record.rulingReadAt - lastNeededWriteAt);
            }
        }
        if (record.rulingDeliveredAt != 0 && lastHonestInputAt != 0) {
            addSample(Latency.RULING_WAIT, record.rulingDeliveredAt - lastHonestInputAt);
            addSample(Latency.ORACLE_WAIT, oracleCloseAt + record.rulingDelayUs - lastHonestInputAt);
        }
    }

    private void addSample(Latency latency, long micros) {
        latencies.computeIfAbsent(latency, _ -> new ArrayList<>()).add(micros);
    }
}
