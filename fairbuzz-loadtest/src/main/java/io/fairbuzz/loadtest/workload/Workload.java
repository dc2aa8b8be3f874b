package io.fairbuzz.loadtest.workload;

import io.fairbuzz.loadtest.faults.Fault;
import io.fairbuzz.loadtest.faults.Regions;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A validated workload. {@link WorkloadFile} reads it. Rounds count from 1, and time 0 is the start of round 1. */
public record Workload(
        String name,
        long seed,
        int roomCount,
        int playerCount,
        RoomSizes roomSizes,
        int roundCount,
        long roundIntervalMicros,
        long promptSpreadMicros,
        QuestionRules question,
        ReactionDistribution reaction,
        List<LinkClass> links,
        double clockDriftPpm,
        Behaviors behaviors,
        Map<Departure.Kind, Double> departureShares,
        double churnPerRound,
        double judgementShare,
        Host host,
        @Nullable Show show,
        List<JoinEvent> joinEvents,
        List<LinkEvent> linkEvents,
        Regions regions,
        List<Fault> faults) {

    public boolean hasRegions() {
        return !regions.equals(Regions.NONE);
    }

    public long getRoundStartMicros(int round) {
        return (round - 1) * roundIntervalMicros;
    }

    public long getLastWindowEndMicros() {
        return getRoundStartMicros(roundCount) + promptSpreadMicros + question.windowMicros();
    }

    /** The departures of a round begin half an interval before it, so that round 1 meets as many as the others. */
    public long getDepartureLeadMicros() {
        return departureShares.isEmpty() ? 0 : roundIntervalMicros / 2;
    }

    public Workload withFaults(List<Fault> newFaults) {
        return new Workload(
                name,
                seed,
                roomCount,
                playerCount,
                roomSizes,
                roundCount,
                roundIntervalMicros,
                promptSpreadMicros,
                question,
                reaction,
                links,
                clockDriftPpm,
                behaviors,
                departureShares,
                churnPerRound,
                judgementShare,
                host,
                show,
                joinEvents,
                linkEvents,
                regions,
                newFaults);
    }

    /** A class of links. With a {@code trace}, {@code rttMicros} and {@code jitterMicros} are 0. */
    public record LinkClass(
            String name,
            double share,
            long rttMicros,
            long jitterMicros,
            @Nullable Handoff handoff,
            @Nullable RttTrace trace) {}

    /** {@code meanIntervalMicros} is the mean gap from the end of a handoff to the start of the next. */
    public record Handoff(long meanIntervalMicros, long durationMicros, long rttMicros) {}

    /** Shares of players. The first four are drawn in each round, the others once. */
    public record Behaviors(
            double noAnswer,
            double vanish,
            double reconnect,
            double duplicate,
            double overReport,
            double underReport,
            double inflateRtt,
            double stopReading) {}

    /**
     * How the host uses the API.
     *
     * @param batchSize the most rooms in one {@code POST /v1/questions}, or 0 for one {@code PUT} for each room
     * @param longPolls whether the host waits for every whole ruling
     */
    public record Host(int batchSize, boolean longPolls) {}

    /**
     * Ranks all players together.
     *
     * @param hidesRooms whether the service creates the rooms. The workload then has one room
     * @param scheduled whether the host sends all questions ahead, with {@code open_at}
     * @param releaseDelayMicros from the host's read of a ruling to its release, or null to publish at once
     * @param extraPlayerCount null without elimination; otherwise, the number of players whom every question admits
     */
    public record Show(
            boolean hidesRooms,
            boolean scheduled,
            @Nullable Long releaseDelayMicros,
            @Nullable Integer extraPlayerCount) {}

    public record JoinEvent(long startMicros, long durationMicros, int playerCount) {}

    /** At the start, {@code disconnect} silences the connections and {@code reset} ends them without a close frame. The client then dials. */
    public record LinkEvent(
            long startMicros,
            long durationMicros,
            int linkIndex,
            double share,
            long rttMicros,
            boolean disconnect,
            boolean reset) {}
}
