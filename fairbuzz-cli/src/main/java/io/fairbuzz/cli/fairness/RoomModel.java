package io.fairbuzz.cli.fairness;

import io.fairbuzz.cli.fairness.PlayerModel.Response;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.RoomIds;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.loadtest.workload.Draws;
import io.fairbuzz.loadtest.workload.PlayerPlan;
import io.fairbuzz.loadtest.workload.QuestionRules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToLongFunction;

/** Plays the rounds of one room on a {@link VirtualNode}, and scores a policy on the recorded responses. */
final class RoomModel {
    private static final long TRAILING_MICROS = 300_000;
    private static final long JOIN_SPREAD_MICROS = 2_000_000;
    private static final long RETRY_MICROS = 10_000;

    private final String roomId;
    private final EventQueue events;
    private final VirtualNode node;
    private final Draws draws;
    private final int roomIndex;
    private final List<PlayerModel> players = new ArrayList<>();

    /** {@code plans} are the players of one room, at least one. */
    RoomModel(EventQueue events, VirtualNode node, Draws draws, List<PlayerPlan> plans) {
        this.events = events;
        this.node = node;
        this.draws = draws;
        this.roomIndex = plans.getFirst().roomIndex();
        this.roomId = RoomIds.createRoomId(0, new Random(roomIndex));
        for (PlayerPlan plan : plans) {
            events.scheduleAfter(
                    draws.createRandom(Draws.Purpose.SESSION, plan.key(), 0).nextLong(RETRY_MICROS, JOIN_SPREAD_MICROS),
                    () -> players.add(new PlayerModel(events, node, draws, roomId, plan.key())));
        }
    }

    void startGame(RoomSettings settings) {
        node.submitRequest(new HostRequest.CreateRoom(roomId, settings));
        scheduleQuestion(1);
    }

    long countPings() {
        return players.stream().mapToLong(PlayerModel::getPingCount).sum();
    }

    void scoreRounds(Policy.Rule rule, PolicyResult result) {
        for (int index = 0; index < draws.workload().roundCount(); index++) {
            Map<PlayerModel, Response> responses = new LinkedHashMap<>();
            for (PlayerModel player : players) {
                Response response = player.responses.get(index + 1);
                if (response != null) {
                    responses.put(player, response);
                }
            }
            if (!responses.isEmpty()) {
                scoreRound(rule, responses, result);
            }
        }
    }

    private void scheduleQuestion(int number) {
        events.scheduleAt(
                Math.max(events.getTimeMicros() + RETRY_MICROS, draws.drawQuestionMicros(roomIndex, number)), () -> {
                    if (node.hasOpenQuestion(roomId, number - 1)) {
                        scheduleQuestion(number);
                        return;
                    }
                    QuestionRules rules = draws.workload().question();
                    node.submitRequest(new HostRequest.OpenQuestion(
                            roomId,
                            number,
                            new QuestionSettings(
                                    "1",
                                    rules.windowMicros(),
                                    rules.minReactionMicros(),
                                    null,
                                    null,
                                    List.of(),
                                    "00")));
                    if (number < draws.workload().roundCount()) {
                        scheduleQuestion(number + 1);
                    }
                });
    }

    private static void scoreRound(Policy.Rule rule, Map<PlayerModel, Response> responses, PolicyResult result) {
        long closedAt = computeCloseTime(rule, List.copyOf(responses.values()));
        long closeWaitMicros = closedAt - findLatest(responses.values(), response -> response.inputAt);
        long fastestRankedMicros = PlayerModel.NEVER;
        long fastestRefusedMicros = PlayerModel.NEVER;
        for (Map.Entry<PlayerModel, Response> entry : responses.entrySet()) {
            PlayerModel player = entry.getKey();
            Response response = entry.getValue();
            if (response.rulingDeliveredAt != PlayerModel.NEVER) {
                result.addWait(closeWaitMicros + response.rulingDeliveredAt - response.rulingSentAt);
            }
            if (!response.rankable) {
                continue;
            }
            boolean refused = rule == Policy.Rule.FAIRBUZZ
                    ? !response.ranked
                    : response.arrivalAt > closedAt || response.getLinkDelayMicros() > Policy.MAX_LINK_DELAY_MICROS;
            result.addAnswer(player.isMobile(), response.getLinkDelayMicros(), refused);
            if (refused) {
                fastestRefusedMicros = Math.min(fastestRefusedMicros, response.reactionMicros);
            } else {
                fastestRankedMicros = Math.min(fastestRankedMicros, response.reactionMicros);
            }
            SharedRuling ruling = response.ruling;
            if (rule == Policy.Rule.FAIRBUZZ
                    && ruling != null
                    && player.id.equals(ruling.summary().winner())) {
                result.addWinner(
                        !ruling.top().getFirst().flags().isEmpty(),
                        ruling.summary().winnerVerified());
            }
        }
        result.addRuling(fastestRefusedMicros != PlayerModel.NEVER, fastestRefusedMicros < fastestRankedMicros);
    }

    private static long computeCloseTime(Policy.Rule rule, List<Response> responses) {
        long windowEndAt = responses.getFirst().promptSentAt + responses.getFirst().windowMicros;
        long latestCloseAt = windowEndAt + Policy.MAX_LINK_DELAY_MICROS;
        long firstArrivalAt = responses.stream()
                .filter(response -> response.rankable)
                .mapToLong(response -> response.arrivalAt)
                .reduce(latestCloseAt, Math::min);
        return switch (rule) {
            case FIRST_ARRIVAL -> firstArrivalAt;
            case TRAILING_WINDOW -> firstArrivalAt + TRAILING_MICROS;
            case MEDIAN_RTT ->
                windowEndAt
                        + responses.stream()
                                .mapToLong(response -> response.lastRttMicros)
                                .sorted()
                                .toArray()[responses.size() / 2];
            case WORST_RTT ->
                Math.min(
                        latestCloseAt,
                        windowEndAt
                                + responses.stream()
                                        .mapToLong(response -> response.maxRttMicros)
                                        .reduce(0, Math::max));
            case ORACLE -> findLatest(responses, response -> response.arrivalAt);
            case FAIRBUZZ ->
                responses.stream().mapToLong(response -> response.rulingSentAt).reduce(0, Math::max);
        };
    }

    /** Returns the latest {@code time} of the responses that were delayed by at most the cap. */
    private static long findLatest(Collection<Response> responses, ToLongFunction<Response> time) {
        return responses.stream()
                .filter(response -> response.getLinkDelayMicros() <= Policy.MAX_LINK_DELAY_MICROS)
                .mapToLong(time)
                .max()
                .orElse(responses.iterator().next().promptSentAt);
    }
}
