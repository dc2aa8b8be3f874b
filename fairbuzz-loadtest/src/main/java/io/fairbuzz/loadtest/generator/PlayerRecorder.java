package io.fairbuzz.loadtest.generator;

import io.fairbuzz.loadtest.history.Interruption;
import io.fairbuzz.loadtest.history.PlayerRecord;
import io.fairbuzz.loadtest.history.RoomHistory;
import io.fairbuzz.loadtest.history.RoundRecord;
import io.fairbuzz.loadtest.link.DelayedConnection;
import io.fairbuzz.loadtest.link.LinkObserver;
import io.fairbuzz.loadtest.workload.Draws.Honesty;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.function.BooleanSupplier;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Records the frames of one player at the socket, before the injected downlink delay and after the uplink delay. */
final class PlayerRecorder implements LinkObserver {
    private static final long INFLATE_RTT_MICROS = 700_000;
    private static final long READ_BACKLOG_MICROS = 100_000;
    private static final long MIN_RECORDED_DIAL_WAIT_MICROS = 250_000;
    private static final int MAX_AWAITED_SEAT_REFUSAL_COUNT = 10;

    private final PlayerRecord player;
    private final PlayerLoop loop;
    private final IntConsumer rulingListener;

    /** The start of the injected reconnection in progress, or 0. */
    private long injectedDisconnectAt;

    private Interruption.Cause disconnectCause = Interruption.Cause.SERVICE;

    /** The first connection attempt since the last welcome, or 0. */
    private long connectStartedAt;

    /** How late the last {@code displayed} was written. */
    private long displayedWriteLagMicros;

    /** {@code rulingListener} gets the round of each ruling when its first copy is read. */
    PlayerRecorder(PlayerRecord player, PlayerLoop loop, IntConsumer rulingListener) {
        this.player = player;
        this.loop = loop;
        this.rulingListener = rulingListener;
    }

    void recordInjectedDisconnect(Interruption.Cause cause) {
        restartInjectedDisconnect();
        injectedDisconnectAt = loop.getTimeMicros();
        if (disconnectCause != Interruption.Cause.SILENT_LOSS) {
            disconnectCause = cause;
        }
    }

    /** Records the injected reconnection in progress, if any, as a stall until now, because it has been abandoned. */
    void restartInjectedDisconnect() {
        if (injectedDisconnectAt != 0) {
            long nowMicros = loop.getTimeMicros();
            player.interruptions.add(
                    Interruption.ofStall(injectedDisconnectAt, nowMicros, nowMicros - injectedDisconnectAt));
            injectedDisconnectAt = nowMicros;
        }
    }

    void recordLeave() {
        if (disconnectCause == Interruption.Cause.SILENT_LOSS) {
            restartInjectedDisconnect();
        }
        player.leftAt = loop.getTimeMicros();
        player.lastConnectedAt = connectStartedAt != 0 ? connectStartedAt : player.leftAt;
    }

    void recordConnectionAttempt() {
        player.connectionCount++;
        if (connectStartedAt == 0) {
            connectStartedAt = loop.getTimeMicros();
        }
    }

    /** Real players read their own sockets on time. Hedging because of the generator's backlog would only add to it. */
    boolean postponeHedge(long overdueMicros) {
        boolean postponed = overdueMicros < loop.getLocalLagMicros();
        if (postponed && loop.getTimeMicros() >= loop.getStartAt()) {
            player.postponedHedgeCount++;
        }
        return postponed;
    }

    @Override
    public long getHoldMicros(ClientMessage message) {
        return message instanceof ClientMessage.Answer ? 0 : getControlHoldMicros();
    }

    @Override
    public long getControlHoldMicros() {
        return player.honesty == Honesty.INFLATE_RTT ? INFLATE_RTT_MICROS : 0;
    }

    @Override
    public void scheduleDial(BooleanSupplier dial) {
        long dueAt = loop.getTimeMicros();
        loop.getPollStrategy().queueDial(() -> {
            long dialedAt = RunClock.getTimeMicros();
            if (connectStartedAt != 0 && dialedAt - dueAt >= MIN_RECORDED_DIAL_WAIT_MICROS) {
                player.recordDialWait(Math.max(dueAt, connectStartedAt), dialedAt);
            }
            return dial.getAsBoolean();
        });
    }

    @Override
    public void onRead(DelayedConnection connection, ServerMessage message, long delayMicros) {
        long readAt = connection.getArrivalMicros();
        long readLagMicros = connection.getArrivalErrorMicros();
        recordStall(readAt, delayMicros);
        switch (message) {
            case ServerMessage.Welcome _ -> recordWelcome(readAt, readAt + delayMicros, connection);
            case ServerMessage.Prompt prompt -> {
                RoundRecord record = player.getOrCreateRound(prompt.question());
                if (record.promptReadAt == 0) {
                    record.promptReadAt = readAt;
                    record.promptReadLagUs = readLagMicros;
                    record.promptDelayUs = delayMicros;
                }
            }
            case ServerMessage.Recap recap -> player.getOrCreateRound(recap.question()).recapRead = true;
            case ServerMessage.Cutoff cutoff ->
                player.getOrCreateRound(cutoff.question()).recordCutoff(cutoff.cutoffMicros());
            case ServerMessage.Receipt receipt ->
                player.getOrCreateRound(receipt.question()).recordReceipt(receipt.reactionMicros(), readAt);
            case ServerMessage.Refusal refusal ->
                player.getOrCreateRound(refusal.question()).recordReply(refusal.reason(), readAt);
            case ServerMessage.Ruling ruling -> {
                RoundRecord record = player.getOrCreateRound(ruling.question());
                if (record.rulingReadAt == 0) {
                    record.rulingReadLagUs = readLagMicros;
                    rulingListener.accept(ruling.question());
                }
                record.recordRuling(ruling, readAt, delayMicros);
                // The session abandons a hedged join when it gets the ruling.
                connectStartedAt = 0;
            }
            case ServerMessage.JudgedOutcome outcome -> {
                RoundRecord record = player.getOrCreateRound(outcome.question());
                record.outcomes = Stream.concat(record.outcomes.stream(), Stream.of(outcome))
                        .toList();
            }
            case ServerMessage.FrameError error -> player.protocolErrors.add(error.toString());
            default -> {}
        }
    }

    @Override
    public void onWrite(ClientMessage message, long delayMicros) {
        long dueAt = loop.getTimeMicros();
        recordStall(dueAt - delayMicros, delayMicros);
        switch (message) {
            case ClientMessage.Loaded _ -> {}
            case ClientMessage.Leave _ -> {}
            case ClientMessage.Displayed displayed -> {
                displayedWriteLagMicros = RunClock.getTimeMicros() - dueAt;
                RoundRecord record = player.getOrCreateRound(displayed.question());
                if (record.writtenAt == 0) { // A reloaded page displays an answered prompt again.
                    record.displayedLagUs =
                            RunClock.getTimeMicros() - record.displayedAt - getHoldMicros(displayed) - delayMicros;
                }
            }
            case ClientMessage.Answer answer -> recordSubmission(answer.question(), dueAt, delayMicros);
            case ClientMessage.Pass pass -> recordSubmission(pass.question(), dueAt, delayMicros + getHoldMicros(pass));
            case ClientMessage.Promote _ -> player.standbyPromotionCount++;
            case ClientMessage.Join _, ClientMessage.Pong _ -> {}
        }
    }

    /**
     * A prompt costs the server one write and the generator a read and a write, so on a loop with a read backlog
     * the write has to wait. On an overloaded loop pongs wait too, because a prompt that is read late delays its answer.
     */
    @Override
    public boolean tryDeferWrite(ClientMessage message, Runnable write) {
        if (player.honesty == Honesty.UNDER_REPORT) {
            return false; // See getWriteDelayMicros.
        }
        boolean deferred = (message instanceof ClientMessage.Displayed
                        && loop.getPoller().getReadLagMicros() > READ_BACKLOG_MICROS)
                || (message instanceof ClientMessage.Pong && loop.getLocalLagMicros() > 0);
        if (deferred) {
            loop.getPollStrategy().deferWrite(write);
        }
        return deferred;
    }

    /**
     * An under-reporting player's answer is as late as its {@code displayed}. A lag of the other frames alone would make
     * that player an {@link Honesty#INFLATE_RTT} client, which no server can tell from a slow link.
     */
    @Override
    public long getWriteDelayMicros(ClientMessage message) {
        return player.honesty == Honesty.UNDER_REPORT && message instanceof ClientMessage.Answer
                ? displayedWriteLagMicros
                : 0;
    }

    @Override
    public void onWriteClose(int closeCode) {
        if (closeCode == CloseCodes.NORMAL) {
            player.leaveWrittenAt = RunClock.getTimeMicros();
        }
    }

    @Override
    public void onServerClose(int closeCode, String reason) {
        if (player.welcomeReadAt == 0
                && reason.equals(CloseCodes.OVERLOADED_REASON)
                && ++player.seatRefusalCount == MAX_AWAITED_SEAT_REFUSAL_COUNT) {
            loop.joinNextPlayer();
        }
    }

    /** Returns whether the run goes on without waiting for this player's seat. The player keeps trying. */
    boolean isSeatRefused() {
        return player.welcomeReadAt == 0 && player.seatRefusalCount >= MAX_AWAITED_SEAT_REFUSAL_COUNT;
    }

    private void recordSubmission(int round, long dueAt, long delayMicros) {
        RoundRecord record = player.getOrCreateRound(round);
        if (record.writtenAt == 0) {
            record.writtenAt = RunClock.getTimeMicros();
            record.writeLagUs = record.writtenAt - dueAt;
            record.uplinkDelayUs = delayMicros;
        }
    }

    private void recordWelcome(long readAt, long deliveredAt, DelayedConnection connection) {
        player.endProxyStalls(deliveredAt);
        long injectedMicros = connection.getJoinDelayMicros();
        if (player.welcomeReadAt == 0) {
            player.welcomeReadAt = readAt;
            long holdMicros = player.honesty == Honesty.INFLATE_RTT ? INFLATE_RTT_MICROS : 0;
            player.joinLagUs = deliveredAt - player.joinStartedAt - injectedMicros - holdMicros;
        } else if (injectedDisconnectAt != 0 || connectStartedAt != 0) {
            player.interruptions.add(new Interruption(
                    disconnectCause,
                    injectedDisconnectAt != 0 ? injectedDisconnectAt : connectStartedAt,
                    deliveredAt,
                    injectedMicros,
                    connection.getPeakSetupRttMicros() - player.jitterUs));
        }
        disconnectCause = Interruption.Cause.SERVICE;
        injectedDisconnectAt = 0;
        connectStartedAt = 0;
    }

    /** A one-way delay is an outage if a round trip at that speed exceeds {@code max_link_delay}. */
    private void recordStall(long sentAt, long delayMicros) {
        if (2 * delayMicros > RoomHistory.DEFAULT_MAX_LINK_DELAY_MICROS) {
            player.interruptions.add(Interruption.ofStall(sentAt, sentAt + delayMicros, 2 * delayMicros));
        }
    }
}
