package io.fairbuzz.simulation;

import io.fairbuzz.client.player.Connection;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.loadtest.history.Interruption;
import io.fairbuzz.protocol.player.ClientMessage;
import io.fairbuzz.protocol.player.ServerMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;

/**
 * Plays one question of a {@link WaitScenario} with honest players and the default settings. The seed determines the cluster
 * and all timing. Player 0 is the fastest, and by default players 0 to 3 are the only ones whose main connections share its node.
 */
final class WaitSimulation {
    static final int NEIGHBORHOOD_SIZE = 4;

    private static final long MAX_QUESTION_MICROS = 70_000_000;
    private static final long POLL_INTERVAL_MICROS = 50_000;

    final List<SimulatedPlayer> players = new ArrayList<>();

    private final Simulator simulator;
    private final Cluster cluster;
    private final RoomRecorder room;
    private final SimulatedHost host;
    private final String name;
    private final WaitScenario.Setup setup;
    private final Consumer<WaitSimulation> script;
    private final Node homeNode;
    /** Varies against the phase of the pings. */
    private final long openingAt;

    private List<String> excludedPlayers = List.of();
    private QuestionSettings.CloseAfter closeAfter;
    private WaitScenario.Expectation expected;
    private HostReply.RulingPage ruling;
    private long openedAt;
    private long ruledAt;

    private WaitSimulation(Simulator simulator, WaitScenario scenario) {
        this(simulator, scenario.name(), scenario.setup, scenario.script);
        expected = scenario.expectation;
    }

    private WaitSimulation(
            Simulator simulator, String name, WaitScenario.Setup setup, Consumer<WaitSimulation> script) {
        this.simulator = simulator;
        this.name = name;
        this.setup = setup;
        this.script = script;
        expected = WaitScenario.Expectation.WIN;
        openingAt = simulator.drawMicros(12_000, 14_000);
        cluster = new Cluster(simulator);
        room = new RoomRecorder(cluster, new ArrayList<>(), RoomRecorder.SETTINGS.getFirst());
        host = new SimulatedHost(room, () -> true);
        List<Node> nodes = simulator.drawPermutation(cluster.nodes);
        homeNode = nodes.getFirst();
        for (int index = 0; index < setup.playerCount(); index++) {
            PlayerRecorder player = new PlayerRecorder(
                    room,
                    "p" + index,
                    index == 0 ? setup.linkKind() : PlayerLink.Kind.FIBER,
                    Cheat.NONE,
                    setup.usesStandby());
            player.fixedIntent = new Intent(Intent.Behavior.ANSWER, index == 0 ? 150_000 : 300_000, "a");
            room.players.add(player);
            Node node =
                    index < setup.neighborhoodSize() ? homeNode : simulator.drawElement(nodes.subList(1, nodes.size()));
            players.add(new SimulatedPlayer(player, node, 0));
        }
    }

    static Simulation.Result runScenario(String scenarioName, long seed, boolean tracing) {
        return Simulation.captureResult(
                seed, tracing, simulator -> new WaitSimulation(simulator, WaitScenario.valueOf(scenarioName)).run());
    }

    /** Like {@link #runScenario}, on large gateways. They may wait longer, so only the winner is checked. */
    static Simulation.Result runOnLargeGateways(String scenarioName, long seed, boolean tracing) {
        return Simulation.captureResult(seed, tracing, simulator -> {
            var run = new WaitSimulation(simulator, WaitScenario.valueOf(scenarioName));
            run.enlargeGateways();
            run.expected = new WaitScenario.Expectation(run.expected.fastestWins(), 0, Long.MAX_VALUE);
            run.run();
        });
    }

    /** Plays {@code script}, after which player 0 must win. */
    static Simulation.Result runScript(
            String name, WaitScenario.Setup setup, Consumer<WaitSimulation> script, long seed, boolean tracing) {
        return Simulation.captureResult(
                seed, tracing, simulator -> new WaitSimulation(simulator, name, setup, script).run());
    }

    /** Lets any player win, within {@code maxMillis} of the opening. */
    void expectRulingWithin(long maxMillis) {
        expected = WaitScenario.Expectation.within(maxMillis);
    }

    /** Lets the first answer end the question. */
    void enableBuzzerMode() {
        closeAfter = new QuestionSettings.CloseAfter(1, 0);
    }

    /** Fixes the round trip of the link of player 0. */
    void setRoundTrip(long roundTripMillis) {
        players.getFirst().recorder.link.fixedRoundTripMicros = roundTripMillis * 1000;
    }

    /** {@code offsetMillis} counts from the opening. */
    void scheduleAt(long offsetMillis, Runnable action) {
        simulator.scheduleAt(openingAt + offsetMillis * 1000, action);
    }

    void dropPlayer(int index) {
        players.get(index).stopSession(Interruption.Cause.ABSENCE);
    }

    void closePage(int index) {
        players.get(index).unloadPage(true);
        dropPlayer(index);
    }

    /** Ends the session without the notice of an unload. */
    void endSession(int index) {
        players.get(index).disconnectSession();
        dropPlayer(index);
    }

    /** Stalls all connections of the first {@code playerCount} players, and holds their new ones. */
    void stallPlayers(int playerCount, long durationMillis) {
        holdJoins(playerCount, durationMillis);
        for (int index = 0; index < playerCount; index++) {
            stallConnections(index, true, durationMillis);
        }
    }

    void stallLink(long durationMillis) {
        players.getFirst().recorder.link.stallUntil(computeTimeAfter(durationMillis));
    }

    void stallConnections(int index, boolean includesStandby, long durationMillis) {
        listOpenSockets(index).stream()
                .filter(socket -> includesStandby || !socket.standby)
                .forEach(socket ->
                        socket.stall.extendStall(ProxyStall.Direction.BOTH, computeTimeAfter(durationMillis)));
    }

    void stallStandby(long durationMillis) {
        listOpenSockets(0).stream()
                .filter(socket -> socket.standby)
                .forEach(socket ->
                        socket.stall.extendStall(ProxyStall.Direction.BOTH, computeTimeAfter(durationMillis)));
    }

    void stallUplinks(long durationMillis) {
        listOpenSockets(0)
                .forEach(socket ->
                        socket.stall.extendStall(ProxyStall.Direction.UPLINK, computeTimeAfter(durationMillis)));
    }

    void stallHomeUplink(long durationMillis) {
        homeNode.proxyStall.extendStall(ProxyStall.Direction.UPLINK, computeTimeAfter(durationMillis));
    }

    /** Stalls the node with the most connections among those that do not lead the room. */
    void stallFollowerUplink(long durationMillis) {
        cluster.nodes.stream()
                .filter(node -> node.process.replicas.values().stream()
                        .noneMatch(replica -> replica.shard == room.shard && replica.raft.isLeader()))
                .max(Comparator.comparingInt(node -> node.process.sockets.size()))
                .orElseThrow()
                .proxyStall
                .extendStall(ProxyStall.Direction.UPLINK, computeTimeAfter(durationMillis));
    }

    void stallAllDownlinks(long durationMillis) {
        cluster.nodes.forEach(
                node -> node.proxyStall.extendStall(ProxyStall.Direction.DOWNLINK, computeTimeAfter(durationMillis)));
    }

    /** Stalls the downlinks of player 0 once a new standby has sent its join, and holds new connections for {@code heldMillis}. */
    void stallAtStandbyJoin(long heldMillis) {
        if (listOpenSockets(0).stream().anyMatch(socket -> socket.standby && socket.joinSent && !socket.isJoined())) {
            listOpenSockets(0)
                    .forEach(socket ->
                            socket.stall.extendStall(ProxyStall.Direction.DOWNLINK, computeTimeAfter(20_000)));
            holdJoins(1, heldMillis);
        } else {
            simulator.scheduleAfter(POLL_INTERVAL_MICROS, () -> stallAtStandbyJoin(heldMillis));
        }
    }

    /** Makes player 0 the only one whom the question awaits. */
    void excludeOtherPlayers() {
        excludedPlayers =
                room.players.stream().skip(1).map(player -> player.id).sorted().toList();
    }

    /** The other players react 50 ms later than player 0. */
    void setFastestReaction(long reactionMillis) {
        for (int index = 0; index < players.size(); index++) {
            players.get(index).recorder.fixedIntent =
                    new Intent(Intent.Behavior.ANSWER, (reactionMillis + (index == 0 ? 0 : 50)) * 1000, "a");
        }
    }

    /** Resets the connections of the first {@code playerCount} players. */
    void resetConnections(int playerCount) {
        for (int index = 0; index < playerCount; index++) {
            listOpenSockets(index).forEach(socket -> socket.reset(Connection.ABNORMAL_CLOSURE));
        }
    }

    /** Resets the main connection of player 0, whose client learns of that after about 1 s. */
    void resetMainConnection() {
        listOpenSockets(0).stream().filter(socket -> !socket.standby).forEach(socket -> {
            socket.reset(Connection.ABNORMAL_CLOSURE);
            socket.stall.extendStall(ProxyStall.Direction.DOWNLINK, computeTimeAfter(1050));
        });
    }

    /** Holds the new connections of the first {@code playerCount} players. */
    void holdJoins(int playerCount, long durationMillis) {
        players.subList(0, playerCount)
                .forEach(player -> player.recorder.joinsHeldUntil = computeTimeAfter(durationMillis));
    }

    void blockAllClients(long durationMillis) {
        cluster.nodes.forEach(node -> node.clientsBlockedUntil = computeTimeAfter(durationMillis));
    }

    /** Makes every gateway extend its clients' timeouts. */
    void enlargeGateways() {
        cluster.initializeGateways(gateway -> gateway.setMaxSmallConnectionCount(0));
    }

    /** Like {@link #enlargeGateways}, and makes them congested. */
    void congestGateways() {
        cluster.initializeGateways(gateway -> {
            gateway.setMaxSmallConnectionCount(0);
            gateway.forceCongestion();
        });
    }

    /** Blocks the channels between the node of player 0 and the other nodes. */
    void partitionHomeNode(long durationMillis) {
        for (Node peer : listOtherNodes()) {
            homeNode.peerChannels.get(peer.id).blockedUntil = computeTimeAfter(durationMillis);
            peer.peerChannels.get(homeNode.id).blockedUntil = computeTimeAfter(durationMillis);
        }
    }

    void blockClientsOfOtherNodes(long durationMillis) {
        listOtherNodes().forEach(node -> node.clientsBlockedUntil = computeTimeAfter(durationMillis));
    }

    void killHomeNode() {
        homeNode.process.kill();
    }

    /** Joins as player 0, and resets that connection at its welcome. */
    void joinAndReset() {
        ClientSocket[] socket = new ClientSocket[1];
        socket[0] = new ClientSocket(players.getFirst().recorder, homeNode, false, new Connection.Listener() {
            @Override
            public void onOpen() {
                socket[0].sendMessage(new ClientMessage.Join("p0", "session-1"));
            }

            @Override
            public void onMessage(ServerMessage message) {
                socket[0].reset(Connection.ABNORMAL_CLOSURE);
            }

            @Override
            public void onClose(int closeCode) {}
        });
    }

    private void run() {
        host.sendRequest(
                new HostRequest.CreateRoom(room.id, room.settings),
                _ -> players.forEach(SimulatedPlayer::startSession));
        script.accept(this);
        scheduleAt(0, () -> {
            var settings = new QuestionSettings(
                    "{}", setup.windowMillis() * 1000L, 0, null, closeAfter, excludedPlayers, "00");
            QuestionRecorder question = room.addQuestion(settings);
            host.sendRequest(new HostRequest.OpenQuestion(room.id, 1, settings), _ -> {
                openedAt = simulator.getTime();
                pollRuling(question);
            });
        });
        while (ruling == null && simulator.getTime() < openingAt + MAX_QUESTION_MICROS) {
            simulator.runUntil(simulator.getTime() + POLL_INTERVAL_MICROS);
        }
        Check.LIVENESS.require(ruling != null, () -> name + " has no ruling");
        String winner = ruling.summary().winner();
        long waitMillis = (ruledAt - openedAt) / 1000;
        Check.WAIT_FOLLOWS_THE_TABLE.require(
                winner != null
                        && (!expected.fastestWins() || winner.equals("p0"))
                        && waitMillis >= expected.minMillis()
                        && waitMillis <= expected.maxMillis(),
                () -> name + " has winner=" + winner + " and waitMillis=" + waitMillis + ", expected " + expected);
    }

    private void pollRuling(QuestionRecorder question) {
        host.sendRequest(question.createRulingRequest(), reply -> {
            if (reply instanceof HostReply.RulingPage page) {
                ruling = page;
                ruledAt = question.record.ruledAt;
            } else {
                simulator.scheduleAfter(POLL_INTERVAL_MICROS, () -> pollRuling(question));
            }
        });
    }

    private List<Node> listOtherNodes() {
        return cluster.nodes.stream().filter(node -> !node.equals(homeNode)).toList();
    }

    private List<ClientSocket> listOpenSockets(int index) {
        return players.get(index).recorder.sockets.stream()
                .filter(ClientSocket::isOpen)
                .toList();
    }

    private long computeTimeAfter(long durationMillis) {
        return simulator.getTime() + durationMillis * 1000;
    }
}
