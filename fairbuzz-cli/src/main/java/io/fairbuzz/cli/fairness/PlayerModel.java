package io.fairbuzz.cli.fairness;

import static java.util.Objects.requireNonNull;

import io.fairbuzz.core.gateway.PlayerConnection;
import io.fairbuzz.core.gateway.PlayerSession;
import io.fairbuzz.core.gateway.SharedPrompt;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.core.stream.SessionIdentity;
import io.fairbuzz.core.timing.Timeouts;
import io.fairbuzz.loadtest.link.PlayerLink;
import io.fairbuzz.loadtest.workload.Draws;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** One honest player, connected to a {@link VirtualNode} through the load generator's link. */
final class PlayerModel {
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
        boolean passes;
        boolean displayed;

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
    private final Connection main = new Connection(false);
    private final Connection standby = new Connection(true);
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
        main.joinRoom();
    }

    /** Returns whether the link has handoffs or follows a trace. */
    boolean isMobile() {
        return link.getLinkClass().handoff() != null || link.getLinkClass().trace() != null;
    }

    /** Returns the number of pings from the start of round 1. */
    long getPingCount() {
        return pingCount;
    }

    private Response createResponse(SharedPrompt prompt, Draws.RoundDraw draw) {
        Response response =
                new Response(events.getTimeMicros(), prompt.answerWindowMicros(), lastRttMicros, maxRttMicros);
        response.passes = draw.noAnswer() || draw.reactionMicros() > prompt.answerWindowMicros();
        response.reactionMicros = response.passes ? prompt.answerWindowMicros() : draw.reactionMicros();
        return response;
    }

    private void recordInput(SharedPrompt prompt, Response response) {
        response.inputAt = events.getTimeMicros();
        response.rankable = !response.passes
                && response.reactionMicros >= draws.workload().question().minReactionMicros();
        for (Connection connection : List.of(main, standby)) {
            if (connection.promptedQuestion == prompt.question()) {
                connection.sendResponse(prompt, response);
            }
        }
    }

    private void recordRtt(long rttMicros) {
        lastRttMicros = rttMicros;
        maxRttMicros = Math.max(maxRttMicros, rttMicros);
    }

    /** One of the player's two connections. Both use the same link, and are dialed again when the node closes them. */
    private final class Connection implements PlayerConnection {
        private final boolean isStandby;
        private @Nullable PlayerSession session;
        private int promptedQuestion;
        private long uplinkDueAt = -NEVER;
        private long downlinkDueAt = -NEVER;

        Connection(boolean isStandby) {
            this.isStandby = isStandby;
        }

        @Override
        public void sendWelcome() {
            if (!isStandby && standby.session == null) {
                standby.dialAfter(HANDSHAKE_ROUND_TRIP_COUNT);
            }
        }

        @Override
        public void sendPing(int pingId, int nextMillis, boolean withControlPing) {
            long sentAt = events.getTimeMicros();
            pingCount += sentAt >= 0 ? 1 : 0;
            sendDownlink(() -> sendUplink((target, now) -> {
                recordRtt(now - sentAt);
                if (withControlPing) {
                    target.onControlPong(pingId, now, now);
                }
                target.onPong(pingId, now, now);
            }));
        }

        @Override
        public void sendPrompt(SharedPrompt prompt, boolean eligible, long elapsedMicros) {
            Draws.RoundDraw draw = draws.drawRound(playerKey, prompt.question());
            Response response = responses.computeIfAbsent(prompt.question(), _ -> createResponse(prompt, draw));
            long sentAt = events.getTimeMicros();
            sendDownlink(() -> {
                vanished = draw.vanish();
                if (vanished) {
                    return;
                }
                promptedQuestion = prompt.question();
                sendUplink((target, now) -> {
                    recordRtt(now - sentAt);
                    target.onDisplayed(prompt.question(), now, now);
                });
                if (!response.displayed) {
                    response.displayed = true;
                    events.scheduleAfter(response.reactionMicros, () -> recordInput(prompt, response));
                } else if (response.inputAt != NEVER) {
                    sendResponse(prompt, response);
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
        public void sendCutoff(int question, long cutoffMicros) {}

        @Override
        public void sendReceipt(int question, long reactionMicros) {}

        @Override
        public void sendRefusal(int question, RefusalReason reason) {}

        @Override
        public void close(DisconnectReason reason) {
            dialAfter(HANDSHAKE_ROUND_TRIP_COUNT);
        }

        void joinRoom() {
            SessionIdentity identity = SessionIdentity.ofPlayer(roomId, id, id);
            session = isStandby
                    ? node.gateway.joinStandby(this, identity, Timeouts.NEVER)
                    : node.gateway.joinRoom(this, identity, Timeouts.NEVER);
            node.requestTick();
        }

        void sendResponse(SharedPrompt prompt, Response response) {
            sendUplink((target, now) -> {
                if (response.passes) {
                    target.onPass(prompt.question(), now, now);
                } else {
                    target.onAnswer(prompt.question(), prompt.stamp(), response.reactionMicros, null, now, now);
                }
            });
            response.arrivalAt = Math.min(response.arrivalAt, uplinkDueAt);
        }

        private void dialAfter(int roundTripCount) {
            sendDownlink(() -> {
                uplinkDueAt = drawDeliveryTime(uplinkDueAt);
                events.scheduleAt(
                        uplinkDueAt, roundTripCount > 0 ? () -> dialAfter(roundTripCount - 1) : this::joinRoom);
            });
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

        /** {@code onArrival} gets the connection's session at that time, and the time. */
        private void sendUplink(ObjLongConsumer<PlayerSession> onArrival) {
            uplinkDueAt = drawDeliveryTime(uplinkDueAt);
            events.scheduleAt(uplinkDueAt, () -> {
                onArrival.accept(requireNonNull(session), events.getTimeMicros());
                node.requestTick();
            });
        }

        private long drawDeliveryTime(long previousDueAt) {
            long now = events.getTimeMicros();
            return Math.max(previousDueAt, now + link.drawOneWayMicros(now));
        }
    }
}
