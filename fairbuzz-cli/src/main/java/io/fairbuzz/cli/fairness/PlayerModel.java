package io.fairbuzz.cli.fairness;

import io.fairbuzz.core.gateway.PlayerConnection;
import io.fairbuzz.core.gateway.PlayerSession;
import io.fairbuzz.core.gateway.SharedPrompt;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.loadtest.link.PlayerLink;
import io.fairbuzz.loadtest.workload.Draws;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** One honest player, connected to a {@link VirtualNode} through the load generator's link. */
final class PlayerModel implements PlayerConnection {
    static final long NEVER = Long.MAX_VALUE / 2;

    /** The player's part in one question. The times of input and arrival are set when the input happens. */
    static final class Response {
        final long promptSentAt;
        final long windowMicros;
        // The player's round trips before the prompt.
        final long lastRttMicros;
        final long maxRttMicros;
        long inputAt = NEVER;
        long arrivalAt = NEVER;
        long reactionMicros;
        /** Delivers the answer or pass. Null before the input. */
        @Nullable
        LongConsumer submission;

        /** False for a pass, a false start or a vanished player. */
        boolean rankable;

        @Nullable
        SharedRuling ruling;

        boolean ranked;
        long rulingSentAt;
        long rulingDeliveredAt = NEVER;

        Response(long promptSentAt, long windowMicros, long lastRttMicros, long maxRttMicros) {
            this.promptSentAt = promptSentAt;
            this.windowMicros = windowMicros;
            this.lastRttMicros = lastRttMicros;
            this.maxRttMicros = maxRttMicros;
        }

        long getLinkDelayMicros() {
            return arrivalAt - promptSentAt - reactionMicros;
        }
    }

    final String id;
    /** By question. */
    final Map<Integer, Response> responses = new HashMap<>();

    private static final int HANDSHAKE_ROUND_TRIP_COUNT = 3;

    private final EventQueue events;
    private final VirtualNode node;
    private final Draws draws;
    private final long playerKey;
    private final PlayerLink link;
    private final String roomId;
    private PlayerSession session;
    private long uplinkDueAt = -NEVER;
    private long downlinkDueAt = -NEVER;
    private long lastRttMicros;
    private long maxRttMicros;
    private long pingCount;
    private boolean vanished;

    PlayerModel(EventQueue events, VirtualNode node, Draws draws, String roomId, long playerKey) {
        this.id = Long.toString(playerKey);
        this.events = events;
        this.node = node;
        this.draws = draws;
        this.playerKey = playerKey;
        this.link = new PlayerLink(draws, playerKey);
        this.roomId = roomId;
        this.session = node.gateway.joinPlayer(this, roomId, id, id);
        node.requestTick();
    }

    @Override
    public void sendPing(int pingId, int nextMillis, boolean withControlPing) {
        long sentAt = events.getTimeMicros();
        pingCount += sentAt >= 0 ? 1 : 0;
        sendDownlink(() -> sendUplink(now -> {
            recordRtt(now - sentAt);
            if (withControlPing) {
                session.onControlPong(pingId, now, now);
            }
            session.onPong(pingId, now, now);
        }));
    }

    @Override
    public void sendPrompt(SharedPrompt prompt, boolean eligible, long elapsedMicros) {
        Response earlier = responses.get(prompt.question());
        if (earlier != null) {
            sendDownlink(() -> {
                if (earlier.submission != null) {
                    sendUplink(earlier.submission);
                }
            });
            return;
        }
        Draws.RoundDraw draw = draws.drawRound(playerKey, prompt.question());
        Response response =
                new Response(events.getTimeMicros(), prompt.answerWindowMicros(), lastRttMicros, maxRttMicros);
        responses.put(prompt.question(), response);
        boolean passes = draw.noAnswer() || draw.reactionMicros() > prompt.answerWindowMicros();
        response.reactionMicros = passes ? prompt.answerWindowMicros() : draw.reactionMicros();
        sendDownlink(() -> {
            vanished = draw.vanish();
            if (!vanished) {
                sendUplink(now -> {
                    recordRtt(now - response.promptSentAt);
                    session.onDisplayed(prompt.question(), now, now);
                });
                events.scheduleAfter(response.reactionMicros, () -> sendResponse(prompt, response, passes));
            }
        });
    }

    @Override
    public void sendRuling(SharedRuling ruling, PlayerOutcome outcome) {
        Response response = responses.get(ruling.summary().question());
        if (response == null || response.ruling != null) {
            return;
        }
        response.ruling = ruling;
        response.ranked = outcome.rank() > 0;
        response.rulingSentAt = events.getTimeMicros();
        sendDownlink(() -> response.rulingDeliveredAt = events.getTimeMicros());
    }

    @Override
    public void sendWelcome() {}

    @Override
    public void sendCutoff(int question, long cutoffMicros) {}

    @Override
    public void sendReceipt(int question, long reactionMicros) {}

    @Override
    public void sendRefusal(int question, RefusalReason reason) {}

    @Override
    public void close(DisconnectReason reason) {
        reconnectAfter(HANDSHAKE_ROUND_TRIP_COUNT);
    }

    private void reconnectAfter(int roundTripCount) {
        sendDownlink(() -> sendUplink(_ -> {
            if (roundTripCount > 0) {
                reconnectAfter(roundTripCount - 1);
            } else {
                session = node.gateway.joinPlayer(this, roomId, id, id);
            }
        }));
    }

    /** Returns whether the link has handoffs or follows a trace. */
    boolean isMobile() {
        return link.getLinkClass().handoff() != null || link.getLinkClass().trace() != null;
    }

    /** Returns the number of pings from the start of round 1. */
    long getPingCount() {
        return pingCount;
    }

    private void sendResponse(SharedPrompt prompt, Response response, boolean passes) {
        response.submission = now -> {
            if (passes) {
                session.onPass(prompt.question(), now, now);
            } else {
                session.onAnswer(prompt.question(), prompt.stamp(), response.reactionMicros, null, now, now);
            }
        };
        sendUplink(response.submission);
        response.inputAt = events.getTimeMicros();
        response.arrivalAt = uplinkDueAt;
        response.rankable = !passes
                && response.reactionMicros >= draws.workload().question().minReactionMicros();
    }

    /** Runs {@code onDelivery} when a frame that is sent now reaches the player, unless the player has vanished. */
    private void sendDownlink(Runnable onDelivery) {
        downlinkDueAt = drawDeliveryTime(downlinkDueAt);
        events.scheduleAt(downlinkDueAt, () -> {
            if (!vanished) {
                onDelivery.run();
            }
        });
    }

    private void sendUplink(LongConsumer onArrival) {
        uplinkDueAt = drawDeliveryTime(uplinkDueAt);
        events.scheduleAt(uplinkDueAt, () -> {
            onArrival.accept(events.getTimeMicros());
            node.requestTick();
        });
    }

    private long drawDeliveryTime(long previousDueAt) {
        long now = events.getTimeMicros();
        return Math.max(previousDueAt, now + link.drawOneWayMicros(now));
    }

    private void recordRtt(long rttMicros) {
        lastRttMicros = rttMicros;
        maxRttMicros = Math.max(maxRttMicros, rttMicros);
    }
}
