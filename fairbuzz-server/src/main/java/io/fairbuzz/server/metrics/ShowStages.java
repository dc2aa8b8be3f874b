package io.fairbuzz.server.metrics;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.show.ShowEnvironment.Stage;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Times the stages of the show questions that this node coordinates. Thread-safe. */
public final class ShowStages {
    private final Map<Stage, Timer> timers = new EnumMap<>(Stage.class);

    public ShowStages(MeterRegistry registry) {
        for (Stage stage : Stage.values()) {
            timers.put(
                    stage,
                    Timer.builder("fairbuzz.show.stage")
                            .description(
                                    "Each stage's duration between the opening of a show's question and its delivery")
                            .tag("stage", stage.name().toLowerCase(Locale.ROOT))
                            .register(registry));
        }
    }

    public void recordDuration(Stage stage, long micros) {
        requireNonNull(timers.get(stage)).record(micros, TimeUnit.MICROSECONDS);
    }
}
