package io.fairbuzz.client.player;

import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.PlayerProtocol;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The connections of one session. Implements the policy of scenarios/reconnect/README.md. */
final class ConnectionPool implements SessionConnection.Owner {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long LOCAL_LAG_CHECK_MICROS = 500_000;
    private static final long MIN_PROOF_INTERVAL_MICROS = 1_000_000;
    private static final long RACE_DELAY_MICROS = 1_000_000;
    private static final long SLOW_HANDSHAKE_MICROS = 600_000;

    /** Covers TCP, TLS, the upgrade and the join on a 900 ms link. */
    private static final long INITIAL_JOIN_TIMEOUT_MICROS = 4_000_000;

    private static final long JOIN_TIMEOUT_MARGIN_MICROS = 1_000_000;
    private static final long MAX_JOIN_TIMEOUT_MICROS = 8_000_000;
    private static final long INITIAL_UNPROBED_DIAL_DELAY_MICROS = 4_000_000;
    private static final long MAX_UNPROBED_DIAL_DELAY_MICROS = 128_000_000;

    interface Listener {
        /** Returns whether no question is open and no answer awaits its reply. */
        boolean isSettled();

        void onMessage(SessionConnection connection, ServerMessage message);

        void onSessionEnd(int closeCode, String reason);
    }

    /** The kind of connection that the session lacks. */
    private enum Demand {
        NONE,
        ACTIVE,
        STANDBY
    }

    /** Oldest first. Code that runs for each frame iterates by index, which allocates nothing. */
    private final List<SessionConnection> connections = new ArrayList<>(PlayerProtocol.MAX_CONNECTIONS_PER_SESSION);

    private final Listener listener;
    private final ClientMessage.Join join;
    private final EndpointList endpoints;
    private final Connector connector;
    private final Scheduler scheduler;
    private final AttemptBackoff backoff;
    private final EndpointProber prober;
    private StandbyMode standbyMode = StandbyMode.OFF;
    private long joinTimeoutMicros = INITIAL_JOIN_TIMEOUT_MICROS;
    private long unprobedDialDelayMicros = INITIAL_UNPROBED_DIAL_DELAY_MICROS;
    private long lastHandshakeMicros;
    private long lastDialMicros;
    private long timerMicros = NEVER;
    private boolean stopped;

    ConnectionPool(
            Listener listener,
            ClientMessage.Join join,
            List<String> endpoints,
            Connector connector,
            Scheduler scheduler,
            DoubleSupplier random) {
        this.listener = listener;
        this.join = join;
        this.endpoints = new EndpointList(endpoints);
        this.connector = connector;
        this.scheduler = scheduler;
        this.backoff = new AttemptBackoff(random);
        this.prober = new EndpointProber(connector, scheduler, this::handleProbeResult);
    }

    boolean isStopped() {
        return stopped;
    }

    boolean isConnected() {
        return hasConnection(
                connection -> connection.isWelcomed && scheduler.getTimeMicros() < connection.overdueMicros);
    }

    void setStandbyMode(StandbyMode mode) {
        standbyMode = mode;
    }

    @Nullable
    String getCurrentEndpoint() {
        return connections.stream()
                .filter(connection -> connection.isWelcomed)
                .map(connection -> connection.endpoint)
                .reduce((older, newer) -> newer)
                .orElse(null);
    }

    /** Drops every connection and starts an attempt at once. */
    void reconnect() {
        closeConnections(connection -> true, Connection.ABNORMAL_CLOSURE);
        backoff.clearAttempts();
        applyPolicy(scheduler.getTimeMicros());
    }

    /** Sends {@code message} on every welcomed connection, which may be none. The server deduplicates. */
    void broadcastMessage(ClientMessage message) {
        for (int index = 0; index < connections.size(); index++) {
            SessionConnection connection = connections.get(index);
            if (connection.isWelcomed) {
                connection.sendMessage(message);
                armTimer(connection.overdueMicros);
            }
        }
    }

    void close(int closeCode) {
        closeConnections(connection -> true, closeCode);
        halt();
    }

    /** Ignores every later event, and closes no connection. */
    void halt() {
        stopped = true;
        prober.cancelProbes();
        connections.forEach(SessionConnection::detachTransport);
    }

    @Override
    public void onOpen(SessionConnection connection, long handshakeMicros) {
        lastHandshakeMicros = handshakeMicros;
        connection.sendMessage(join);
        for (SessionConnection other : List.copyOf(connections)) {
            if (!other.isOpen) {
                other.close(CloseCodes.GOING_AWAY);
                connections.remove(other);
            }
        }
        long nowMicros = scheduler.getTimeMicros();
        connection.overdueMicros = nowMicros - handshakeMicros + joinTimeoutMicros;
        applyPolicy(nowMicros);
    }

    @Override
    public void onJoin(long joinMicros) {
        joinTimeoutMicros = Math.min(INITIAL_JOIN_TIMEOUT_MICROS, joinMicros + JOIN_TIMEOUT_MARGIN_MICROS);
        unprobedDialDelayMicros = INITIAL_UNPROBED_DIAL_DELAY_MICROS;
        endpoints.recordWelcome();
    }

    @Override
    public void onMessage(SessionConnection connection, ServerMessage message, long nowMicros) {
        if (message instanceof ServerMessage.Welcome welcome) {
            endpoints.setAnnouncedUrls(welcome.endpoints());
        } else if (message instanceof ServerMessage.Move move) {
            endpoints.setAnnouncedUrls(move.endpoints());
            endpoints.excludeEndpoint(connection.endpoint, nowMicros);
        }
        listener.onMessage(connection, message);
        if (connections.size() > 1) {
            if (!listener.isSettled()) {
                connections.forEach(SessionConnection::clearPings);
            } else if (message instanceof ServerMessage.Ping && !connection.isMoving) {
                closeSurplusConnections(connection, nowMicros);
            }
        }
        applyPolicy(nowMicros);
    }

    @Override
    public void onClose(SessionConnection connection, int closeCode, String reason) {
        long nowMicros = scheduler.getTimeMicros();
        removeConnection(connection);
        if (closeCode == CloseCodes.INVALID_TOKEN || closeCode == CloseCodes.REPLACED) {
            close(CloseCodes.GOING_AWAY);
            listener.onSessionEnd(closeCode, reason);
        } else if (closeCode == CloseCodes.TRY_NEXT_ENDPOINT) {
            endpoints.excludeEndpoint(connection.endpoint, nowMicros);
        }
        applyPolicy(nowMicros);
    }

    /** Runs after every event and timer. */
    private void applyPolicy(long nowMicros) {
        if (stopped) {
            return;
        }
        if (connections.size() > 1
                && hasConnection(connection -> connection.isWelcomed && connection.isHealthy(nowMicros))) {
            closeConnections(connection -> connection.isMoving, CloseCodes.GOING_AWAY);
        }
        Demand demand = getDemand(nowMicros);
        if (demand == Demand.NONE) {
            prober.cancelProbes();
            armTimer(raceHandshakeIfDue(nowMicros));
        } else {
            armTimer(startAttemptIfDue(demand == Demand.STANDBY, nowMicros));
        }
        for (int index = 0; index < connections.size(); index++) {
            if (connections.get(index).isHealthy(nowMicros)) {
                armTimer(connections.get(index).overdueMicros);
            }
        }
    }

    /** Keeps an earlier timer, so that a frame, which postpones the deadline, costs no timer operation. */
    private void armTimer(long dueMicros) {
        if (dueMicros < timerMicros) {
            timerMicros = dueMicros;
            scheduler.scheduleAt(Math.max(dueMicros, scheduler.getTimeMicros()), () -> {
                if (timerMicros == dueMicros) {
                    timerMicros = NEVER;
                    applyPolicy(scheduler.getTimeMicros());
                }
            });
        }
    }

    private Demand getDemand(long nowMicros) {
        Demand demand = Demand.ACTIVE;
        for (int index = 0; index < connections.size(); index++) {
            SessionConnection connection = connections.get(index);
            if (connection.isHealthy(nowMicros)) {
                demand = demand == Demand.ACTIVE && connection.isWelcomed && usesStandby()
                        ? Demand.STANDBY
                        : Demand.NONE;
            }
        }
        return demand;
    }

    /**
     * A hung handshake is indistinguishable from a slow link's, so another endpoint is dialed beside it. Returns the
     * time at which the next such dial may be due.
     */
    private long raceHandshakeIfDue(long nowMicros) {
        if (connections.get(connections.size() - 1).isOpen
                || connections.size() >= PlayerProtocol.MAX_CONNECTIONS_PER_SESSION
                || hasConnection(connection -> connection.isOpen && connection.isHealthy(nowMicros))) {
            return NEVER;
        }
        if (nowMicros >= lastDialMicros + RACE_DELAY_MICROS) {
            List<String> candidates = listCandidates(true, nowMicros);
            candidates.removeIf(endpoints::hasFailed);
            if (candidates.isEmpty()) {
                return endpoints.findNextExpiryMicros(nowMicros);
            }
            addConnection(candidates.get(0), nowMicros, true);
        }
        return lastDialMicros + RACE_DELAY_MICROS;
    }

    private boolean usesStandby() {
        return standbyMode == StandbyMode.ALWAYS
                || (standbyMode == StandbyMode.SLOW_LINKS && lastHandshakeMicros >= SLOW_HANDSHAKE_MICROS);
    }

    /** Returns the time at which the next attempt may be due. */
    private long startAttemptIfDue(boolean isForStandby, long nowMicros) {
        if (backoff.getDueMicros(isForStandby) <= nowMicros) {
            List<String> candidates = listCandidates(isForStandby, nowMicros);
            if (candidates.isEmpty()) {
                return endpoints.findNextExpiryMicros(nowMicros);
            }
            if (hasConnection(connection -> nowMicros >= connection.overdueMicros
                    && scheduler.postponeHedge(nowMicros - connection.overdueMicros))) {
                return nowMicros + LOCAL_LAG_CHECK_MICROS;
            }
            backoff.recordAttempt(nowMicros);
            startAttempt(candidates, isForStandby, nowMicros);
        }
        return backoff.getDueMicros(isForStandby);
    }

    private void startAttempt(List<String> candidates, boolean isForStandby, long nowMicros) {
        for (String endpoint : candidates) {
            if (!needsProbe(endpoint)) {
                dialEndpoint(endpoint, nowMicros, false);
                return;
            }
        }
        if (!isForStandby && prober.getStartMicros() <= nowMicros - unprobedDialDelayMicros) {
            unprobedDialDelayMicros = Math.min(2 * unprobedDialDelayMicros, MAX_UNPROBED_DIAL_DELAY_MICROS);
            dialEndpoint(candidates.get(0), nowMicros, true);
        } else {
            endpoints.recordUse(candidates.get(0));
            prober.probeEndpoint(candidates.get(0));
        }
    }

    private List<String> listCandidates(boolean requiresUnused, long nowMicros) {
        List<String> candidates = endpoints.listCandidates(nowMicros);
        candidates.removeIf(endpoint -> requiresUnused && isInUse(endpoint));
        return candidates;
    }

    private boolean isInUse(String endpoint) {
        return hasConnection(connection -> connection.endpoint.equals(endpoint));
    }

    /** Returns whether a dial would probably fail, or would cost a connection that may still work. */
    private boolean needsProbe(String endpoint) {
        return endpoints.hasFailed(endpoint)
                || (isInUse(endpoint) && endpoints.size() > 1)
                || hasConnection(connection -> !connection.isOpen)
                || connections.size() >= PlayerProtocol.MAX_CONNECTIONS_PER_SESSION;
    }

    private void handleProbeResult(String endpoint, boolean isAvailable) {
        long nowMicros = scheduler.getTimeMicros();
        if (!isAvailable) {
            endpoints.recordFailure(endpoint);
        } else if (listCandidates(getDemand(nowMicros) == Demand.STANDBY, nowMicros)
                .contains(endpoint)) {
            dialEndpoint(endpoint, nowMicros, false);
        }
        applyPolicy(nowMicros);
    }

    private void dialEndpoint(String endpoint, long nowMicros, boolean isOverdue) {
        prober.cancelProbes();
        List<SessionConnection> previousConnections = List.copyOf(connections);
        freeConnectionSlot();
        if (previousConnections.stream().anyMatch(closed -> !closed.isWelcomed && !connections.contains(closed))) {
            // With a fixed timeout, no join would complete while the link or the server is slower than that.
            joinTimeoutMicros = Math.min(2 * joinTimeoutMicros, MAX_JOIN_TIMEOUT_MICROS);
        }
        addConnection(endpoint, nowMicros, isOverdue);
    }

    private void addConnection(String endpoint, long nowMicros, boolean isOverdue) {
        lastDialMicros = nowMicros;
        endpoints.recordUse(endpoint);
        connections.forEach(SessionConnection::clearPings);
        SessionConnection connection =
                new SessionConnection(this, scheduler, endpoint, nowMicros, isOverdue ? 0 : joinTimeoutMicros);
        connections.add(connection);
        connection.openTransport(connector);
    }

    private void freeConnectionSlot() {
        closeConnections(connection -> !connection.isOpen, CloseCodes.GOING_AWAY);
        if (connections.size() == PlayerProtocol.MAX_CONNECTIONS_PER_SESSION) {
            SessionConnection lastActive =
                    Collections.max(connections, Comparator.comparingLong(connection -> connection.lastFrameMicros));
            SessionConnection longestOverdue = Collections.min(
                    connections,
                    Comparator.comparingLong(connection ->
                            connection == lastActive && connection.isWelcomed ? NEVER : connection.overdueMicros));
            closeConnections(connection -> connection == longestOverdue, CloseCodes.GOING_AWAY);
        }
    }

    /**
     * Each connection costs the server pings, so surplus ones prolong the overload that caused them. One ping does not
     * prove {@code connection} alive, because it may have been in flight when its node failed.
     */
    private void closeSurplusConnections(SessionConnection connection, long nowMicros) {
        if (connection.recordPing() >= MIN_PROOF_INTERVAL_MICROS) {
            SessionConnection standby = connections.stream()
                    .filter(other ->
                            usesStandby() && other.isHealthy(nowMicros) && !other.endpoint.equals(connection.endpoint))
                    .findFirst()
                    .orElse(null);
            closeConnections(other -> other != connection && other != standby, CloseCodes.GOING_AWAY);
        }
    }

    private boolean hasConnection(Predicate<SessionConnection> predicate) {
        return connections.stream().anyMatch(predicate);
    }

    private void closeConnections(Predicate<SessionConnection> predicate, int closeCode) {
        for (SessionConnection connection : List.copyOf(connections)) {
            if (predicate.test(connection)) {
                connection.close(closeCode);
                removeConnection(connection);
            }
        }
    }

    private void removeConnection(SessionConnection connection) {
        connections.remove(connection);
        endpoints.recordUse(connection.endpoint);
        if (!connection.isWelcomed) {
            endpoints.recordFailure(connection.endpoint);
        }
    }
}
