package io.fairbuzz.core.primary.age;

import io.fairbuzz.core.host.QuestionId;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.core.timing.QuestionAge;
import io.fairbuzz.core.timing.RemoteReading;
import io.fairbuzz.core.timing.Timeouts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Gets the ages of open questions from the other replicas when this one cannot bound them, as after a restart. A delayed
 * packet only widens the bounds. Each query and its reply also relate two clocks, which bounds the ages of later openings.
 */
public final class AgeExchange {
    private static final long QUERY_INTERVAL_MICROS = 500_000;
    private static final long URGENT_QUERY_INTERVAL_MICROS = 50_000;

    /** By then a follower that has just received an opening has learned of its commit. */
    private static final long CATCH_UP_MICROS = 600_000;

    /** A replica that has not replied by then is unreachable. */
    private static final long REPLY_TIMEOUT_MICROS = 3_000_000;

    /** Drops the age of a question whose room has become idle, or was deleted. */
    private static final long MAX_PENDING_AGE_MICROS = 600_000_000;

    private final ReplicaEnvironment environment;
    private final ShardState state;
    private final QuestionAges ages;
    private long nextQueryAt = Long.MIN_VALUE;
    /** The queries whose replies are still awaited. A count, unlike a deadline, is not used up by a pause. */
    private long urgentQueryCount;

    /** The replicas that have not replied since {@link #startQueries}. */
    private final Set<String> silentReplicas = new HashSet<>();

    /** The ages of questions whose opening this replica may have yet to apply. Their source may restart before that. */
    private final Map<QuestionId, QuestionAge> pendingAges = new LinkedHashMap<>();

    private boolean started;

    public AgeExchange(ReplicaEnvironment environment, ShardState state, QuestionAges ages) {
        this.environment = environment;
        this.state = state;
        this.ages = ages;
    }

    /** Keeps the ages that {@code earlier} had before a snapshot replaced its state. */
    public void copyAges(AgeExchange earlier) {
        pendingAges.putAll(earlier.collectAges(environment.readClock()));
    }

    /** Queries every replica until it replies or times out. Call on election; a new replica does so by itself. */
    public void startQueries() {
        applyPendingAges(environment.readClock());
        started = canQuery();
        if (started) {
            silentReplicas.clear();
            silentReplicas.addAll(environment.listOtherReplicas());
            urgentQueryCount = REPLY_TIMEOUT_MICROS / URGENT_QUERY_INTERVAL_MICROS;
            nextQueryAt = Long.MIN_VALUE;
        }
    }

    /** Returns whether a missing age may still arrive soon. */
    public boolean isAwaitingReports() {
        return urgentQueryCount > 0;
    }

    /** Returns whether every other replica has replied since {@link #startQueries}, except one, as the failed primary. */
    public boolean hasReportsOfSurvivors() {
        return silentReplicas.size() <= 1;
    }

    /** Returns the microseconds until the next urgent query. Other queries cause no wake-up. */
    public long sendDueQueries() {
        long now = environment.readClock();
        if (now >= nextQueryAt) {
            if (!started) {
                startQueries();
            }
            urgentQueryCount = Math.max(0, urgentQueryCount - 1);
            nextQueryAt = now + (isAwaitingReports() ? URGENT_QUERY_INTERVAL_MICROS : QUERY_INTERVAL_MICROS);
            applyPendingAges(now);
            boolean needsAges = lacksAges();
            if (started && (needsAges || isAwaitingReports())) {
                GatewayPacket query = new GatewayPacket.AgeQuery(environment.getClockId(), now);
                environment.listOtherReplicas().stream()
                        .filter(nodeId -> needsAges || silentReplicas.contains(nodeId))
                        .forEach(nodeId -> environment.sendToReplica(nodeId, query));
            }
        }
        return isAwaitingReports() ? nextQueryAt - now : Timeouts.NEVER;
    }

    public void answerQuery(String nodeId, GatewayPacket.AgeQuery query) {
        ages.receiveReading(new GatewayPacket.ClockReading(query.clockId(), query.reading()));
        GatewayPacket.ClockReading answeredAt =
                new GatewayPacket.ClockReading(environment.getClockId(), environment.readClock());
        environment.sendToReplica(
                nodeId, new GatewayPacket.AgeReport(query.clockId(), query.reading(), answeredAt, listBounds()));
    }

    public void receiveReport(String nodeId, GatewayPacket.AgeReport report) {
        if (report.clockId() != environment.getClockId()) {
            return;
        }
        ages.relateClock(report.answeredAt(), report.reading());
        long now = environment.readClock();
        for (GatewayPacket.AgeBounds bounds : report.ages()) {
            pendingAges.merge(
                    new QuestionId(bounds.roomId(), bounds.question()),
                    convertBounds(bounds, report.reading(), now),
                    QuestionAge::withBoundsOf);
        }
        applyPendingAges(now);
        silentReplicas.remove(nodeId);
        if (silentReplicas.isEmpty()) {
            urgentQueryCount =
                    Math.min(urgentQueryCount, lacksAges() ? CATCH_UP_MICROS / URGENT_QUERY_INTERVAL_MICROS : 0);
        }
    }

    private boolean lacksAges() {
        return ages.countBoundedAges() < state.getOpenQuestionCount();
    }

    private boolean canQuery() {
        return !environment.listOtherReplicas().isEmpty();
    }

    /**
     * Converts the reply to a query of {@code queriedAt}. The upper bound needs no margin for drift: it is a sum of
     * intervals, and the timer tolerance covers a player's drift from the clock of each.
     */
    private static QuestionAge convertBounds(GatewayPacket.AgeBounds bounds, long queriedAt, long now) {
        QuestionAge age = QuestionAge.createUnknown(now).withOpenedEarliest(queriedAt - bounds.maxMicros());
        return bounds.minMicros() == Durations.UNKNOWN
                ? age
                : age.withOpenedLatest(now - bounds.minMicros() + bounds.minMicros() / RemoteReading.DRIFT_DIVISOR);
    }

    /** Passes on the pending ages of open questions, and drops those of ruled ones. */
    private void applyPendingAges(long now) {
        for (var entries = pendingAges.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<QuestionId, QuestionAge> entry = entries.next();
            QuestionId id = entry.getKey();
            Room room = state.findLiveRoom(id.roomId());
            if (state.findOpenQuestion(id.roomId(), id.question()) != null) {
                ages.addBounds(id.roomId(), entry.getValue(), now);
            }
            if ((room != null && room.getLastQuestion() >= id.question())
                    || entry.getValue().getMaxMicros(now) > MAX_PENDING_AGE_MICROS) {
                entries.remove();
            }
        }
    }

    /** Returns every age with an upper bound. */
    private Map<QuestionId, QuestionAge> collectAges(long now) {
        applyPendingAges(now);
        Map<QuestionId, QuestionAge> collected = new LinkedHashMap<>(pendingAges);
        for (Room room : state.getLiveRooms()) {
            QuestionAge age = ages.getAge(room.getId(), now);
            if (age.openedEarliest() != null) {
                collected.put(new QuestionId(room.getId(), room.getLastQuestion()), age);
            }
        }
        return collected;
    }

    private List<GatewayPacket.AgeBounds> listBounds() {
        long now = environment.readClock();
        List<GatewayPacket.AgeBounds> bounds = new ArrayList<>();
        collectAges(now)
                .forEach((id, age) -> bounds.add(new GatewayPacket.AgeBounds(
                        id.roomId(), id.question(), age.getMinMicros(now), age.getMaxMicros(now))));
        return bounds;
    }
}
