package io.fairbuzz.server.api.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.Disturbance;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.JudgedAnswer;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.protocol.host.AnswerReport;
import io.fairbuzz.protocol.host.HostJson;
import io.fairbuzz.server.api.http.Responses;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Presents one player's outcome with the evidence for a dispute. A duration that nobody could measure is null. */
public final class AnswerReports {
    private AnswerReports() {}

    public static AnswerReport createReport(HostReply.AnswerState state) {
        ObjectNode evidence = createEvidence(state);
        PlayerOutcome outcome = state.outcome();
        if (outcome == null) {
            return new AnswerReport("pending", null, null, null, evidence);
        }
        return new AnswerReport(
                Responses.getPublicName(outcome.getStatus()),
                getReasonName(outcome.refusal()),
                outcome.rank() > 0 ? outcome.rank() : null,
                getKnownDuration(outcome.reactionMicros()),
                evidence);
    }

    private static ObjectNode createEvidence(HostReply.AnswerState state) {
        ObjectNode evidence = HostJson.MAPPER
                .createObjectNode()
                .put("eligible", state.eligible())
                .put("passed", state.passed());
        if (state.judged() != null) {
            putAnswer(evidence, state.judged());
        }
        if (state.lateAnswer() != null) {
            putAnswer(evidence.putObject("late_answer"), state.lateAnswer());
        }
        CloseEvidence close = state.close();
        if (close != null) {
            evidence.putObject("close")
                    .put("reason", Responses.getPublicName(close.reason()))
                    .put("duration_us", getKnownDuration(close.durationMicros()))
                    .put("deadline_us", getKnownDuration(close.deadlineMicros()))
                    .put("silent_count", close.silentCount());
            putDisturbances(evidence.withObjectProperty("close"), close.disturbanceMask());
            if (close.hasMissingCount()) {
                evidence.withObjectProperty("close").put("missing_count", close.missingCount());
            }
            if (close.hasCollectionLimit()) {
                evidence.withObjectProperty("close").put("collection_limit_us", close.collectionLimitMicros());
            }
        }
        return evidence;
    }

    private static void putAnswer(ObjectNode target, JudgedAnswer judged) {

        target.put("reaction_us", judged.answer().reactionMicros())
                .put("choice", judged.answer().choice())
                .put("refusal", getReasonName(judged.refusal()));
        if (judged.evidence().isErased()) {
            target.put("erased", true);
        } else {
            putMeasurements(target, judged.evidence(), judged.getDisturbances());
        }
        if (judged.mayFollowReveal()) {
            target.put("may_follow_reveal", true);
        }
        judged.evidence().getFlags().forEach(target.putArray("flags")::add);
    }

    private static void putMeasurements(ObjectNode target, AnswerEvidence observed, int disturbanceMask) {
        target.put("round_trip_us", getKnownDuration(observed.maxRoundTripMicros()))
                .put("min_round_trip_us", getKnownDuration(observed.minRoundTripMicros()))
                .put("arrival_us", getKnownDuration(observed.arrivalMicros()))
                .put("predicted_delay_ms", observed.predictedDelayMillis())
                .put("allowance_ms", observed.allowanceMillis())
                .put("pause_ms", observed.pauseMillis())
                .put("unexplained_delay_ms", observed.unexplainedDelayMillis())
                .put("reconnected", observed.reconnected());
        putDisturbances(target, disturbanceMask);
        if (observed.hasPromptDelay()) {
            target.put("prompt_delay_ms", observed.promptDelayMillis());
        }
        if (observed.probes() != null) {
            target.put("usual_round_trip_us", observed.probes().usualRoundTripMicros())
                    .put("hold_us", getKnownDuration(observed.probes().holdMicros()));
        }
    }

    private static void putDisturbances(ObjectNode target, int mask) {
        target.put("failover", Disturbance.includesFailover(mask));
        Stream.of(Disturbance.values())
                .filter(cause -> cause != Disturbance.UNKNOWN && cause.isIn(mask))
                .forEach(cause -> target.withArrayProperty("disturbances").add(Responses.getPublicName(cause)));
    }

    private static @Nullable String getReasonName(@Nullable RefusalReason reason) {
        return reason == null ? null : Responses.getPublicName(reason);
    }

    private static @Nullable Long getKnownDuration(long micros) {
        return micros == Durations.UNKNOWN ? null : micros;
    }
}
