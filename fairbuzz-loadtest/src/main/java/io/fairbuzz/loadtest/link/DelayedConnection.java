package io.fairbuzz.loadtest.link;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.client.player.Scheduler;
import io.fairbuzz.loadtest.socket.PolledSocket;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A connection whose frames, control frames included, are delayed in FIFO order in each direction. Opening it costs three round trips: TCP, TLS and the upgrade. A simulated proxy between the link and the socket can stall or reset it.
 */
public final class DelayedConnection implements Connection, Connection.Listener {
    private final DelayedConnector link;
    private final Scheduler scheduler;
    private final Listener session;
    private String endpoint;
    private @Nullable Connection socket;
    private @Nullable ClientMessage deferredMessage;
    private @Nullable String closeReason;
    private long deferredDelayMicros;
    private long uplinkDueMicros = Long.MIN_VALUE;
    private long downlinkDueMicros = Long.MIN_VALUE;
    private long joinDelayMicros;
    private long peakSetupRttMicros;
    private long arrivalMicros;
    private long arrivalErrorMicros;
    private boolean socketOpen;
    private boolean welcomed;
    private boolean closed;
    private boolean silent;

    /** The events that wait in the proxy, or null unless it is stalled. */
    private @Nullable List<Runnable> stalledEvents;

    private long stalledUntilMicros = Long.MIN_VALUE;

    DelayedConnection(DelayedConnector link, String endpoint, Listener session) {
        this.endpoint = endpoint;
        this.link = link;
        this.scheduler = link.scheduler();
        this.session = session;
    }

    /** Returns the delay injected so far into the connection setup, the join and the welcome. */
    public long getJoinDelayMicros() {
        return joinDelayMicros;
    }

    /** Returns the longest of the three round trips of the setup. */
    public long getPeakSetupRttMicros() {
        return peakSetupRttMicros;
    }

    /** Returns the dialed URL until the welcome, and then the serving node's own, because a load balancer may have chosen another node. */
    public String getEndpoint() {
        return endpoint;
    }

    /** Returns a time by which the latest frame had arrived. Its injected delay counts from then. */
    public long getArrivalMicros() {
        return arrivalMicros;
    }

    /** Returns by how much the latest frame may precede {@link #getArrivalMicros}. */
    public long getArrivalErrorMicros() {
        return arrivalErrorMicros;
    }

    /** Returns whether the connection has ended, or ends once its frames in flight are delivered. */
    public boolean isClosed() {
        return closed && !silent;
    }

    /** Returns whether the connection has read its welcome, and has neither ended nor fallen silent. */
    public boolean isJoined() {
        return welcomed && !closed && !silent;
    }

    /** Sends what the browser SDK sends when its page is closed or reloaded. */
    public void closeForUnload() {
        if (closed) {
            return;
        }
        if (welcomed) {
            sendMessage(new ClientMessage.Pong(0, true));
        }
        closeReason = CloseCodes.UNLOAD_REASON;
        close(CloseCodes.SESSION_ENDED);
    }

    /** Loses every frame in flight and every later event in both directions. The socket stays open and unread. */
    public void goSilent() {
        silent = true;
        if (socket instanceof PolledSocket polled) {
            polled.stopReading();
        }
    }

    /** Closes the socket without delay, also if the connection is silent. */
    public void closeSocket(int closeCode) {
        closed = true;
        socketOpen = false;
        if (closeReason != null && socket instanceof PolledSocket polled) {
            polled.close(closeCode, closeReason);
        } else if (socket != null) {
            socket.close(closeCode);
        }
    }

    /** Holds every event between the link and the socket until {@code endMicros}. That time is not link delay. */
    public void stallUntil(long endMicros) {
        if (stalledEvents == null) {
            stalledEvents = new ArrayList<>();
        } else if (endMicros <= stalledUntilMicros) {
            return;
        }
        List<Runnable> events = stalledEvents;
        stalledUntilMicros = endMicros;
        scheduler.scheduleAt(endMicros, () -> {
            if (stalledUntilMicros == endMicros) {
                stalledEvents = null;
                events.forEach(Runnable::run);
            }
        });
    }

    /** Ends an established connection at both ends without a close frame. Frames on the uplink are lost. */
    public void reset() {
        if (socket != null && !closed) {
            if (stalledEvents != null) {
                stalledEvents.clear();
                stalledUntilMicros = Long.MIN_VALUE;
                stalledEvents = null;
            }
            closeSocket(ABNORMAL_CLOSURE);
            onClose(ABNORMAL_CLOSURE);
        }
    }

    /** One round trip precedes the real connect, so that a refusal costs one. The other two follow in onOpen. */
    void startSetup() {
        scheduler.scheduleAfter(drawSetupRoundTrip(), this::scheduleDial);
    }

    private void scheduleDial() {
        link.observer().scheduleDial(this::openSocket);
    }

    private boolean openSocket() {
        if (stalledEvents != null) {
            stalledEvents.add(this::scheduleDial);
        } else if (!closed && !silent) {
            socket = link.transport().openConnection(endpoint, this);
        }
        return socket != null;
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
        scheduler.scheduleAt(advanceUplink(scheduler.getTimeMicros()), () -> writeClose(closeCode));
    }

    @Override
    public void onOpen() {
        if (stalledEvents != null) {
            stalledEvents.add(this::onOpen);
            return;
        }
        socketOpen = true;
        scheduler.scheduleAt(scheduler.getTimeMicros() + drawSetupRoundTrip(), () -> {
            if (socketOpen) {
                downlinkDueMicros = Math.max(downlinkDueMicros, scheduler.getTimeMicros() + drawSetupRoundTrip());
                scheduler.scheduleAt(downlinkDueMicros, session::onOpen);
            }
        });
    }

    @Override
    public void onControlPing(Runnable sendPong) {
        handleControlPing(sendPong, readArrivalMicros());
    }

    private void handleControlPing(Runnable sendPong, long receivedMicros) {
        if (stalledEvents != null) {
            stalledEvents.add(() -> handleControlPing(sendPong, receivedMicros));
        } else if (!silent && !closed) {
            scheduler.scheduleAt(
                    advanceDownlink(Math.max(receivedMicros, stalledUntilMicros))
                            + link.observer().getControlHoldMicros(),
                    () -> scheduler.scheduleAt(advanceUplink(scheduler.getTimeMicros()), () -> writePong(sendPong)));
        }
    }

    @Override
    public void onMessage(ServerMessage message) {
        handleMessage(
                message,
                readArrivalMicros(),
                socket instanceof PolledSocket polled ? polled.getArrivalErrorMicros() : 0);
    }

    private void handleMessage(ServerMessage message, long receivedMicros, long errorMicros) {
        if (stalledEvents != null) {
            stalledEvents.add(() -> handleMessage(message, receivedMicros, errorMicros));
            return;
        }
        if (silent || closed) {
            return;
        }
        arrivalMicros = Math.max(receivedMicros, stalledUntilMicros);
        arrivalErrorMicros = errorMicros;
        long dueMicros = advanceDownlink(arrivalMicros);
        if (message instanceof ServerMessage.Welcome welcome) {
            welcomed = true;
            endpoint = Objects.requireNonNullElse(welcome.endpoint(), endpoint);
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
        onClose(closeCode, "");
    }

    @Override
    public void onClose(int closeCode, String reason) {
        if (stalledEvents != null) {
            stalledEvents.add(() -> onClose(closeCode, reason));
            return;
        }
        socketOpen = false;
        closed = true;
        scheduler.scheduleAt(advanceDownlink(scheduler.getTimeMicros()), () -> {
            if (!silent) {
                link.observer().onServerClose(closeCode, reason);
                session.onClose(closeCode, reason);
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
            long writeDelayMicros = link.observer().getWriteDelayMicros(message);
            if (writeDelayMicros > 0) {
                scheduler.scheduleAfter(
                        writeDelayMicros, () -> writeMessage(message, delayMicros + writeDelayMicros, false));
            } else if (deferredMessage == null
                    && link.observer().tryDeferWrite(message, () -> writeDeferredMessage(false))) {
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
        if (stalledEvents != null) {
            stalledEvents.add(() -> writeMessage(message, delayMicros, false));
        } else if (socket != null && socketOpen && !silent) {
            link.observer().onWrite(message, delayMicros);
            if (hasSuccessor && socket instanceof PolledSocket polled) {
                polled.bufferMessage(message);
            } else {
                socket.sendMessage(message);
            }
        }
    }

    private void writePong(Runnable sendPong) {
        writeDeferredMessage(true);
        if (stalledEvents != null) {
            stalledEvents.add(() -> writePong(sendPong));
        } else if (!silent) {
            sendPong.run();
        }
    }

    private void writeClose(int closeCode) {
        writeDeferredMessage(false);
        if (stalledEvents != null) {
            stalledEvents.add(() -> writeClose(closeCode));
        } else if (!silent) {
            if (socketOpen) {
                link.observer().onWriteClose(closeCode);
            }
            closeSocket(closeCode);
        }
    }

    private long readArrivalMicros() {
        long nowMicros = scheduler.getTimeMicros();
        return socket instanceof PolledSocket polled ? polled.getArrivalMicros(nowMicros) : nowMicros;
    }

    private long drawSetupRoundTrip() {
        long rttMicros = 2 * link.delay().drawOneWayMicros(scheduler.getTimeMicros());
        joinDelayMicros += rttMicros;
        peakSetupRttMicros = Math.max(peakSetupRttMicros, rttMicros);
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
