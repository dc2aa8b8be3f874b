package io.fairbuzz.loadtest.generator;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import org.jspecify.annotations.Nullable;

/** A JSON line from a worker process to its coordinator. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
    @JsonSubTypes.Type(WorkerMessage.Status.class),
    @JsonSubTypes.Type(WorkerMessage.FirstRuling.class),
    @JsonSubTypes.Type(WorkerMessage.PhaseEnd.class)
})
sealed interface WorkerMessage {
    enum Phase {
        /** The worker then reads the start time of round 1 from its standard input, followed by proxy faults. */
        JOIN,
        /** The worker then waits for an empty line on its standard input, which says that no fault is left. */
        PLAY,
        /** The worker has written its files. */
        CHECK
    }

    /** {@code gateway} is the endpoint that most players of room 0 use. */
    record Status(Progress.Totals totals, @Nullable String gateway) implements WorkerMessage {}

    /** A player of room 0 has read the ruling of {@code round}. */
    record FirstRuling(int round) implements WorkerMessage {}

    record PhaseEnd(Phase phase) implements WorkerMessage {}
}
