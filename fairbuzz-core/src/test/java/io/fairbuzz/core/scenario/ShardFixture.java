package io.fairbuzz.core.scenario;

import io.fairbuzz.core.archive.Archive;
import io.fairbuzz.core.archive.MemoryStore;
import io.fairbuzz.core.codec.BinaryReader;
import io.fairbuzz.core.codec.Encodable;
import io.fairbuzz.core.gateway.Gateway;
import io.fairbuzz.core.gateway.GatewayLoad;
import io.fairbuzz.core.gateway.ShardNetwork;
import io.fairbuzz.core.gateway.StampSigner;
import io.fairbuzz.core.host.HostQueries;
import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.host.JudgedRuling;
import io.fairbuzz.core.host.RequestDescriptor;
import io.fairbuzz.core.log.ShardState;
import io.fairbuzz.core.model.QuestionSettings;
import io.fairbuzz.core.model.ResetEpochs;
import io.fairbuzz.core.model.RoomSettings;
import io.fairbuzz.core.primary.ShardReplica;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.stream.GatewayMessage;
import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.core.stream.ReplicaPacket;
import io.fairbuzz.core.stream.SessionIdentity;
import io.fairbuzz.core.timing.SilenceMonitor;
import io.fairbuzz.core.timing.Timeouts;
import io.fairbuzz.core.wait.TimeoutCause;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** One room on one replica with two gateways, a manual clock and a log whose commits can be held. Every packet passes through its codec. */
final class ShardFixture implements ReplicaEnvironment {
    static final String ROOM = "r0-0123456789abcdef";

    final TestGateway gatewayA;
    /** Runs on the primary's node. */
    final TestGateway gatewayB;

    long now = 1_000_000_000;
    boolean commitsHeld;
    /** The time from an entry's proposal to its commit. Do not lower it while entries are delayed. */
    long commitDelayMillis;

    long deliveryCacheBytes = ReplicaEnvironment.super.getDeliveryCacheBytes();
    /** How late the replica that {@link #failOver} elects hears of each commit. */
    long followerLagMillis;

    Consumer<byte[]> commitListener = _ -> {};
    /** Returns the reply to a request between shards in place of its receiver, or null. */
    Function<HostRequest, HostReply> requestInterceptor = _ -> null;

    boolean deposedPaused;
    boolean peerUnresponsive;
    long zoneRoundTripMicros;
    boolean gatewaysAreReplicas = true;
    boolean quorumResponsive = true;
    List<String> silentReplicas = List.of();
    int maxSeatCount = Integer.MAX_VALUE;
    boolean ageReportsDropped;
    int lateWinnerCount;
    final List<TimeoutCause> timeoutCauses = new ArrayList<>();
    int protocolVersion = Integer.MAX_VALUE;
    Consumer<Encodable> packetListener = _ -> {};
    int stepPlayerCount = ReplicaEnvironment.super.getStepPlayerCount();

    private final Queue<Runnable> packets = new ArrayDeque<>();
    private final Queue<Map.Entry<Long, Runnable>> timers = new PriorityQueue<>(Map.Entry.comparingByKey());
    private final Queue<byte[]> uncommitted = new ArrayDeque<>();
    private final Queue<byte[]> delayedEntries = new ArrayDeque<>();
    private final MemoryStore store = new MemoryStore();
    private final Archive archive = new Archive(store);
    private ShardReplica replica = new ShardReplica(this, new ShardState(archive), false);
    private long term = 1;
    private long clockId;
    private String leader = "n1";

    /** A former primary that has not noticed the new term, or null. */
    private ShardReplica deposed;

    private String sender = leader;

    final class TestGateway implements ShardNetwork {
        final long id;
        final Gateway core;
        final SilenceMonitor silenceMonitor = new SilenceMonitor();
        final LongConsumer acceptanceLease = silenceMonitor.addAcceptanceLease();
        final Queue<Runnable> inbox = new ArrayDeque<>();
        boolean paused;
        boolean promptsHeld;
        boolean packetsQueued;
        boolean busy;
        boolean partitioned;
        boolean inboundBlocked;
        long outboundDelayMillis;
        int probeCount;

        TestGateway(long id) {
            this.id = id;
            core = new Gateway(id, () -> now, new StampSigner(List.of(new byte[32])), this, silenceMonitor);
        }

        @Override
        public List<String> getReplicas(int shard) {
            return deposed == null ? List.of("n1") : List.of("n1", "n2");
        }

        @Override
        public void sendPacket(String nodeId, int shard, GatewayPacket packet) {
            if (ageReportsDropped && packet instanceof GatewayPacket.Batch batch) {
                batch.messages().removeIf(GatewayMessage.ReportQuestionAge.class::isInstance);
            }
            probeCount += packet instanceof GatewayPacket.Probe ? 1 : 0;
            packetListener.accept(packet);
            var decoded = GatewayPacket.read(new BinaryReader(packet.encode()));
            Runnable delivery = () -> selectSender(nodeId).receivePacket("gateway" + id, id, decoded);
            if (outboundDelayMillis > 0) {
                runAfter(outboundDelayMillis, delivery);
            } else if (!partitioned) {
                packets.add(delivery);
            }
        }

        @Override
        public int getProtocolVersion() {
            return protocolVersion;
        }

        void reportDelayedJoins() {
            core.runTimers(now, new GatewayLoad(false, packetsQueued, true, true, 0));
        }

        /** Unlike {@link #reportDelayedJoins}, no join is refused. */
        void reportSlowJoins() {
            core.runTimers(now, new GatewayLoad(false, packetsQueued, true, false, 0));
        }

        void reportDisturbance(long durationMicros) {
            core.runTimers(now, new GatewayLoad(false, packetsQueued, false, false, durationMicros));
        }

        void runLoop() {
            while (!paused && !inbox.isEmpty()) {
                inbox.remove().run();
            }
            if (!paused) {
                while (!promptsHeld && core.sendQueuedPrompts()) {}
                core.runTimers(now, new GatewayLoad(busy, packetsQueued, false, false, 0));
                acceptanceLease.accept(core.getAcceptingUntil());
            }
        }
    }

    ShardFixture() {
        this(new RoomSettings(1_000_000, 3_000_000));
    }

    ShardFixture(RoomSettings settings) {
        gatewayA = new TestGateway(1);
        gatewayB = new TestGateway(2);
        replica.startLeading(term);
        submitRequest(new HostRequest.CreateRoom(ROOM, settings));
        advanceMillis(500);
    }

    TestConnection joinPlayer(TestGateway gateway, String playerId) {
        return joinPlayer(gateway, playerId, "session-1");
    }

    TestConnection joinPlayer(TestGateway gateway, String playerId, String sessionId) {
        var connection = new TestConnection(this);
        connection.session = gateway.core.joinPlayer(connection, ROOM, playerId, sessionId);
        advanceMillis(5);
        return connection;
    }

    TestConnection joinStandby(TestGateway gateway, String playerId) {
        var connection = new TestConnection(this);
        connection.session = gateway.core.joinStandby(
                connection, SessionIdentity.ofPlayer(ROOM, playerId, "session-1"), Timeouts.NEVER);
        advanceMillis(5);
        return connection;
    }

    /** Adds connections that no question awaits, and with which the gateway can compare a silent one. */
    List<TestConnection> joinSpectators(TestGateway gateway, int count) {
        var connections = new ArrayList<TestConnection>();
        for (int index = 0; index < count; index++) {
            var connection = new TestConnection(this);
            connection.session = gateway.core.joinSpectator(connection, ROOM, "spectator" + index);
            connections.add(connection);
            advanceMillis(5);
        }
        return connections;
    }

    CompletableFuture<HostReply> openQuestion(int question, long windowMillis) {
        return openQuestion(
                question, new QuestionSettings("1", windowMillis * 1000, 100_000, null, null, List.of(), "00"));
    }

    CompletableFuture<HostReply> openQuestion(int question, QuestionSettings settings) {
        return submitRequest(new HostRequest.OpenQuestion(ROOM, question, settings));
    }

    HostReply.AnswerState getAnswer(int question, String playerId) {
        return (HostReply.AnswerState) runQuery(new HostRequest.GetAnswer(ROOM, question, playerId));
    }

    /** Disqualifies {@code playerId} from question 1, or voids that question if it is null. */
    void judgeQuestion(String playerId) {
        submitRequest(new HostRequest.Judge(ROOM, 1, playerId, "reason"));
    }

    JudgedRuling getJudgedRuling(int question) {
        return ((HostReply.QuestionList) runQuery(new HostRequest.GetQuestion(ROOM, question)))
                .questions()
                .getFirst()
                .ruling();
    }

    HostReply runQuery(HostRequest request) {
        var reply = new HostQueries(replica.getState(), false)
                .answerQuery(HostRequest.read(new BinaryReader(request.encode())), "n1");
        return HostReply.read(new BinaryReader(reply.encode()));
    }

    /** Starts a new term without the uncommitted entries. */
    void failOver() {
        uncommitted.clear();
        commitsHeld = false;
        replica.startLeading(++term);
    }

    /** Leaves the shard without a primary until {@link #failOver}. */
    void stopLeading() {
        replica.stopLeading();
    }

    /** Starts the first term after a recovery that may have lost entries. */
    void resetHistory() {
        term += ResetEpochs.LENGTH;
        failOver();
    }

    /** Elects a replica on node "n2", while the one on "n1" goes on sending heartbeats. */
    void deposePrimarySilently() {
        deposed = replica;
        leader = "n2";
        restartFromSnapshot();
    }

    long findOldestRoundStart() {
        return replica.findOldestRoundStart();
    }

    MemoryStore copySnapshot() {
        replica.getState().saveLiveState();
        return store.copy();
    }

    /** Commits the held entries, and deposes the primary before it has sent anything in consequence. */
    void commitAndDeposePausedPrimary() {
        while (!uncommitted.isEmpty()) {
            replica.applyEntry(term, uncommitted.remove(), false);
        }
        deposedPaused = true;
        deposePrimarySilently();
    }

    void restartFromSnapshot() {
        clockId++;
        replica.getState().saveLiveState();
        replica = new ShardReplica(this, new ShardState(archive), false);
        failOver();
    }

    /** Elects a replica that has not restarted, and has loaded the state from a snapshot. */
    void installSnapshot() {
        replica.getState().saveLiveState();
        replica = replica.createSuccessor(new ShardState(archive));
        failOver();
    }

    /** Has the first of {@link #silentReplicas} report the exact age of question 1. */
    void reportAge(long ageMillis) {
        var bounds = new GatewayPacket.AgeBounds(ROOM, 1, ageMillis * 1000, ageMillis * 1000);
        replica.receivePacket(
                silentReplicas.getFirst(),
                0,
                new GatewayPacket.AgeReport(clockId, now, new GatewayPacket.ClockReading(-1, 0), List.of(bounds)));
    }

    void runAfter(long delayMillis, Runnable task) {
        timers.add(Map.entry(now + delayMillis * 1000, task));
    }

    void advanceMillis(long millis) {
        deliverPackets();
        for (long end = now + millis * 1000; now < end; ) {
            now = Math.min(end, now + 5000);
            deliverPackets();
        }
    }

    CompletableFuture<HostReply> submitRequest(HostRequest request) {
        var reply = new CompletableFuture<HostReply>();
        replica.submitRequest(HostRequest.read(new BinaryReader(request.encode())), reply::complete);
        deliverPackets();
        return reply;
    }

    private void deliverPackets() {
        for (int hop = 0; hop < 6; hop++) {
            gatewayA.runLoop();
            gatewayB.runLoop();
            while (!timers.isEmpty() && timers.element().getKey() <= now) {
                timers.remove().getValue().run();
            }
            while (!packets.isEmpty()) {
                packets.remove().run();
            }
            while (!commitsHeld && !uncommitted.isEmpty()) {
                byte[] entry = uncommitted.remove();
                replica.applyEntry(term, entry, false, now + followerLagMillis * 1000);
                commitListener.accept(entry);
            }
            if (deposed != null && !deposedPaused) {
                selectSender("n1").flush();
            }
            selectSender(leader).flush();
        }
    }

    private ShardReplica selectSender(String nodeId) {
        sender = nodeId;
        return nodeId.equals(leader) ? replica : deposed;
    }

    @Override
    public long readClock() {
        return now;
    }

    @Override
    public void appendEntry(long entryTerm, byte[] entry) {
        if (commitDelayMillis == 0) {
            uncommitted.add(entry);
        } else {
            delayedEntries.add(entry);
            runAfter(commitDelayMillis, () -> uncommitted.add(delayedEntries.remove()));
        }
    }

    @Override
    public long getDeliveryCacheBytes() {
        return deliveryCacheBytes;
    }

    @Override
    public void sendRequest(int shard, HostRequest request, Consumer<HostReply> onReply) {
        HostReply intercepted = requestInterceptor.apply(request);
        if (intercepted != null) {
            packets.add(() -> onReply.accept(intercepted));
            return;
        }
        if (!RequestDescriptor.of(request).needsPrimary()) {
            packets.add(() -> onReply.accept(runQuery(request)));
            return;
        }
        var decoded = HostRequest.read(new BinaryReader(request.encode()));
        packets.add(() -> replica.submitRequest(
                decoded, reply -> packets.add(() -> onReply.accept(HostReply.read(new BinaryReader(reply.encode()))))));
    }

    @Override
    public void sendPacket(String nodeId, long gatewayId, ReplicaPacket packet) {
        var gateway = gatewayId == gatewayA.id ? gatewayA : gatewayB;
        if (!gateway.partitioned && !gateway.inboundBlocked) {
            String fromNodeId = sender;
            packetListener.accept(packet);
            var decoded = ReplicaPacket.read(new BinaryReader(packet.encode()));
            gateway.inbox.add(() -> gateway.core.receivePacket(fromNodeId, 0, decoded));
        }
    }

    @Override
    public boolean isOtherReplica(String nodeId) {
        return gatewaysAreReplicas;
    }

    @Override
    public List<String> listOtherReplicas() {
        return silentReplicas;
    }

    @Override
    public void sendToReplica(String nodeId, GatewayPacket packet) {
        if (silentReplicas.contains(nodeId)) {
            return;
        }
        var decoded = GatewayPacket.read(new BinaryReader(packet.encode()));
        packets.add(() -> replica.receivePacket(leader, 0, decoded));
    }

    @Override
    public long getClockId() {
        return clockId;
    }

    @Override
    public boolean hasResponsiveQuorum() {
        return quorumResponsive;
    }

    @Override
    public boolean isAcceptingPlayers() {
        return true;
    }

    @Override
    public boolean hasAvailableReplica() {
        return !gatewayA.silenceMonitor.isDraining();
    }

    @Override
    public long getZoneRoundTripMicros() {
        return zoneRoundTripMicros;
    }

    @Override
    public boolean hasUnresponsivePeer() {
        return peerUnresponsive;
    }

    @Override
    public int getStepPlayerCount() {
        return stepPlayerCount;
    }

    @Override
    public String findLeader() {
        return leader;
    }

    @Override
    public void observeTimeout(TimeoutCause cause) {
        timeoutCauses.add(cause);
    }

    @Override
    public void observeLateWinner() {
        lateWinnerCount++;
    }

    @Override
    public SilenceMonitor findSilenceMonitor() {
        return gatewayB.silenceMonitor;
    }

    @Override
    public int getProtocolVersion() {
        return protocolVersion;
    }

    @Override
    public double getSeatBudgetUsage() {
        return (double) replica.getState().getSeatCount() / maxSeatCount;
    }
}
