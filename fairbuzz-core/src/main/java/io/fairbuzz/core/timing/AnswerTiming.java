package io.fairbuzz.core.timing;

import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.BinaryWriter;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.model.AnswerEvidence;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.ProbeEvidence;

/**
 * A gateway's measurements of one answer, from the prompt on the answer's connection.
 *
 * @param maxRoundTripMicros {@link Durations#UNKNOWN} if the player may have had the prompt earlier on another connection
 * @param resumed whether the connection joined after the question had opened
 * @param disturbed whether a disturbance touched the connection after the prompt
 */
public record AnswerTiming(
        long maxRoundTripMicros,
        long minRoundTripMicros,
        long predictedDelayMicros,
        long allowanceMicros,
        long stoppedMicros,
        ProbeEvidence probes,
        boolean resumed,
        boolean disturbed)
        implements Encodable {

    /** For an answer on a connection that has not had the prompt. */
    public static final AnswerTiming UNMEASURED =
            new AnswerTiming(Durations.UNKNOWN, 0, 0, 0, 0, ProbeEvidence.NONE, true, false);

    /**
     * Adds the primary's observations. The question's age bounds a round trip whose first prompt no gateway can name.
     *
     * @param arrivedLatest on the primary's clock
     * @param rejoined whether this primary has seen the player join during the question
     */
    public AnswerEvidence toEvidence(
            long reactionMicros, QuestionAge age, long arrivedLatest, boolean rejoined, boolean shardDisturbed) {
        long minAgeMicros = age.getMinMicros(arrivedLatest);
        long wallMicros = maxRoundTripMicros;
        if (wallMicros == Durations.UNKNOWN || rejoined) {
            wallMicros = age.getMaxMicros(arrivedLatest);

        } else if (age.inherited()) {
            // The earlier primary may have sent the prompt to a second connection first.
            wallMicros = Math.max(wallMicros, minAgeMicros);
        }
        long minMicros = resumed ? Math.max(minRoundTripMicros, minAgeMicros) : minRoundTripMicros;
        return new AnswerEvidence(
                wallMicros,
                minMicros,
                minAgeMicros,
                Durations.toMillis(predictedDelayMicros),
                Durations.toMillis(allowanceMicros),
                Durations.toMillis(stoppedMicros),
                Durations.toMillis(DelayFlags.computeUnexplainedMicros(reactionMicros, wallMicros, minMicros, probes)),
                resumed || rejoined,
                disturbed || shardDisturbed,
                false,
                probes);
    }

    public static AnswerTiming read(BinaryReader reader) {
        return new AnswerTiming(
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                ProbeEvidence.read(reader),
                reader.readBoolean(),
                reader.readBoolean());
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
                .writeBoolean(disturbed);
    }
}
