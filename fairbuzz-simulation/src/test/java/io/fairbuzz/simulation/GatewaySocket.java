package io.fairbuzz.simulation;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.core.gateway.PlayerConnection;
import io.fairbuzz.core.gateway.PlayerSession;
import io.fairbuzz.core.gateway.SharedPrompt;
import io.fairbuzz.core.model.DisconnectReason;
import io.fairbuzz.core.model.Durations;
import io.fairbuzz.core.model.PlayerOutcome;
import io.fairbuzz.core.model.QuestionRecap;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.model.SharedRuling;
import io.fairbuzz.core.stream.SessionIdentity;
import io.fairbuzz.core.timing.Timeouts;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.LongConsumer;

/** The server's end of a player's connection: translates between wire messages and the core. */
final class GatewaySocket implements PlayerConnection {
    private static final long MOVE_TIMEOUT_MICROS = 7_000_000;

    final ClientSocket client;

    final GatewayLoop loop;

    private final PathFaultRecorder pathFaults;

    /** Each element takes the earliest possible time of its arrival. */
    private final Queue<LongConsumer> unreadFrames = new ArrayDeque<>();

    private PlayerSession session;
    private long openedAt;
    private boolean welcomed;
    private boolean standby;
    private long moveSentAt = Simulator.NEVER;

    GatewaySocket(GatewayLoop loop, ClientSocket client) {
        this.loop = loop;
        this.client = client;
        pathFaults = new PathFaultRecorder(client);

        loop.process.sockets.add(this);
    }

    void receiveUpgrade() {
        enqueueFrame(_ -> {
            openedAt = loop.thread.readClock();
            loop.thread.emitOutput(client::deliverOpen);
        });
    }

    void receiveMessage(ClientMessage message) {
        if (message instanceof ClientMessage.Join && loop.process.isOverloaded()) {
            loop.process.simulator.scheduleAt(loop.process.overloadedUntil, () -> {
                if (loop.process.sockets.contains(this)) {
                    receiveMessage(message);
                }
            });
            return;
        }
        enqueueFrame(earliest -> handleMessage(message, earliest, loop.thread.readClock()));
    }

    void receiveClose(int closeCode) {
        pathFaults.recordClose();
        enqueueFrame(_ -> {
            loop.process.sockets.remove(this);

            if (session != null
                    && client.unloading
                    && (closeCode == CloseCodes.SESSION_ENDED || closeCode == CloseCodes.GOING_AWAY)) {
                session.onPageUnloaded();
            } else if (session != null && closeCode == CloseCodes.GOING_AWAY) {
                session.onGoingAway();
            } else if (session != null && closeCode == CloseCodes.SESSION_ENDED) {
                session.onPlannedClose(false);
            } else if (session != null && closeCode == CloseCodes.SURPLUS && moveSentAt != Simulator.NEVER) {
                session.onPlannedClose(true);
            } else if (session != null && closeCode == CloseCodes.SURPLUS) {
                session.onSurplusClose();
            } else if (session != null) {
                session.onClosed(closeCode == CloseCodes.NORMAL);
            }
        });
    }

    /** While the node drains, asks the client to join another node, and later closes the connection. */
    void continueMove(boolean draining) {
        long now = loop.process.simulator.getTime();
        if (!draining) {
            moveSentAt = Simulator.NEVER;
        } else if (welcomed && !standby && moveSentAt == Simulator.NEVER) {
            moveSentAt = now;
            writeFrame(new ServerMessage.Move(client.player.room.listEndpoints(client.node).stream()
                    .skip(1)
                    .toList()));
        } else if (welcomed && (standby || now - moveSentAt > MOVE_TIMEOUT_MICROS)) {
            welcomed = false;
            close(DisconnectReason.DRAINING);
            session.onClosed(false);
        }
    }

    void readFrames(long drainedAt) {
        while (!unreadFrames.isEmpty()) {
            unreadFrames.remove().accept(drainedAt);
        }
    }

    @Override
    public long getAgeMicros() {
        return loop.thread.readClock() - openedAt;
    }

    @Override
    public void sendWelcome() {
        welcomed = true;
        PlayerRecorder player = client.player;
        List<String> endpoints = player.room.listEndpoints(client.node);
        writeFrame(new ServerMessage.Welcome(
                player.room.id,
                player.id,
                endpoints,
                null,
                false,
                client.node.id,
                !standby && loop.gateway.canOfferStandby() ? endpoints.subList(1, endpoints.size()) : List.of()));
    }

    @Override
    public void sendPing(int id, int nextMillis, boolean withControlPing) {
        if (withControlPing) {
            loop.thread.emitOutput(() -> client.deliverControlPing(
                    () -> enqueueFrame(earliest -> session.onControlPong(id, earliest, loop.thread.readClock()))));
        }
        writeFrame(new ServerMessage.Ping(id, nextMillis));
    }

    @Override
    public void sendTimeouts(long replyMicros, long promotionMicros) {
        writeFrame(new ServerMessage.Timeouts(
                (int) Durations.toMillis(replyMicros), (int) Durations.toMillis(promotionMicros)));
    }

    @Override
    public void sendPrompt(SharedPrompt prompt, boolean eligible, long elapsedMicros) {
        if (standby) {
            client.hedged = true;
            loop.process.simulator.incrementCounter("player.standby_prompted");
            client.player.recordHedge();
        }
        int windowMillis = (int) Durations.toMillis(prompt.answerWindowMicros());
        writeFrame(new ServerMessage.Prompt(
                prompt.question(),
                prompt.stamp(),
                prompt.promptJson(),
                windowMillis,
                Math.max(0, elapsedMicros),
                eligible));
        loop.fireTrigger(Cluster.Trigger.PROMPT_WRITE);
    }

    @Override
    public void sendRecap(QuestionRecap recap) {
        int windowMillis = (int) Durations.toMillis(recap.answerWindowMicros());
        writeFrame(new ServerMessage.Recap(
                recap.question(), recap.promptJson(), windowMillis, recap.choice(), recap.late()));
    }

    @Override
    public void sendCutoff(int question, long cutoffMicros) {
        writeFrame(new ServerMessage.Cutoff(question, cutoffMicros));
    }

    @Override
    public void sendReceipt(int question, long reactionMicros) {
        writeFrame(new ServerMessage.Receipt(question, reactionMicros));
    }

    @Override
    public void sendRefusal(int question, RefusalReason reason) {
        writeFrame(new ServerMessage.Refusal(question, RulingFrames.formatName(reason), ""));
    }

    @Override
    public void sendRuling(SharedRuling ruling, PlayerOutcome outcome) {
        writeFrame(RulingFrames.createFrame(ruling, outcome));
        loop.fireTrigger(Cluster.Trigger.RULING_WRITE);
    }

    @Override
    public void close(DisconnectReason reason) {
        int closeCode = switch (reason) {
            case UNKNOWN_ROOM -> CloseCodes.INVALID_TOKEN;
            case SESSION_REPLACED -> CloseCodes.REPLACED;
            default -> CloseCodes.TRY_NEXT_ENDPOINT; // A client treats all other codes alike.
        };
        loop.thread.emitOutput(() -> {
            loop.process.simulator.traceEvent(() -> loop + " closes " + client + ": " + reason);
            loop.process.simulator.incrementCounter("close." + reason);
            pathFaults.recordClose();
            loop.process.sockets.remove(this);
            client.deliverClose(closeCode);
        });
    }

    private void enqueueFrame(LongConsumer frame) {
        if (loop.process.running) {
            unreadFrames.add(frame);
            loop.markReadable(this);
        } else {
            client.deliverClose(Connection.ABNORMAL_CLOSURE);
        }
    }

    private void writeFrame(ServerMessage message) {
        loop.thread.emitOutput(() -> {
            pathFaults.recordWrite(message);
            client.deliverMessage(message);
        });
    }

    private void handleMessage(ClientMessage message, long earliest, long latest) {
        pathFaults.recordRead(message);
        switch (message) {
            case ClientMessage.Join join -> {
                standby = join.isStandby();
                var identity = SessionIdentity.ofPlayer(client.player.room.id, join.token(), join.sessionId());
                session = standby
                        ? loop.gateway.joinStandby(this, identity, Timeouts.NEVER)
                        : loop.gateway.joinRoom(this, identity, Timeouts.NEVER);
            }
            case ClientMessage.Promote _ -> {
                standby = false;
                client.player.recordHedge();
                if (welcomed) {
                    sendWelcome();
                }
                session.onPromote(earliest, latest);
            }
            case ClientMessage.Pong(long id, boolean _) -> session.onPong(id, earliest, latest);
            case ClientMessage.Displayed(int question) -> session.onDisplayed(question, earliest, latest);
            case ClientMessage.Loaded(int revision) -> session.onMediaLoaded(revision);
            case ClientMessage.Leave _ -> {}
            case ClientMessage.Pass(int question) -> session.onPass(question, earliest, latest);
            case ClientMessage.Answer(int question, String stamp, long reactionMicros, String choice) -> {
                session.onAnswer(question, stamp, reactionMicros, choice, earliest, latest);
                loop.fireTrigger(Cluster.Trigger.ANSWER_READ);
            }
        }
    }
}
