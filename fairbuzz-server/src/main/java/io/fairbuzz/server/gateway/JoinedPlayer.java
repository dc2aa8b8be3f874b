package io.fairbuzz.server.gateway;

import io.fairbuzz.core.gateway.Gateway;
import io.fairbuzz.core.gateway.PlayerConnection;
import io.fairbuzz.core.gateway.PlayerSession;
import io.fairbuzz.core.gateway.SharedPrompt;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.ServerMessage;
import io.fairbuzz.server.auth.PlayerIdentity;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Translates between one connection's wire messages and its session in the core. */
final class JoinedPlayer implements PlayerListener, PlayerConnection {
    private static final Map<Enum<?>, String> WIRE_NAMES = new ConcurrentHashMap<>();

    /** Lets the open prompt and a resent answer follow the welcome before a draining node redirects the player. */
    private static final long MIN_CONNECTION_MICROS = 2_000_000;

    /** Counts from the answer's earliest arrival, and leaves a margin to the 500 ms in which it is owed a frame. */
    private static final long MAX_RECEIPT_DELAY_MICROS = 400_000;

    private final GatewayDriver driver;
    private final PlayerChannel channel;
    private final PlayerIdentity identity;
    private final PlayerSession session;

    /** The question whose prompt was sent and whose ruling is outstanding, or 0. */
    private int openQuestion;

    /** The deadline for the oldest answer since the last verdict, or {@code Long.MIN_VALUE}. */
    private long receiptDeadlineMicros = Long.MIN_VALUE;

    private long earliestRedirectMicros = Long.MAX_VALUE;

    JoinedPlayer(
            GatewayDriver driver, Gateway gateway, PlayerChannel channel, PlayerIdentity identity, String sessionId) {
        this.driver = driver;
        this.channel = channel;
        this.identity = identity;
        this.session = gateway.joinPlayer(this, identity.roomId(), identity.playerId(), sessionId);
    }

    /**
     * Sends the player to the next endpoint unless a question is open, and returns whether it did. A second welcome
     * replaces the client's endpoints, all of which may be draining too.
     */
    boolean tryRedirect() {
        if (openQuestion != 0 || GatewayEventLoop.getNowMicros() < earliestRedirectMicros) {
            return false;
        }
        sendWelcome();
        channel.close(CloseCodes.TRY_NEXT_ENDPOINT, GatewayDriver.DRAINING_REASON);
        return true;
    }

    @Override
    public void onMessage(ClientMessage message, long earliestMicros, long latestMicros) {
        switch (message) {
            case ClientMessage.Answer answer -> {
                if (receiptDeadlineMicros == Long.MIN_VALUE) {
                    receiptDeadlineMicros = earliestMicros + MAX_RECEIPT_DELAY_MICROS;
                }
                session.onAnswer(
                        answer.question(),
                        answer.stamp(),
                        answer.reactionMicros(),
                        answer.choice(),
                        earliestMicros,
                        latestMicros);
            }
            case ClientMessage.Displayed displayed ->
                session.onDisplayed(displayed.question(), earliestMicros, latestMicros);
            case ClientMessage.Pong pong -> session.onPong(pong.id(), earliestMicros, latestMicros);
            case ClientMessage.Pass pass -> session.onPass(pass.question(), earliestMicros, latestMicros);
            case ClientMessage.Join _ -> throw new IllegalArgumentException("message must not be a join");
        }
    }

    @Override
    public void onClose(boolean normalClosure) {
        driver.removePlayer(this);
        session.onClosed(normalClosure);
    }

    @Override
    public void sendWelcome() {
        earliestRedirectMicros = GatewayEventLoop.getNowMicros() + MIN_CONNECTION_MICROS;
        channel.sendMessage(
                new ServerMessage.Welcome(identity.roomId(), identity.playerId(), driver.getEndpoints(identity)));
    }

    @Override
    public void sendPing(int id, int nextMillis) {
        channel.writeFrame(new OutboundFrame.Message(new ServerMessage.Ping(id, nextMillis)));
    }

    @Override
    public void sendPrompt(SharedPrompt prompt, boolean eligible, long elapsedMicros) {
        openQuestion = eligible ? prompt.question() : 0;
        channel.writeFrame(new OutboundFrame.Prompt(
                driver.getPrefixCache().getPromptPrefix(prompt),
                prompt.stamp(),
                elapsedMicros == Durations.UNKNOWN ? 0 : Math.max(1, elapsedMicros),
                eligible));
    }

    @Override
    public void sendCutoff(int question, long cutoffMicros) {
        channel.sendMessage(new ServerMessage.Cutoff(question, cutoffMicros));
    }

    @Override
    public void sendReceipt(int question, long reactionMicros) {
        channel.deferMessage(new ServerMessage.Receipt(question, reactionMicros), receiptDeadlineMicros);
        receiptDeadlineMicros = Long.MIN_VALUE;
    }

    @Override
    public void sendRefusal(int question, RefusalReason reason) {
        channel.sendMessage(new ServerMessage.Refusal(question, getWireName(reason), reason.getDetail()));
        receiptDeadlineMicros = Long.MIN_VALUE;
    }

    @Override
    public void sendRuling(SharedRuling ruling, PlayerOutcome outcome) {
        if (ruling.summary().question() >= openQuestion) {
            openQuestion = 0;
        }
        ServerMessage.Outcome you = new ServerMessage.Outcome(
                getWireName(outcome.getStatus()),
                outcome.rank() > 0 ? outcome.rank() : null,
                outcome.reactionMicros() == Durations.UNKNOWN ? null : outcome.reactionMicros(),
                outcome.refusal() == null ? null : getWireName(outcome.refusal()));
        channel.sendFrame(new OutboundFrame.Ruling(driver.getPrefixCache().getRulingPrefix(ruling), you));
    }

    @Override
    public void close(DisconnectReason reason) {
        int code = switch (reason) {
            case UNKNOWN_ROOM -> CloseCodes.INVALID_TOKEN;
            case PRIMARY_UNREACHABLE, IDLE_TIMEOUT, TOO_MANY_CONNECTIONS -> CloseCodes.TRY_NEXT_ENDPOINT;
            case SESSION_REPLACED -> CloseCodes.REPLACED;
            case TOO_MANY_ANSWERS -> CloseCodes.POLICY_VIOLATION;
        };
        channel.close(code, getWireName(reason));
    }

    private static String getWireName(Enum<?> constant) {
        return WIRE_NAMES.computeIfAbsent(constant, key -> key.name().toLowerCase(Locale.ROOT));
    }
}
