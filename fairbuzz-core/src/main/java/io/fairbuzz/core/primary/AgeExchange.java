package io.fairbuzz.core.primary;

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
 * packet only widens the bounds. A reply includes a clock reading, which a new primary needs for its first openings.
 */
final class AgeExchange {
    private static final long QUERY_INTERVAL_MICROS = 500_000;
    private static final long TAKEOVER_QUERY_INTERVAL_MICROS = 50_000;

    /** By then a follower that has just received an opening has heard of its commit. */
    private static final long CATCH_UP_MICROS = 600_000;

    /** A replica that has not replied by then is unreachable. */
    private static final long MAX_TAKEOVER_DELAY_MICROS = 3_000_000;

    private final ReplicaEnvironment environment;
    private final ShardState state;
    private final QuestionAges ages;
    private long nextQueryAt = Long.MIN_VALUE;
    /** The queries that a takeover still waits for. A count, unlike a deadline, is not used up by a pause. */
    private long takeoverQueryCount;

    /** The replicas that have not replied since the takeover began. */
    private final Set<String> silentReplicas = new HashSet<>();

    private boolean needsReadings = true;

    AgeExchange(ReplicaEnvironment environment, ShardState state, QuestionAges ages) {
        this.environment = environment;
        this.state = state;
        this.ages = ages;
    }

    /** Call on election. The gateways replay their answers to a new primary at once, so it needs the ages first. */
    void startTakeover() {
        silentReplicas.clear();
        silentReplicas.addAll(environment.listOtherReplicas());
        needsReadings = true;
        takeoverQueryCount = lacksAges() && canQuery() ? MAX_TAKEOVER_DELAY_MICROS / TAKEOVER_QUERY_INTERVAL_MICROS : 0;
        nextQueryAt = Long.MIN_VALUE;
    }

    boolean isDelayingTakeover() {
        return takeoverQueryCount > 0;
    }

    /** Returns the microseconds until a takeover needs the next call. Other queries cause no wake-up. */
    long sendDueQueries() {
        long now = environment.readClock();
        if (now >= nextQueryAt) {
            takeoverQueryCount = Math.max(0, takeoverQueryCount - 1);
            nextQueryAt = now + (isDelayingTakeover() ? TAKEOVER_QUERY_INTERVAL_MICROS : QUERY_INTERVAL_MICROS);
            if ((needsReadings || lacksAges()) && canQuery()) {
                needsReadings = false;
                GatewayPacket query = new GatewayPacket.AgeQuery(environment.getClockId(), now);
                environment.listOtherReplicas().forEach(nodeId -> environment.sendToReplica(nodeId, query));
            }
        }
        return isDelayingTakeover() ? nextQueryAt - now : Timeouts.NEVER;
    }

    void answerQuery(String nodeId, GatewayPacket.AgeQuery query) {
        environment.sendToReplica(nodeId, new GatewayPacket.AgeReport(query.clockId(), query.reading(), listBounds()));
        environment.sendToReplica(
                nodeId, new GatewayPacket.ClockReading(environment.getClockId(), environment.readClock()));
    }

    void receiveReport(String nodeId, GatewayPacket.AgeReport report) {
        if (report.clockId() != environment.getClockId()) {
            return;
        }
        long now = environment.readClock();
        for (GatewayPacket.AgeBounds bounds : report.ages()) {
            if (state.findOpenQuestion(bounds.roomId(), bounds.question()) != null) {
                ages.addBounds(bounds, report.reading(), now);
            }
        }
        if (!lacksAges()) {
            takeoverQueryCount = 0;
        } else if (silentReplicas.remove(nodeId) && silentReplicas.isEmpty()) {
            takeoverQueryCount = Math.min(takeoverQueryCount, CATCH_UP_MICROS / TAKEOVER_QUERY_INTERVAL_MICROS);
        }
    }

    private boolean lacksAges() {
        return ages.countBoundedAges() < state.getOpenQuestionCount();
    }

    private boolean canQuery() {
        return environment.getProtocolVersion() >= GatewayPacket.AgeQuery.PROTOCOL_VERSION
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
