package io.fairbuzz.cli.fairness;

import static io.fairbuzz.cli.fairness.Policy.MAX_LINK_DELAY_MICROS;

import io.fairbuzz.loadtest.link.PlayerLink;
import io.fairbuzz.loadtest.workload.Draws;
import io.fairbuzz.loadtest.workload.QuestionRules;

/** One honest player, the load generator's link, and what a gateway that costs nothing knows about them. */
final class PlayerModel {
    static final long NEVER = Long.MAX_VALUE / 2;

    private static final long OVERDUE_PROBE_MICROS = 250_000;
    private static final long FAST_LINK_MICROS = 40_000;

    /** The player's part in one question. Both times are set when the input happens. */
    static final class Response {
        final long promptSentAt;
        long inputAt = NEVER;
        long arrivalAt = NEVER;
        long reactionMicros;
        long allowanceMicros;

        /** False for a pass, a false start or a vanished player. */
        boolean rankable;

        Response(long promptSentAt) {
            this.promptSentAt = promptSentAt;
        }

        long getLinkDelayMicros() {
            return arrivalAt - promptSentAt - reactionMicros;
        }
    }

    private final EventQueue events;
    private final Policy policy;
    private final Draws draws;
    private final QuestionRules question;
    private final long playerKey;
    private final PlayerLink link;
    private final DelayPredictor predictor;

    private final long probePhaseMicros;
    private long probePostponedUntil = -NEVER;
    private Response response = new Response(-NEVER);
    private long uplinkDueAt = -NEVER;
    private long downlinkDueAt = -NEVER;
    private long lastFrameAt = -NEVER;
    private long unansweredSince = NEVER;
    private long lastRttMicros;
    private long maxRttMicros;
    private long probeCount;
    private boolean timedProbePending;
    private boolean vanished;

    PlayerModel(EventQueue events, Policy policy, Draws draws, long playerKey) {
        this.events = events;
        this.policy = policy;
        this.draws = draws;
        this.question = draws.workload().question();
        this.playerKey = playerKey;
        this.link = new PlayerLink(draws, playerKey);
        this.predictor = policy.predictor().get();
        this.probePhaseMicros =
                draws.createRandom(Draws.Purpose.SESSION, playerKey, 0).nextLong(policy.probeIntervalMicros());
        sendProbe();
        events.scheduleAfter(probePhaseMicros, this::sendPeriodicProbe);
    }

    Response sendPrompt(int round) {
        Draws.RoundDraw draw = draws.drawRound(playerKey, round);
        Response current = new Response(events.getTimeMicros());
        response = current;
        probePostponedUntil = current.promptSentAt + (policy.probeIntervalMicros() + probePhaseMicros) / 2;
        raiseAllowance();
        boolean passes = draw.noAnswer() || draw.reactionMicros() > question.windowMicros();
        current.reactionMicros = passes ? question.windowMicros() : draw.reactionMicros();
        sendDownlink(() -> {
            vanished = draw.vanish();
            if (!vanished) {
                sendUplink(() -> addSample(current.promptSentAt));
                events.scheduleAfter(current.reactionMicros, () -> {
                    sendUplink(() -> {});
                    current.inputAt = events.getTimeMicros();
                    current.arrivalAt = uplinkDueAt;
                    current.rankable = !passes && current.reactionMicros >= question.minReactionMicros();
                });
            }
        });
        events.scheduleAfter(question.windowMicros() + OVERDUE_PROBE_MICROS, () -> {
            if (current.arrivalAt > events.getTimeMicros()) {
                sendProbe();
            }
        });
        return current;
    }

    /** Returns the time until which a rule that closes on evidence awaits this player, if no further frame arrives. */
    long getAwaitedUntil() {
        if (response.arrivalAt <= events.getTimeMicros()) {
            return response.arrivalAt;
        }
        boolean silent = lastFrameAt < response.promptSentAt;
        long windowMicros = policy.rule() == Policy.Rule.SKIP_WINDOW_IF_SILENT && silent ? 0 : question.windowMicros();
        long allowanceMicros = policy.rule() == Policy.Rule.CAP_IF_RESPONSIVE && !silent
                ? MAX_LINK_DELAY_MICROS
                : response.allowanceMicros;
        long awayAt = unansweredSince + MAX_LINK_DELAY_MICROS;
        return Math.min(response.promptSentAt + windowMicros + allowanceMicros, awayAt);
    }

    /** Runs {@code onDelivery} when a frame that is sent now reaches the player, unless the player has vanished. */
    void sendDownlink(Runnable onDelivery) {
        downlinkDueAt = drawDeliveryTime(downlinkDueAt);
        events.scheduleAt(downlinkDueAt, () -> {
            if (!vanished) {
                onDelivery.run();
            }
        });
    }

    /** Returns whether the link has handoffs or follows a trace. */
    boolean isMobile() {
        return link.getLinkClass().handoff() != null || link.getLinkClass().trace() != null;
    }

    long getLastRttMicros() {
        return lastRttMicros;
    }

    long getMaxRttMicros() {
        return maxRttMicros;
    }

    /** Returns the number of probes from the start of round 1. */
    long getProbeCount() {
        return probeCount;
    }

    /** As on the server, a prompt postpones the next probe. */
    private void sendPeriodicProbe() {
        if (probePostponedUntil > events.getTimeMicros()) {
            events.scheduleAt(probePostponedUntil, this::sendPeriodicProbe);
            return;
        }
        sendProbe();
        events.scheduleAfter(policy.probeIntervalMicros(), this::sendPeriodicProbe);
    }

    /** As on the server, only the oldest unanswered probe is timed. */
    private void sendProbe() {
        long sentAt = events.getTimeMicros();
        boolean timed = !timedProbePending;
        timedProbePending = true;
        probeCount += sentAt >= 0 ? 1 : 0;
        unansweredSince = Math.min(unansweredSince, sentAt);
        sendDownlink(() -> sendUplink(() -> {
            if (timed) {
                timedProbePending = false;

                addSample(sentAt);
            }
        }));
    }

    private void sendUplink(Runnable onArrival) {
        uplinkDueAt = drawDeliveryTime(uplinkDueAt);
        events.scheduleAt(uplinkDueAt, () -> {
            lastFrameAt = events.getTimeMicros();
            unansweredSince = NEVER;
            onArrival.run();
        });
    }

    private long drawDeliveryTime(long previousDueAt) {
        long now = events.getTimeMicros();
        return Math.max(previousDueAt, now + link.drawOneWayMicros(now));
    }

    private void addSample(long sentAt) {
        lastRttMicros = events.getTimeMicros() - sentAt;
        maxRttMicros = Math.max(maxRttMicros, lastRttMicros);
        predictor.addSample(events.getTimeMicros(), lastRttMicros);
        raiseAllowance();
    }

    private void raiseAllowance() {
        boolean hasFloor = policy.rule() != Policy.Rule.NO_FLOOR_IF_FAST || maxRttMicros >= FAST_LINK_MICROS;
        long floorMicros = Math.max(response.allowanceMicros, hasFloor ? policy.minAllowanceMicros() : 0);
        response.allowanceMicros =
                Math.clamp(predictor.predictDelayMicros(events.getTimeMicros()), floorMicros, MAX_LINK_DELAY_MICROS);
    }
}
