package io.fairbuzz.core.timing;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.Disturbance;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.ProbeEvidence;

/**
 * A gateway's measurements of one answer, from the prompt on the answer's connection.
 *
 * @param maxRoundTripMicros {@link Durations#UNKNOWN} if the player may have had the prompt earlier on another connection
 * @param resumed whether the connection joined after the question had opened
 * @param disturbanceMask the {@link Disturbance}s of the connection after the prompt. It is 0 or 1 before protocol version 6
 * @param gatewayDelayMicros from the gateway's first prompt of the question to this connection's
 * @param fanOutDelayMicros the longest possible time from the start of the primary's fan-out to this connection's prompt.
 *     It is {@link Durations#UNKNOWN} before protocol version 3, which encodes none of the last three fields
 * @param promptStalled whether the question reached the gateway after {@link DelayFlags#MAX_PROMPT_TRANSIT_MICROS}
 */
public record AnswerTiming(
        long maxRoundTripMicros,
        long minRoundTripMicros,
        long predictedDelayMicros,
        long allowanceMicros,
        long stoppedMicros,
        ProbeEvidence probes,
        boolean resumed,
        int disturbanceMask,
        long gatewayDelayMicros,
        long fanOutDelayMicros,
        boolean promptStalled)
        implements Encodable {

    /** For an answer on a connection that has not had the prompt. */
    public static final AnswerTiming UNMEASURED =
            new AnswerTiming(Durations.UNKNOWN, 0, 0, 0, 0, ProbeEvidence.NONE, true, 0, 0, Durations.UNKNOWN, false);

    /**
     * Adds the primary's observations. The question's age bounds a round trip whose first prompt no gateway can name.
     *
     * @param rejoined whether this primary has seen the player join during the question
     */
    public AnswerEvidence toEvidence(
            long reactionMicros, QuestionAge age, AnswerContext context, boolean rejoined, boolean disqualified) {
        long maxAgeMicros = computeMaxAgeMicros(reactionMicros, age, context.getLatestArrival());
        long minAgeMicros = age.getMinMicros(context.getEarliestArrival());
        if (maxAgeMicros != Durations.UNKNOWN) {
            minAgeMicros = Math.min(minAgeMicros, maxAgeMicros);
        }
        long wallMicros = maxRoundTripMicros;
        long queuedMicros = 0;
        if (wallMicros == Durations.UNKNOWN || rejoined) {
            wallMicros = maxAgeMicros;
        } else if (age.inherited()) {
            // The earlier primary may have sent the prompt to a second connection first.
            wallMicros = Math.max(wallMicros, minAgeMicros);
            if (ReactionBounds.exceedsRoundTrip(reactionMicros, wallMicros)) {
                wallMicros = resumed ? maxAgeMicros : computeRoomPromptAgeMicros(age, context.getLatestArrival());
            } else if (context.rejoinExcluded()) {
                queuedMicros = computeQueuedMicros(reactionMicros, wallMicros);
                wallMicros -= queuedMicros;
            }
        }
        long minMicros = resumed ? Math.max(minRoundTripMicros, minAgeMicros) : minRoundTripMicros;
        if (ReactionBounds.exceedsRoundTrip(reactionMicros, context.getPromptAgeMicros())) {
            // A refusal states the bound that caused it. An accepted answer gets no credit for a late first prompt.
            wallMicros = context.getPromptAgeMicros();
            minMicros = Math.min(minRoundTripMicros, wallMicros);
        } else if (!hasPromptDelays() && !ReactionBounds.exceedsRoundTrip(reactionMicros, wallMicros)) {
            // The gateway has not measured the prompt delay, so the round trip includes it.
            wallMicros = Math.max(wallMicros, maxAgeMicros);
        }
        long promptDelayMillis = Math.max(
                computePromptDelayMillis(wallMicros, context.exclusiveMicros()), Math.ceilDiv(queuedMicros, 1000));
        boolean stalled = promptStalled && DelayFlags.isPromptStalled(fanOutDelayMicros, context.zoneRoundTripMicros());
        ProbeEvidence credited = limitUsualRoundTrip(context.otherRoundTripMicros());
        return new AnswerEvidence(
                wallMicros,
                minMicros,
                minAgeMicros,
                Durations.toMillis(predictedDelayMicros),
                Durations.toMillis(allowanceMicros),
                Durations.toMillis(stoppedMicros),
                Durations.toMillis(DelayFlags.computeUnexplainedMicros(
                        reactionMicros, wallMicros, minMicros, stalled ? promptDelayMillis * 1000 : 0, credited)),
                resumed || rejoined,
                (disturbanceMask | context.disturbanceMask()) != 0,
                false,
                credited,
                promptDelayMillis,
                stalled,
                disqualified,
                true);
    }

    /**
     * Returns the part of an inherited question's {@code ageMicros} for which the prompt waited in its gateway. As without a failover,
     * that is a prompt delay and no unexplained time, unless the player has rejoined.
     */
    private long computeQueuedMicros(long reactionMicros, long ageMicros) {
        long queuedMicros = promptStalled ? 0 : Math.clamp(fanOutDelayMicros, 0, ageMicros - maxRoundTripMicros);
        return ReactionBounds.exceedsRoundTrip(reactionMicros, ageMicros - queuedMicros) ? 0 : queuedMicros;
    }

    /** Counts from the room's first prompt, unless that would refuse the answer: a new session's timer may start at the commit. */
    private static long computeMaxAgeMicros(long reactionMicros, QuestionAge age, long arrivedAt) {
        long ageMicros = age.getMaxMicros(arrivedAt);
        long promptAgeMicros = computeRoomPromptAgeMicros(age, arrivedAt);
        return ReactionBounds.exceedsRoundTrip(reactionMicros, promptAgeMicros) ? ageMicros : promptAgeMicros;
    }

    private static long computeRoomPromptAgeMicros(QuestionAge age, long arrivedAt) {
        return age.getMaxMicros(arrivedAt - age.getRoomDelayMicros());
    }

    /** The prompt may have been read on a faster connection, so the answer's own does not explain its whole round trip. */
    private ProbeEvidence limitUsualRoundTrip(long otherRoundTripMicros) {
        return probes.usualRoundTripMicros() - DelayFlags.MAX_USUAL_JITTER_MICROS <= otherRoundTripMicros
                ? probes
                : new ProbeEvidence(otherRoundTripMicros + DelayFlags.MAX_USUAL_JITTER_MICROS, probes.holdMicros());
    }

    /** Omits the part of the delay that {@code wallMicros} contains, as it does when it counts from the opening. */
    private long computePromptDelayMillis(long wallMicros, long exclusiveMicros) {
        if (maxRoundTripMicros == Durations.UNKNOWN || wallMicros == Durations.UNKNOWN) {
            return 0;
        }
        long delayMicros = Math.max(gatewayDelayMicros, Math.max(0, fanOutDelayMicros) - exclusiveMicros);
        return Math.ceilDiv(Math.max(0, delayMicros + maxRoundTripMicros - wallMicros), 1000);
    }

    /** Returns the {@link io.fairbuzz.core.model.JudgedAnswer#disturbanceMask} that {@code protocolVersion} can log. */
    public int collectDisturbances(AnswerContext context, int protocolVersion) {
        return protocolVersion >= NodeProtocol.VERSION_6 ? disturbanceMask | context.disturbanceMask() : 0;
    }

    /** Returns this timing without the causes of disturbances, unless {@code protocolVersion} has them. */
    public AnswerTiming limitToVersion(int protocolVersion) {
        return protocolVersion >= NodeProtocol.VERSION_6 || disturbanceMask == 0
                ? this
                : new AnswerTiming(
                        maxRoundTripMicros,
                        minRoundTripMicros,
                        predictedDelayMicros,
                        allowanceMicros,
                        stoppedMicros,
                        probes,
                        resumed,
                        Disturbance.UNKNOWN.toMask(true),
                        gatewayDelayMicros,
                        fanOutDelayMicros,
                        promptStalled);
    }

    /** Returns whether the round trip is known and at least {@code reactionMicros}. */
    public boolean coversReaction(long reactionMicros) {
        return maxRoundTripMicros != Durations.UNKNOWN && reactionMicros <= maxRoundTripMicros;
    }

    public boolean hasPromptDelays() {
        return fanOutDelayMicros != Durations.UNKNOWN;
    }

    public static AnswerTiming read(BinaryReader reader, boolean hasPromptDelays) {
        return new AnswerTiming(
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                ProbeEvidence.read(reader),
                reader.readBoolean(),
                reader.readByte(),
                hasPromptDelays ? reader.readLong() : 0,
                hasPromptDelays ? reader.readLong() : Durations.UNKNOWN,
                hasPromptDelays && reader.readBoolean());
    }

    @Override
    public void write(BinaryWriter writer) {
        writer.writeNumber(maxRoundTripMicros)
                .writeNumber(minRoundTripMicros)
                .writeNumber(predictedDelayMicros)
                .writeNumber(allowanceMicros)
                .writeNumber(stoppedMicros)
                .writeValue(probes)
                .writeBoolean(resumed)
                .writeByte(disturbanceMask);
        if (hasPromptDelays()) {
            writer.writeNumber(gatewayDelayMicros)
                    .writeNumber(fanOutDelayMicros)
                    .writeBoolean(promptStalled);
        }
    }
}
