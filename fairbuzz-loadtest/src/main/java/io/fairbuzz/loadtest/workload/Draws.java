package io.fairbuzz.loadtest.workload;

import io.fairbuzz.loadtest.workload.Workload.Behaviors;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The draws of a workload. Each depends only on the seed, the player or room, and the round. */
public record Draws(Workload workload) {
    /** Separates the random streams of one player or room. */
    public enum Purpose {
        TRAITS,
        ROUND,
        CHURN,
        ROOM_OFFSET,
        HANDOFF,
        JITTER,
        LINK_EVENT,
        PROXY_FAULT,
        JUDGEMENT,
        SESSION,
        DEPARTURE
    }

    public enum Honesty {
        HONEST,
        OVER_REPORT,
        UNDER_REPORT,
        INFLATE_RTT
    }

    /**
     * What is drawn once for a player.
     *
     * @param clockRate the player's seconds in one true second
     * @param stopReadingRound 0 if the player never stops reading
     */
    public record Traits(int linkIndex, double clockRate, Honesty honesty, int stopReadingRound) {}

    /** What a player does in one round. {@code reactionMicros} is the true reaction on the player's clock. */
    public record RoundDraw(
            long reactionMicros,
            @Nullable String choice,
            boolean noAnswer,
            boolean vanish,
            boolean reconnect,
            boolean duplicate) {}

    /** Returns the stream for {@code key}, which is a {@link PlayerPlan#key()} or a room index. */
    public SplittableRandom createRandom(Purpose purpose, long key, int round) {
        long state = mixBits(workload.seed(), purpose.name().hashCode());
        return new SplittableRandom(mixBits(mixBits(state, key), round));
    }

    public Traits drawTraits(long playerKey) {
        SplittableRandom random = createRandom(Purpose.TRAITS, playerKey, 0);
        double linkDraw = random.nextDouble();
        int linkIndex = 0;
        while (linkIndex < workload.links().size() - 1
                && linkDraw >= workload.links().get(linkIndex).share()) {
            linkDraw -= workload.links().get(linkIndex++).share();
        }
        double clockRate = 1 + (2 * random.nextDouble() - 1) * workload.clockDriftPpm() / 1e6;
        Honesty honesty = selectHonesty(random.nextDouble());
        boolean stopsReading = random.nextDouble() < workload.behaviors().stopReading();
        return new Traits(linkIndex, clockRate, honesty, stopsReading ? 1 + random.nextInt(workload.roundCount()) : 0);
    }

    public RoundDraw drawRound(long playerKey, int round) {
        SplittableRandom random = createRandom(Purpose.ROUND, playerKey, round);
        Behaviors behaviors = workload.behaviors();
        return new RoundDraw(
                workload.reaction().drawMicros(random),
                drawChoice(random),
                random.nextDouble() < behaviors.noAnswer(),
                random.nextDouble() < behaviors.vanish(),
                random.nextDouble() < behaviors.reconnect(),
                random.nextDouble() < behaviors.duplicate());
    }

    /** Returns at most one departure for each round, in order. None starts after the last answer window. */
    public List<Departure> drawDepartures(long playerKey) {
        List<Departure> departures = new ArrayList<>(0);
        for (int round = 1;
                round <= workload.roundCount() && !workload.departureShares().isEmpty();
                round++) {
            SplittableRandom random = createRandom(Purpose.DEPARTURE, playerKey, round);
            Departure.Kind kind = selectDepartureKind(random.nextDouble());
            long startMicros = workload.getRoundStartMicros(round)
                    - workload.getDepartureLeadMicros()
                    + random.nextLong(workload.roundIntervalMicros());
            if (kind != null && startMicros < workload.getLastWindowEndMicros()) {
                departures.add(new Departure(kind, startMicros, kind.drawDurationMicros(random), random.nextDouble()));
            }
        }
        return departures;
    }

    /** Returns the time at which room {@code roomIndex} opens the question of {@code round}. */
    public long drawQuestionMicros(int roomIndex, int round) {
        return workload.getRoundStartMicros(round)
                + createRandom(Purpose.ROOM_OFFSET, roomIndex, 0).nextLong(workload.promptSpreadMicros() + 1);
    }

    /** Half of the choices are correct. A question without {@code correct_choices} gets none. */
    private @Nullable String drawChoice(SplittableRandom random) {
        List<String> choices = workload.question().correctChoices();
        if (choices == null) {
            return null;
        }
        return random.nextBoolean() && !choices.isEmpty() ? choices.get(random.nextInt(choices.size())) : "incorrect";
    }

    private Departure.@Nullable Kind selectDepartureKind(double draw) {
        double shareSum = 0;
        for (Map.Entry<Departure.Kind, Double> entry :
                workload.departureShares().entrySet()) {
            shareSum += entry.getValue();
            if (draw < shareSum) {
                return entry.getKey();
            }
        }
        return null;
    }

    private Honesty selectHonesty(double draw) {
        Behaviors behaviors = workload.behaviors();
        if (draw < behaviors.overReport()) {
            return Honesty.OVER_REPORT;
        }
        if (draw < behaviors.overReport() + behaviors.underReport()) {
            return Honesty.UNDER_REPORT;
        }
        return draw < behaviors.overReport() + behaviors.underReport() + behaviors.inflateRtt()
                ? Honesty.INFLATE_RTT
                : Honesty.HONEST;
    }

    private static long mixBits(long state, long value) {
        return new SplittableRandom(new SplittableRandom(state).nextLong() + value).nextLong();
    }
}
