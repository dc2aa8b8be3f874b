package io.fairbuzz.client.player;

import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.PlayerProtocol;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** The connections of one session: joins, pongs, reconnection with backoff, and hedging. */
final class SessionConnections {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long OVERDUE_MICROS = PlayerProtocol.OVERDUE_MILLIS * 1000L;
    private static final long ANSWER_FRAME_MICROS = PlayerProtocol.ANSWER_FRAME_INTERVAL_MILLIS * 1000L;
    private static final long MAX_BACKOFF_MICROS = PlayerProtocol.MAX_BACKOFF_MILLIS * 1000L;
    private static final long BASE_BACKOFF_MICROS = 25_000;
    private static final long LOCAL_LAG_CHECK_MICROS = 500_000;
    private static final long MAX_HEDGE_BACKOFF_MICROS = 4_000_000;

    /** Covers the three round trips of a join on a 900 ms link. Multiplied by the number of pending joins. */
    private static final long JOIN_TIMEOUT_MICROS = 3_000_000;

    /** With the most connections open, one must have been overdue for this long before it is replaced. */
    private static final long REPLACEMENT_DELAY_MICROS = 5_000_000;

    private final PlayerSession session;
    private final ClientMessage.Join join;
    private final Connector connector;
    private final Scheduler scheduler;
    private final DoubleSupplier random;

    /** Oldest first. */
    private final List<Entry> entries = new ArrayList<>(PlayerProtocol.MAX_CONNECTIONS_PER_SESSION);

    private List<String> endpoints;
    private int nextEndpointIndex;
    private @Nullable String lastFailedEndpoint;
    private @Nullable Entry preferred;
    private long preferredMicros;
    private int failureCount;
    private int failedHedgeCount;
    private long lastFailureMicros;
    private long reconnectMicros = Long.MIN_VALUE;
    private long timerMicros = NEVER;
    private boolean stopped;

    SessionConnections(
            PlayerSession session,
            ClientMessage.Join join,
            List<String> endpoints,
            Connector connector,
            Scheduler scheduler,
            DoubleSupplier random) {
        if (endpoints.isEmpty()) {
            throw new IllegalArgumentException("endpoints must not be empty");
        }
        this.session = session;
        this.join = join;
        this.endpoints = List.copyOf(endpoints);
        this.connector = connector;
        this.scheduler = scheduler;
        this.random = random;
    }

    boolean isStopped() {
        return stopped;
    }

    @Nullable
    String getCurrentEndpoint() {
        return entries.stream()
                .filter(entry -> entry.welcomed)
                .map(entry -> entry.endpoint)
                .reduce((older, newer) -> newer)
                .orElse(null);
    }

    void openNextConnection() {
        if (stopped) {
            return;
        }
        if (entries.size() == PlayerProtocol.MAX_CONNECTIONS_PER_SESSION) {
            // The last connection that has joined is kept.
            boolean severalJoined =
                    entries.stream().filter(entry -> entry.welcomed).count() > 1;
            entries.stream()
                    .filter(entry -> severalJoined || !entry.welcomed)
                    .min(Comparator.comparingLong(entry -> entry.overdueMicros))
                    .get()
                    .close(CloseCodes.GOING_AWAY);
        }
        Entry entry = new Entry(selectEndpoint());
        entries.add(entry);
        entry.overdueMicros = scheduler.getTimeMicros()
                + JOIN_TIMEOUT_MICROS
                        * entries.stream().filter(pending -> !pending.welcomed).count();
        entry.connection = connector.openConnection(entry.endpoint, entry);
        armTimer();
    }

    /** Sends {@code message} on every connection that has joined. */
    void broadcastMessage(ClientMessage message) {
        for (int index = 0; index < entries.size(); index++) {
            entries.get(index).sendMessage(message);
        }
    }

    /**
     * Closes the other connections once {@code entry} has proved alive with a later ping; null cancels that. A frame
     * alone proves nothing, because it may have been in flight when its node failed.
     */
    void setPreferredConnection(@Nullable Entry entry) {
        preferred = entries.size() > 1 ? entry : null;
        preferredMicros = preferred == null ? 0 : scheduler.getTimeMicros();
    }

    private boolean hasLivePreferredConnection() {
        return preferred != null && scheduler.getTimeMicros() < preferred.overdueMicros;
    }

    void closeOthers(@Nullable Entry retained, int closeCode) {
        failedHedgeCount = 0;
        for (int index = entries.size() - 1; index >= 0; index--) {
            if (entries.get(index) != retained) {
                entries.get(index).close(closeCode);
            }
        }
    }

    /** Ignores every later event, and closes no connection. */
    void stop() {
        stopped = true;
    }

    /**
     * Returns the next endpoint that has no connection and has not just failed, or else the next one. An endpoint with
     * a silent connection may work again: a machine that has lost power never closes its old connections.
     */
    private String selectEndpoint() {
        for (int attempt = 0; ; attempt++) {
            String endpoint = endpoints.get(nextEndpointIndex % endpoints.size());
            nextEndpointIndex = (nextEndpointIndex + 1) % endpoints.size();
            if (attempt == endpoints.size()
                    || (!endpoint.equals(lastFailedEndpoint)
                            && entries.stream().noneMatch(entry -> entry.endpoint.equals(endpoint)))) {
                lastFailedEndpoint = null;
                return endpoint;
            }
        }
    }

    /** Another connection is due when the backoff has ended and every connection is overdue. */
    private long computeNextConnectMicros() {
        long dueMicros = reconnectMicros;
        long firstOverdueMicros = NEVER;
        for (int index = 0; index < entries.size(); index++) {
            dueMicros = Math.max(dueMicros, entries.get(index).overdueMicros);
            firstOverdueMicros = Math.min(firstOverdueMicros, entries.get(index).overdueMicros);
        }
        return entries.size() < PlayerProtocol.MAX_CONNECTIONS_PER_SESSION
                ? dueMicros
                : Math.max(dueMicros, firstOverdueMicros + REPLACEMENT_DELAY_MICROS);
    }

    /** Keeps an earlier timer, so that a frame, which postpones the deadline, costs no timer operation. */
    private void armTimer() {
        armTimerAt(computeNextConnectMicros());
    }

    private void armTimerAt(long dueMicros) {
        if (dueMicros < timerMicros) {
            timerMicros = dueMicros;
            scheduler.scheduleAt(dueMicros, () -> {
                if (timerMicros == dueMicros) {
                    timerMicros = NEVER;
                    connectIfDue();
                }
            });
        }
    }

    private void connectIfDue() {
        long dueMicros = computeNextConnectMicros();
        long nowMicros = scheduler.getTimeMicros();
        if (dueMicros > nowMicros) {
            armTimer();
        } else if (!stopped && !entries.isEmpty() && scheduler.postponeHedge(nowMicros - dueMicros)) {
            armTimerAt(nowMicros + LOCAL_LAG_CHECK_MICROS);
        } else {
            openNextConnection();
        }
    }

    private void handleConnectionEnd(Entry entry) {
        long nowMicros = scheduler.getTimeMicros();
        long limitMicros;
        if (!entry.welcomed && getCurrentEndpoint() != null) {
            // If every other endpoint refuses a hedge, the cause is probably overload, which quick retries would add
            // to.
            failedHedgeCount++;
            limitMicros = failedHedgeCount % Math.max(1, endpoints.size() - 1) == 0 ? MAX_HEDGE_BACKOFF_MICROS : 0;
        } else {
            // A server that welcomes and then closes at once does not reset the backoff.
            if (entry.welcomed && nowMicros - lastFailureMicros > 2 * MAX_BACKOFF_MICROS) {
                failureCount = 0;
            }
            limitMicros = failureCount == 0
                    ? 0
                    : Math.min(MAX_BACKOFF_MICROS, BASE_BACKOFF_MICROS << Math.min(failureCount, 10));
            failureCount++;
            lastFailureMicros = nowMicros;
        }
        reconnectMicros = nowMicros + (long) (limitMicros * (1 + random.getAsDouble()) / 2);
        lastFailedEndpoint = entry.endpoint;
        connectIfDue();
    }

    /** One connection and the time at which its next promised frame is overdue. */
    final class Entry implements Connection.Listener {
        private final String endpoint;
        private @Nullable Connection connection;
        private boolean welcomed;
        private long frameGapMicros = JOIN_TIMEOUT_MICROS;
        private long overdueMicros;

        private Entry(String endpoint) {
            this.endpoint = endpoint;
        }

        void sendMessage(ClientMessage message) {
            if (connection == null || !welcomed || stopped) {
                return;
            }
            connection.sendMessage(message);
            if (message instanceof ClientMessage.Answer) {
                overdueMicros =
                        Math.min(overdueMicros, scheduler.getTimeMicros() + ANSWER_FRAME_MICROS + OVERDUE_MICROS);
                armTimer();
            }
        }

        private void close(int closeCode) {
            entries.remove(this);
            if (connection != null) {
                connection.close(closeCode);
                connection = null;
            }
        }

        @Override
        public void onOpen() {
            if (connection != null && !stopped) {
                connection.sendMessage(join);
            }
        }

        @Override
        public void onMessage(ServerMessage message) {
            if (connection == null || stopped) {
                return;
            }
            if (message instanceof ServerMessage.Ping ping) {
                connection.sendMessage(new ClientMessage.Pong(ping.id()));
                frameGapMicros = ping.nextMillis() * 1000L;
                if (this == preferred && scheduler.getTimeMicros() - preferredMicros >= OVERDUE_MICROS) {
                    preferred = null;
                    closeOthers(this, CloseCodes.GOING_AWAY);
                } else if (entries.size() > 1 && !hasLivePreferredConnection() && session.isSettled()) {
                    // Each connection costs the server pings, so surplus ones prolong the overload that caused them.
                    setPreferredConnection(this);
                }
            } else if (message instanceof ServerMessage.Welcome welcome) {
                welcomed = true;
                if (!welcome.endpoints().isEmpty() && !welcome.endpoints().equals(endpoints)) {
                    endpoints = List.copyOf(welcome.endpoints());
                    nextEndpointIndex = endpoints.indexOf(endpoint) + 1;
                }
            }
            if (welcomed) {
                overdueMicros = scheduler.getTimeMicros() + frameGapMicros + OVERDUE_MICROS;
                armTimer();
            }
            session.handleMessage(this, message);
        }

        @Override
        public void onClose(int closeCode) {
            if (connection == null || stopped) {
                return;
            }
            connection = null;
            entries.remove(this);
            if (closeCode == CloseCodes.INVALID_TOKEN || closeCode == CloseCodes.REPLACED) {
                session.handleSessionEnd(closeCode);
            } else {
                handleConnectionEnd(this);
            }
        }
    }
}
