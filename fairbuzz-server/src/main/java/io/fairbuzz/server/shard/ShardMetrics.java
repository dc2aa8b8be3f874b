package io.fairbuzz.server.shard;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.wait.TimeoutCause;
import io.fairbuzz.server.metrics.RoundStages;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The meters that all replicas of a node share. */
final class ShardMetrics {
    final RoundStages stages;

    private final Map<CloseEvidence.Reason, Timer> rulingWaits = new EnumMap<>(CloseEvidence.Reason.class);
    private final Map<RefusalReason, Counter> refusals = new EnumMap<>(RefusalReason.class);
    private final Map<TimeoutCause, Counter> timeouts = new EnumMap<>(TimeoutCause.class);
    private final Counter acceptedAnswers;
    private final Counter lateWinners;
    private final AtomicLong lastRulingEpochMillis = new AtomicLong();

    ShardMetrics(MeterRegistry registry) {
        stages = new RoundStages(registry);
        Duration[] buckets = IntStream.of(5, 10, 25, 50, 100, 250, 500, 1000, 2000, 4000, 8000, 16_000)
                .mapToObj(Duration::ofMillis)
                .toArray(Duration[]::new);
        for (CloseEvidence.Reason reason : CloseEvidence.Reason.values()) {
            rulingWaits.put(
                    reason,
                    Timer.builder("fairbuzz.ruling.wait")
                            .description("From a question's last answer or pass to the commit of its ruling")
                            .tag("close_reason", reason.name().toLowerCase(Locale.ROOT))
                            .serviceLevelObjectives(buckets)
                            .register(registry));
        }
        for (RefusalReason reason : EnumSet.range(RefusalReason.NOT_ELIGIBLE, RefusalReason.EXCESSIVE_DELAY)) {
            refusals.put(
                    reason,
                    Counter.builder("fairbuzz.answers.refused")
                            .description("Players' first answers that were refused")
                            .tag("reason", reason.name().toLowerCase(Locale.ROOT))
                            .register(registry));
        }
        acceptedAnswers = Counter.builder("fairbuzz.answers.accepted")
                .description("Players' first answers that were accepted")
                .register(registry);
        for (TimeoutCause cause : TimeoutCause.values()) {
            timeouts.put(
                    cause,
                    Counter.builder("fairbuzz.player.timeouts")
                            .description("Players whom a question has stopped awaiting")
                            .tag("cause", cause.name().toLowerCase(Locale.ROOT))
                            .register(registry));
        }
        lateWinners = Counter.builder("fairbuzz.answers.late.winners")
                .description("Late answers that would have won")
                .register(registry);
        TimeGauge.builder("fairbuzz.ruling.timestamp", lastRulingEpochMillis::get, TimeUnit.MILLISECONDS)
                .description("The Unix time at which a primary last committed a room's ruling, or its seal in a show")
                .strongReference(true)
                .register(registry);
    }

    /** {@code waitMicros} includes {@code commitMicros}. */
    void recordRuling(CloseEvidence evidence, long waitMicros, long commitMicros) {
        lastRulingEpochMillis.set(System.currentTimeMillis());
        stages.recordDelay(RoundStages.Stage.COMMIT, commitMicros);
        if (evidence.reason() == CloseEvidence.Reason.ALL_RESPONDED) {
            stages.recordDelay(RoundStages.Stage.PRIMARY, Math.max(0, waitMicros - commitMicros));
        }
        requireNonNull(rulingWaits.get(evidence.reason())).record(waitMicros, TimeUnit.MICROSECONDS);
    }

    void recordVerdict(@Nullable RefusalReason refusal) {
        (refusal == null ? acceptedAnswers : requireNonNull(refusals.get(refusal))).increment();
    }

    void recordTimeout(TimeoutCause cause) {
        requireNonNull(timeouts.get(cause)).increment();
    }

    void recordLateWinner() {
        lateWinners.increment();
    }
}
