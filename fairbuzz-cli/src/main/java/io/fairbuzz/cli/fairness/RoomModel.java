package io.fairbuzz.cli.fairness;

import static io.fairbuzz.cli.fairness.Policy.MAX_LINK_DELAY_MICROS;

import io.fairbuzz.cli.fairness.PlayerModel.Response;
import io.fairbuzz.loadtest.workload.Draws;
import io.fairbuzz.loadtest.workload.PlayerPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/** Plays the rounds of one room under one policy in virtual time. */
final class RoomModel {
    /** Players join this long before round 1. */
    private static final long WARM_UP_MICROS = 5_000_000;

    /** The simulation continues this long after the last round, so that stalled frames arrive. */
    private static final long DRAIN_MICROS = 30_000_000;

    private static final long TRAILING_MICROS = 300_000;

    /** {@code responses} has one element for each player. */
    private record Round(List<Response> responses, long closedAt, List<Long> rulingDeliveryTimes) {
        /** Returns the latest {@code time} of the responses that were delayed by at most the cap. */
        long findLatest(ToLongFunction<Response> time) {
            return responses.stream()
                    .filter(response -> response.getLinkDelayMicros() <= MAX_LINK_DELAY_MICROS)
                    .mapToLong(time)
                    .max()
                    .orElse(responses.getFirst().promptSentAt);
        }
    }

    private final EventQueue events = new EventQueue(-WARM_UP_MICROS);
    private final List<Round> rounds = new ArrayList<>();
    private final PolicyResult result = new PolicyResult();
    private final Policy policy;
    private final Draws draws;
    private final List<PlayerModel> players;

    private RoomModel(Policy policy, Draws draws, List<PlayerPlan> plans) {
        this.policy = policy;
        this.draws = draws;
        this.players = plans.stream()
                .map(plan -> new PlayerModel(events, policy, draws, plan.key()))
                .toList();
    }

    /** {@code plans} are the players of one room, at least one. */
    static PolicyResult playRoom(Policy policy, Draws draws, List<PlayerPlan> plans) {
        RoomModel room = new RoomModel(policy, draws, plans);
        int roundCount = draws.workload().roundCount();
        for (int round = 1; round <= roundCount; round++) {
            room.playRound(round, draws.drawQuestionMicros(plans.getFirst().roomIndex(), round));
        }
        long endAt = draws.workload().getRoundStartMicros(roundCount + 1);
        room.runUntil(() -> endAt);
        room.players.forEach(player -> room.result.addProbes(player.getProbeCount(), endAt));
        long drainedAt = room.events.getTimeMicros() + DRAIN_MICROS;
        room.runUntil(() -> drainedAt);
        room.rounds.forEach(room::scoreRound);
        return room.result;
    }

    private void playRound(int number, long openAt) {
        runUntil(() -> openAt);
        List<Response> responses =
                players.stream().map(player -> player.sendPrompt(number)).toList();
        runUntil(createDeadline(responses));
        Round round = new Round(responses, events.getTimeMicros(), new ArrayList<>());
        rounds.add(round);
        players.forEach(
                player -> player.sendDownlink(() -> round.rulingDeliveryTimes().add(events.getTimeMicros())));
    }

    /** Returns a function for the time at which the question closes unless another frame arrives first. */
    private LongSupplier createDeadline(List<Response> responses) {
        long windowEndAt = events.getTimeMicros() + draws.workload().question().windowMicros();
        long latestCloseAt = windowEndAt + MAX_LINK_DELAY_MICROS;
        LongSupplier firstArrival = () -> responses.stream()
                .filter(response -> response.rankable)
                .mapToLong(response -> response.arrivalAt)
                .reduce(latestCloseAt, Math::min);
        long medianRttMicros = players.stream()
                .mapToLong(PlayerModel::getLastRttMicros)
                .sorted()
                .toArray()[players.size() / 2];
        long worstRttMicros = findMaximum(PlayerModel::getMaxRttMicros);
        return switch (policy.rule()) {
            case FIRST_ARRIVAL -> firstArrival;
            case TRAILING_WINDOW -> () -> firstArrival.getAsLong() + TRAILING_MICROS;
            case MEDIAN_RTT -> () -> windowEndAt + medianRttMicros;
            case WORST_RTT -> () -> Math.min(windowEndAt + worstRttMicros, latestCloseAt);
            // The oracle's close is known only in hindsight: scoreRound moves this one there.
            case ORACLE, EVIDENCE, SKIP_WINDOW_IF_SILENT, NO_FLOOR_IF_FAST, CAP_IF_RESPONSIVE, PREDICTION_ONLY ->
                () -> findMaximum(PlayerModel::getAwaitedUntil);
        };
    }

    private long findMaximum(ToLongFunction<PlayerModel> value) {
        long maximum = Long.MIN_VALUE;
        for (PlayerModel player : players) {
            maximum = Math.max(maximum, value.applyAsLong(player));
        }
        return maximum;
    }

    private void runUntil(LongSupplier deadline) {
        boolean running = true;
        while (running) {
            running = events.runNextEvent(deadline.getAsLong());
        }
    }

    private void scoreRound(Round round) {
        long closedAt = policy.rule() == Policy.Rule.ORACLE
                ? round.findLatest(response -> response.arrivalAt)
                : round.closedAt();
        long closeWaitMicros = closedAt - round.findLatest(response -> response.inputAt);
        round.rulingDeliveryTimes()
                .forEach(deliveredAt -> result.addWait(closeWaitMicros + deliveredAt - round.closedAt()));
        long fastestRankedMicros = PlayerModel.NEVER;
        long fastestRefusedMicros = PlayerModel.NEVER;
        for (int index = 0; index < players.size(); index++) {
            Response response = round.responses().get(index);
            if (!response.rankable) {
                continue;
            }
            boolean refused = response.arrivalAt > closedAt || response.getLinkDelayMicros() > MAX_LINK_DELAY_MICROS;
            result.addAnswer(players.get(index).isMobile(), response.getLinkDelayMicros(), refused);
            if (refused) {
                fastestRefusedMicros = Math.min(fastestRefusedMicros, response.reactionMicros);
            } else {
                fastestRankedMicros = Math.min(fastestRankedMicros, response.reactionMicros);
            }
        }
        result.addRuling(fastestRefusedMicros != PlayerModel.NEVER, fastestRefusedMicros < fastestRankedMicros);
    }
}
