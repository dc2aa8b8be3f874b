package io.fairbuzz.loadtest.link;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.client.player.Scheduler;
import io.fairbuzz.client.player.WebSocketConnection;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ServerMessage;
import org.jspecify.annotations.Nullable;

/** A connection whose frames are delayed in FIFO order in each direction. Opening it costs two round trips. */
public final class DelayedConnection implements Connection, Connection.Listener {
    /** The kernel's tick count lags while the virtual CPU that keeps it is descheduled. */
    private static final long BACKDATE_MARGIN_MICROS = 50_000;

    private final DelayedConnector link;
    private final Scheduler scheduler;
    private final Listener session;
    private @Nullable Connection socket;
    private @Nullable ClientMessage deferredMessage;
    private long deferredDelayMicros;
    private long uplinkDueMicros = Long.MIN_VALUE;
    private long downlinkDueMicros = Long.MIN_VALUE;
    private long joinDelayMicros;
    private long backdateMicros;
    private boolean socketOpen;
    private boolean closed;
    private boolean silent;

    DelayedConnection(DelayedConnector link, Listener session) {
        this.link = link;
        this.scheduler = link.scheduler();
        this.session = session;
    }

    /** Returns the delay injected so far into the connection setup, the join and the welcome. */
    public long getJoinDelayMicros() {
        return joinDelayMicros;
    }

    /** Returns how long before its read the injected delay of the latest frame began. */
    public long getBackdateMicros() {
        return backdateMicros;
    }

    /** Returns whether the connection has ended, or ends once its frames in flight are delivered. */
    public boolean isClosed() {
        return closed && !silent;
    }

    /** Loses every frame in flight and every later event in both directions. The socket stays open and unread. */
    public void goSilent() {
        silent = true;
        if (socket instanceof WebSocketConnection webSocket) {
            webSocket.stopReading();
        }
    }

    /** Closes the socket without delay, also if the connection is silent. */
    public void closeSocket(int closeCode) {
        closed = true;
        socketOpen = false;
        if (socket != null) {
            socket.close(closeCode);
        }
    }

    /** One round trip precedes the real connect, so that a refusal costs one. The other follows in onOpen. */
    void connectTo(String endpoint) {
        scheduler.scheduleAfter(drawSetupRoundTrip(), () -> {
            if (!closed && !silent) {
                socket = link.transport().openConnection(endpoint, this);
            }
        });
    }

    @Override
    public void sendMessage(ClientMessage message) {
        long holdMicros = link.observer().getHoldMicros(message);
        if (holdMicros > 0) {
            scheduler.scheduleAfter(holdMicros, () -> transmitMessage(message));
        } else {
            transmitMessage(message);
        }
    }

    @Override
    public void close(int closeCode) {
        closed = true;
        scheduler.scheduleAt(advanceUplink(scheduler.getTimeMicros()), () -> {
            if (!silent) {
                if (socketOpen) {
                    link.observer().onWriteClose(closeCode);
                }
                closeSocket(closeCode);
            }
        });
    }

    @Override
    public void onOpen() {
        socketOpen = true;
        downlinkDueMicros = scheduler.getTimeMicros() + drawSetupRoundTrip();
        scheduler.scheduleAt(downlinkDueMicros, session::onOpen);
    }

    @Override
    public void onMessage(ServerMessage message) {
        if (silent || closed) {
            return;
        }
        // A ping is backdated too, because a prompt cannot overtake it.
        boolean backdated = (message instanceof ServerMessage.Prompt || message instanceof ServerMessage.Ping)
                && link.observer().hasReadBacklog();
        backdateMicros = backdated && socket instanceof WebSocketConnection webSocket
                ? Math.max(0, webSocket.measureInputAgeMicros() - BACKDATE_MARGIN_MICROS)
                : 0;
        long arrivalMicros = scheduler.getTimeMicros() - backdateMicros;
        long dueMicros = advanceDownlink(arrivalMicros);
        if (message instanceof ServerMessage.Welcome) {
            joinDelayMicros += dueMicros - arrivalMicros;
        }
        link.observer().onRead(this, message, dueMicros - arrivalMicros);
        scheduler.scheduleAt(dueMicros, () -> {
            if (!silent) {
                session.onMessage(message);
            }
        });
    }

    @Override
    public void onClose(int closeCode) {
        socketOpen = false;
        closed = true;
        scheduler.scheduleAt(advanceDownlink(scheduler.getTimeMicros()), () -> {
            if (!silent) {
                session.onClose(closeCode);
            }
        });
    }

    private void transmitMessage(ClientMessage message) {
        long sentMicros = scheduler.getTimeMicros();
        long delayMicros = advanceUplink(sentMicros) - sentMicros;
        if (message instanceof ClientMessage.Join) {
            joinDelayMicros += delayMicros;
        }
        scheduler.scheduleAt(sentMicros + delayMicros, () -> {
            if (deferredMessage == null && link.observer().tryDeferWrite(message, () -> writeDeferredMessage(false))) {
                deferredMessage = message;
                deferredDelayMicros = delayMicros;
            } else {
                writeDeferredMessage(true);
                writeMessage(message, delayMicros, false);
            }
        });
    }

    private void writeDeferredMessage(boolean hasSuccessor) {
        if (deferredMessage != null) {
            writeMessage(deferredMessage, deferredDelayMicros, hasSuccessor);
            deferredMessage = null;
        }
    }

    private void writeMessage(ClientMessage message, long delayMicros, boolean hasSuccessor) {
        if (socket != null && socketOpen && !silent) {
            link.observer().onWrite(message, delayMicros);
            if (hasSuccessor && socket instanceof WebSocketConnection webSocket) {
                webSocket.bufferMessage(message);
            } else {
                socket.sendMessage(message);
            }
        }
    }

    private long drawSetupRoundTrip() {
        long rttMicros = 2 * link.delay().drawOneWayMicros(scheduler.getTimeMicros());
        joinDelayMicros += rttMicros;
        return rttMicros;
    }

    private long advanceUplink(long sentMicros) {
        uplinkDueMicros =
                Math.max(uplinkDueMicros + 1, sentMicros + link.delay().drawOneWayMicros(sentMicros));
        return uplinkDueMicros;
    }

    private long advanceDownlink(long sentMicros) {
        downlinkDueMicros =
                Math.max(downlinkDueMicros + 1, sentMicros + link.delay().drawOneWayMicros(sentMicros));
        return downlinkDueMicros;
    }
}
