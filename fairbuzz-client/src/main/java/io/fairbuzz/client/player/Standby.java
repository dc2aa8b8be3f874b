package io.fairbuzz.client.player;

import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/** Keeps at most one standby connection beside a session's main one. scenarios/reconnect/README.md has the policy. */
final class Standby implements SessionConnection.Owner {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long INITIAL_DELAY_MICROS = 1_000_000;

    /** A failure affects many sessions, and those without a main connection must get their handshakes first. */
    private static final long DELAY_AFTER_LOSS_MICROS = 10_000_000;

    /**
     * A silent connection keeps its slots at a proxy until its closing handshake times out. Standbys that are dialed
     * meanwhile can fill the proxy, which then refuses the players who have no connection.
     */
    private static final long CLOSING_TIMEOUT_MICROS = 30_000_000;

    private static final long INITIAL_BACKOFF_MICROS = 500_000;

    /** Behind a sticky load balancer, every attempt fails. */
    private static final long MAX_BACKOFF_MICROS = 300_000_000;

    /** A standby that ends sooner counts as a failed attempt, because a full node drops each one. */
    private static final long STABLE_AGE_MICROS = 60_000_000;

    /** A permit that arrives this soon after a standby's welcome may have been sent before it. */
    private static final long ANNOUNCEMENT_MICROS = 3_000_000;

    private static final double MIN_JITTER = 0.2;

    interface Listener {
        long getReplyTimeoutMicros();

        boolean isSettled();

        void onStandbyMessage(SessionConnection connection, ServerMessage message);

        void onStandbyClose(int closeCode, String reason);
    }

    private final Listener listener;
    private final ClientMessage.Join join;
    private final EndpointList endpoints;
    private final Connector connector;
    private final Scheduler scheduler;
    private final DoubleSupplier random;

    /** In dial order. Empty unless {@link #mainWelcome} offers a standby. */
    private final List<String> urls = new ArrayList<>(0);

    private @Nullable SessionConnection connection;
    private @Nullable SessionConnection main;
    private ServerMessage.@Nullable Welcome mainWelcome;

    /** The {@code main_node} in the join of {@link #connection}. */
    private String joinedMainNode = "";

    /** The latest question whose prompt has arrived on {@link #connection}, or 0. */
    private int hedgedQuestion;

    /** Kept until the dial, which {@link #closingEndMicros} can postpone. */
    private ServerMessage.@Nullable Ping unusedPermit;

    /** The dials since the last welcome. */
    private int failedDialCount;

    private long backoffMicros = INITIAL_BACKOFF_MICROS;
    private long nextDialMicros = NEVER;
    private long closingEndMicros = Long.MIN_VALUE;

    Standby(
            Listener listener,
            ClientMessage.Join join,
            EndpointList endpoints,
            Connector connector,
            Scheduler scheduler,
            DoubleSupplier random) {
        this.listener = listener;
        this.join = join;
        this.endpoints = endpoints;
        this.connector = connector;
        this.scheduler = scheduler;
        this.random = random;
    }

    /**
     * Dials or replaces the standby of {@code currentMain}, the session's only other connection. A welcomed standby is
     * replaced only between questions, because a reply may still arrive on it. Returns when the next call is due.
     */
    long applyPolicy(SessionConnection currentMain, long nowMicros) {
        if (currentMain.welcome != mainWelcome) {
            adoptMain(currentMain, nowMicros);
        }
        ServerMessage.Ping permit = currentMain.takeStandbyPermit();
        if (connection != null
                && (needsReplacement(connection, nowMicros) || (permit != null && isDisowned(connection, nowMicros)))) {
            if (connection.isWelcomed() && !listener.isSettled()) {
                return NEVER;
            }
            if (nowMicros >= connection.overdueMicros
                    && scheduler.postponeHedge(nowMicros - connection.overdueMicros)) {
                return nowMicros + ConnectionPool.LOCAL_LAG_CHECK_MICROS;
            }
            connection.close(CloseCodes.SURPLUS);
            recordClose(connection, nowMicros);
            handleLoss(connection, nowMicros);
        }
        if (connection == null && permit != null && !urls.isEmpty()) {
            unusedPermit = permit;
            nextDialMicros = nowMicros >= closingEndMicros ? nowMicros : nextDialMicros;
        }
        long dueMicros = unusedPermit != null || !currentMain.needsStandbyPermit ? nextDialMicros : NEVER;
        if (connection == null && nowMicros >= dueMicros) {
            if (unusedPermit != null && !unusedPermit.standbyEndpoints().isEmpty()) {
                adoptUrls(currentMain, unusedPermit.standbyEndpoints());
            }
            unusedPermit = null;
            dialNextUrl(nowMicros);
        }
        return connection == null ? dueMicros : connection.overdueMicros;
    }

    /** Postpones the next dial if {@code closed}, which the session has just closed, was silent and may hold a proxy's slots. */
    void recordClose(SessionConnection closed, long nowMicros) {
        if (closed.isWelcomed() && !closed.isResponsive(nowMicros) && endpoints.isSharedHost(closed.dialedUrl)) {
            closingEndMicros = nowMicros + CLOSING_TIMEOUT_MICROS;
            scheduleDial(DELAY_AFTER_LOSS_MICROS, nowMicros);
        }
    }

    boolean isWelcomed() {
        return connection != null && connection.isWelcomed();
    }

    boolean isHealthyAt(String endpoint, long nowMicros) {
        return connection != null && connection.isHealthy(nowMicros) && connection.endpoint.equals(endpoint);
    }

    /** Hands over the connection, which must be welcomed. */
    SessionConnection releaseConnection() {
        SessionConnection released = Objects.requireNonNull(connection);
        connection = null;
        // The next applyPolicy schedules a dial, also if the same main connection has recovered.
        mainWelcome = null;
        return released;
    }

    /** Sends {@code message} if the server has hedged {@code question} on the standby. */
    void sendIfHedged(int question, ClientMessage message) {
        if (connection != null && question == hedgedQuestion) {
            connection.sendMessage(message);
        }
    }

    /** A handshake that has not completed can no longer help, and in a browser it would delay the others. */
    void cancelHandshake() {
        if (connection != null && !connection.isOpen) {
            close(CloseCodes.SURPLUS);
        }
    }

    void close(int closeCode) {
        if (connection != null) {
            releaseConnection().close(closeCode);
        }
    }

    void detachTransport() {
        if (connection != null) {
            releaseConnection().detachTransport();
        }
    }

    @Override
    public long getReplyTimeoutMicros() {
        return listener.getReplyTimeoutMicros();
    }

    @Override
    public void onOpen(SessionConnection source, long handshakeMicros) {
        source.sendMessage(join.toStandby(joinedMainNode));
    }

    @Override
    public void onMessage(SessionConnection source, ServerMessage message, long nowMicros) {
        if (message instanceof ServerMessage.Prompt prompt) {
            hedgedQuestion = prompt.question();
        } else if (message instanceof ServerMessage.Move move && main != null && !urls.isEmpty()) {
            setUrls(main, move.endpoints());
        }
        listener.onStandbyMessage(source, message);
    }

    @Override
    public void onClose(SessionConnection source, int closeCode, String reason) {
        handleLoss(source, scheduler.getTimeMicros());
        listener.onStandbyClose(closeCode, reason);
    }

    private void adoptMain(SessionConnection newMain, long nowMicros) {
        boolean hasRecovered = newMain == main && mainWelcome == null;
        boolean isAfterLoss = main != null && !main.isMoving && !hasRecovered;
        ServerMessage.Welcome welcome = Objects.requireNonNull(newMain.welcome);
        main = newMain;
        mainWelcome = welcome;
        urls.clear();
        unusedPermit = null;
        failedDialCount = 0;
        if (welcome.node() != null && !welcome.standbyEndpoints().isEmpty()) {
            setUrls(newMain, welcome.standbyEndpoints());
        }
        backoffMicros = INITIAL_BACKOFF_MICROS;
        scheduleDial(isAfterLoss ? DELAY_AFTER_LOSS_MICROS : INITIAL_DELAY_MICROS, nowMicros);
    }

    private void setUrls(SessionConnection currentMain, List<String> offeredUrls) {
        urls.clear();
        urls.addAll(endpoints.listStandbyUrls(offeredUrls, currentMain.dialedUrl, currentMain.endpoint));
    }

    /** Skips one URL for each failed dial, because the session may reach only its configured endpoints. */
    private void adoptUrls(SessionConnection currentMain, List<String> offeredUrls) {
        setUrls(currentMain, offeredUrls);
        Collections.rotate(urls, -failedDialCount);
    }

    /**
     * Returns whether a permit shows that the server has lost {@code standby}, whose own timeout takes up to 21.5 s. Behind a
     * proxy it is kept, because no other could follow for {@link #CLOSING_TIMEOUT_MICROS}.
     */
    private boolean isDisowned(SessionConnection standby, long nowMicros) {
        return standby.isWelcomed()
                && nowMicros >= standby.dialMicros + standby.joinDurationMicros + ANNOUNCEMENT_MICROS
                && !endpoints.isSharedHost(standby.dialedUrl);
    }

    /** The server accepts a standby on the node that its join names only if there is no other node. */
    private boolean needsReplacement(SessionConnection standby, long nowMicros) {
        boolean sharesNode = main != null
                && standby.isWelcomed()
                && standby.getNode().equals(main.getNode())
                && !standby.getNode().equals(joinedMainNode);
        return sharesNode || nowMicros >= standby.overdueMicros || (standby.isWelcomed() && standby.isMoving);
    }

    private void handleLoss(SessionConnection lost, long nowMicros) {
        connection = null;
        failedDialCount = lost.isWelcomed() ? 0 : failedDialCount + 1;
        if (nowMicros - lost.dialMicros >= STABLE_AGE_MICROS) {
            backoffMicros = INITIAL_BACKOFF_MICROS;
        }
        boolean isPlanned = lost.isMoving || (main != null && lost.getNode().equals(main.getNode()));
        boolean isFailure = lost.isWelcomed() && !isPlanned;
        long delayMicros = Math.max(backoffMicros, isFailure ? DELAY_AFTER_LOSS_MICROS : 0);
        backoffMicros = Math.min(2 * backoffMicros, MAX_BACKOFF_MICROS);
        scheduleDial(delayMicros, nowMicros);
    }

    private void scheduleDial(long maxDelayMicros, long nowMicros) {
        nextDialMicros = urls.isEmpty()
                ? NEVER
                : Math.max(nowMicros, closingEndMicros)
                        + Math.round(maxDelayMicros * (MIN_JITTER + (1 - MIN_JITTER) * random.getAsDouble()));
    }

    private void dialNextUrl(long nowMicros) {
        connection =
                new SessionConnection(this, scheduler, urls.get(0), nowMicros, ConnectionPool.ATTEMPT_TIMEOUT_MICROS);
        Collections.rotate(urls, -1);
        joinedMainNode = Objects.requireNonNull(main).getNode();
        hedgedQuestion = 0;
        connection.openStandbyTransport(connector);
    }
}
