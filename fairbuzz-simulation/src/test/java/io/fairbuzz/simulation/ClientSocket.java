package io.fairbuzz.simulation;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.CloseCodes;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.function.LongSupplier;

/** The client's end of a player's connection, and the network between the two ends. It records every frame. */
final class ClientSocket implements Connection {
    static final long MAX_RETRANSMIT_MICROS = 200_000;

    final PlayerHistory player;
    final Node node;
    final long openedAt;
    long welcomedAt = Simulator.NEVER;
    long closedAt = Simulator.NEVER;

    /** When the server closed its end in favor of a newer session. */
    long replacedAt = Simulator.NEVER;

    /** Whether the server answered the join with close code 4002. */
    boolean joinRedirected;

    /** Answer frames sent, less receipts and refusals received. */
    int missingReplyCount;

    private final Simulator simulator;
    private final Listener listener;
    private final FifoChannel upstream;
    private final FifoChannel downstream;
    private GatewaySocket server;

    /** Starts the TCP and WebSocket handshakes, which take one round trip each. */
    ClientSocket(PlayerHistory player, Node node, Listener listener) {
        this.player = player;
        this.node = node;
        this.listener = listener;
        simulator = node.cluster.simulator;
        openedAt = simulator.getTime();
        LongSupplier blockedUntil = () -> Math.max(player.link.stalledUntil, node.clientsBlockedUntil);
        downstream = new FifoChannel(simulator, player.link::drawOneWayMicros, blockedUntil, MAX_RETRANSMIT_MICROS);
        upstream = new FifoChannel(
                simulator,
                player.link::drawOneWayMicros,
                () -> Math.max(blockedUntil.getAsLong(), node.poweredOffUntil),
                MAX_RETRANSMIT_MICROS);
        player.sockets.add(this);
        simulator.traceEvent(() -> this + " connects");
        upstream.enqueueDelivery(this::acceptConnection);
    }

    boolean isOpen() {
        return closedAt == Simulator.NEVER;
    }

    boolean isJoined() {
        return isOpen() && welcomedAt != Simulator.NEVER;
    }

    boolean isResponsive() {
        return isJoined() && !player.hadOutage(simulator.getTime(), simulator.getTime());
    }

    /** Stops sending and receiving without telling the server. */
    void abandon() {
        closedAt = Math.min(closedAt, simulator.getTime());
    }

    @Override
    public void sendMessage(ClientMessage message) {
        if (isOpen() && !player.isSuppressed(message)) {
            simulator.traceEvent(() -> this + " sends " + message);
            missingReplyCount += message instanceof ClientMessage.Answer ? 1 : 0;
            player.recordSent(message);
            transmitFrame(upstream, () -> {
                player.recordArrival(message);
                server.receiveMessage(message);
            });
        }
    }

    @Override
    public void close(int closeCode) {
        if (isOpen()) {
            simulator.traceEvent(() -> this + " closes with " + closeCode);
            abandon();
            upstream.enqueueDelivery(() -> {
                if (server != null) {
                    server.receiveClose(closeCode);
                }
            });
        }
    }

    void deliverOpen() {
        deliverIfOpen(listener::onOpen);
    }

    void deliverMessage(ServerMessage message) {
        long writtenAt = simulator.getTime();
        deliverIfOpen(() -> {
            simulator.traceEvent(() -> this + " receives " + message);
            if (message instanceof ServerMessage.Welcome) {
                welcomedAt = simulator.getTime();
            } else if (message instanceof ServerMessage.Receipt || message instanceof ServerMessage.Refusal) {
                missingReplyCount = Math.max(0, missingReplyCount - 1);
            }
            player.recordReceived(this, message, writtenAt);
            listener.onMessage(message);
        });
    }

    void deliverClose(int closeCode) {
        if (closeCode == CloseCodes.REPLACED) {
            replacedAt = simulator.getTime();
        }
        deliverIfOpen(() -> {
            simulator.traceEvent(() -> this + " is closed with " + closeCode);
            joinRedirected = closeCode == CloseCodes.TRY_NEXT_ENDPOINT && !isJoined();
            abandon();
            listener.onClose(closeCode);
        });
    }

    @Override
    public String toString() {
        return player.id + "#" + player.sockets.indexOf(this) + "@" + node;
    }

    private void acceptConnection() {
        if (node.isRunning()) {
            server = new GatewaySocket(simulator.drawElement(node.process.loops), this);
            deliverIfOpen(() -> upstream.enqueueDelivery(server::receiveUpgrade));
        } else {
            deliverClose(ABNORMAL_CLOSURE);
        }
    }

    private void deliverIfOpen(Runnable delivery) {
        transmitFrame(downstream, () -> {
            if (isOpen()) {
                delivery.run();
            }
        });
    }

    private void transmitFrame(FifoChannel channel, Runnable delivery) {
        long sentAt = simulator.getTime();
        channel.enqueueDelivery(() -> {
            player.link.maxTransitMicros = Math.max(player.link.maxTransitMicros, simulator.getTime() - sentAt);
            delivery.run();
        });
    }
}
