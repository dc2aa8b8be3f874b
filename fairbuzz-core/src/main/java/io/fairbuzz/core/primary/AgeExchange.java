package io.fairbuzz.core.primary;

import io.fairbuzz.core.codec.NodeProtocol;
import io.fairbuzz.core.log.Room;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.core.timing.QuestionAge;
import io.fairbuzz.core.timing.Timeouts;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Gets the ages of open questions from the other replicas when this one cannot bound them, as after a restart. A delayed
 * packet only widens the bounds. Each query and its reply also relate two clocks, which bounds the ages of later openings.
 */
final class AgeExchange {
    private static final long QUERY_INTERVAL_MICROS = 500_000;
    private static final long URGENT_QUERY_INTERVAL_MICROS = 50_000;

    /** By then a follower that has just received an opening has heard of its commit. */
    private static final long CATCH_UP_MICROS = 600_000;

    /** A replica that has not replied by then is unreachable. */
    private static final long REPLY_TIMEOUT_MICROS = 3_000_000;

    private final ReplicaEnvironment environment;
    private final ShardState state;
    private final QuestionAges ages;
    private long nextQueryAt = Long.MIN_VALUE;
    /** The queries whose replies are still awaited. A count, unlike a deadline, is not used up by a pause. */
    private long urgentQueryCount;

    /** The replicas that have not replied since {@link #startQueries}. */
    private final Set<String> silentReplicas = new HashSet<>();

    private boolean started;

    AgeExchange(ReplicaEnvironment environment, ShardState state, QuestionAges ages) {
        this.environment = environment;
        this.state = state;
        this.ages = ages;
    }

    /** Queries every replica until it replies or times out. Call on election; a new replica does so by itself. */
    void startQueries() {
        started = canQuery();
        if (started) {
            silentReplicas.clear();
            silentReplicas.addAll(environment.listOtherReplicas());
            urgentQueryCount = REPLY_TIMEOUT_MICROS / URGENT_QUERY_INTERVAL_MICROS;
            nextQueryAt = Long.MIN_VALUE;
        }
    }

    /** Returns whether a missing age may still arrive soon. */
    boolean isAwaitingReports() {
        return urgentQueryCount > 0;
    }

    /** Returns whether every other replica has replied since {@link #startQueries}, except one, as the failed primary. */
    boolean hasReportsOfSurvivors() {
        return silentReplicas.size() <= 1;
    }

    /** Returns the microseconds until the next urgent query. Other queries cause no wake-up. */
    long sendDueQueries() {
        long now = environment.readClock();
        if (now >= nextQueryAt) {
            if (!started) {
                startQueries();
            }
            urgentQueryCount = Math.max(0, urgentQueryCount - 1);
            nextQueryAt = now + (isAwaitingReports() ? URGENT_QUERY_INTERVAL_MICROS : QUERY_INTERVAL_MICROS);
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

    void answerQuery(String nodeId, GatewayPacket.AgeQuery query) {
        ages.receiveReading(new GatewayPacket.ClockReading(query.clockId(), query.reading()));
        GatewayPacket.ClockReading answeredAt =
                new GatewayPacket.ClockReading(environment.getClockId(), environment.readClock());
        environment.sendToReplica(
                nodeId, new GatewayPacket.AgeReport(query.clockId(), query.reading(), answeredAt, listBounds()));
    }

    void receiveReport(String nodeId, GatewayPacket.AgeReport report) {
        if (report.clockId() != environment.getClockId()) {
            return;
        }
        ages.relateClock(report.answeredAt(), report.reading());
        long now = environment.readClock();
        for (GatewayPacket.AgeBounds bounds : report.ages()) {
            if (state.findOpenQuestion(bounds.roomId(), bounds.question()) != null) {
                ages.addBounds(bounds, report.reading(), now);
            }
        }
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
        return environment.getProtocolVersion() >= NodeProtocol.VERSION_3
                && !environment.listOtherReplicas().isEmpty();
    }

    private List<GatewayPacket.AgeBounds> listBounds() {
        long now = environment.readClock();
        List<GatewayPacket.AgeBounds> bounds = new ArrayList<>();
        for (Room room : state.getLiveRooms()) {
            QuestionAge age = ages.getAge(room.getId(), now);
            if (age.openedEarliest() != null) {
                bounds.add(new GatewayPacket.AgeBounds(
                        room.getId(), room.getLastQuestion(), age.getMinMicros(now), age.getMaxMicros(now)));
            }
        }
        return bounds;
    }
}
