package io.fairbuzz.server.metrics;

import static java.util.Objects.requireNonNull;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Times the stages from a room's last answer to its ruling. Instances on one registry share their meters. Thread-safe. */
public final class RoundStages {
    /** In the order in which a ruling passes them. */
    public enum Stage {
        /** An upper bound of an answer's time in its socket. */
        SOCKET,
        /** A gateway's batch waits for the shard's thread. */
        PRIMARY_QUEUE,
        /** From the last answer to the ruling's log entry: ranking, and the wait for earlier entries. */
        PRIMARY,
        /** From appending the ruling's entry to applying it. */
        COMMIT,
        /** A primary's batch waits for the gateway's thread. */
        GATEWAY_QUEUE,
        /** A frame waits for its socket write. */
        FAN_OUT
    }

    private static final int SAMPLING_PERIOD = 16;

    private final Map<Stage, Timer> timers = new EnumMap<>(Stage.class);

    public RoundStages(MeterRegistry registry) {
        Duration[] buckets = IntStream.of(1, 2, 4, 6, 10, 15, 25, 40, 60, 100, 150, 250, 500, 1000)
                .mapToObj(Duration::ofMillis)
                .toArray(Duration[]::new);
        for (Stage stage : Stage.values()) {
            timers.put(
                    stage,
                    Timer.builder("fairbuzz.round.stage")
                            .description("Samples of each stage's delay between a room's last answer and its ruling")
                            .tag("stage", stage.name().toLowerCase(Locale.ROOT))
                            .serviceLevelObjectives(buckets)
                            .register(registry));
        }
    }

    public void recordDelay(Stage stage, long micros) {
        getTimer(stage).record(micros, TimeUnit.MICROSECONDS);
    }

    Timer getTimer(Stage stage) {
        return requireNonNull(timers.get(stage));
    }

    /** Records a random sample of the calls, for a stage that each frame or batch passes. */
    public void sampleDelay(Stage stage, long micros) {
        if (ThreadLocalRandom.current().nextInt(SAMPLING_PERIOD) == 0) {
            recordDelay(stage, micros);
        }
    }
}
