package io.fairbuzz.server.shard;

import io.fairbuzz.core.host.HostReply;
import io.fairbuzz.core.host.HostRequest;
import io.fairbuzz.core.model.CloseEvidence;
import io.fairbuzz.core.model.RefusalReason;
import io.fairbuzz.core.primary.ShardReplica;
import io.fairbuzz.core.primary.commit.ReplicaEnvironment;
import io.fairbuzz.core.show.ShowEnvironment;
import io.fairbuzz.core.stream.GatewayPacket;
import io.fairbuzz.core.stream.ReplicaPacket;
import io.fairbuzz.core.timing.SilenceMonitor;
import io.fairbuzz.core.wait.TimeoutCause;
import io.fairbuzz.server.replication.ReplicatedLog;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The clock, log, network and metrics of a {@link HostedReplica}'s {@link ShardReplica}. That replica's thread owns the mutable fields. */
final class HostedEnvironment implements ReplicaEnvironment {

    private final long clockId = new SecureRandom().nextLong();
    private final int shard;
    private final ReplicaServices services;
    private final CompletableFuture<ReplicatedLog> startedLog;
    private final Executor shardThread;
    private final AtomicInteger loggedProtocolVersion = new AtomicInteger();

    /** When the primary appended each entry that it has not applied yet. */
    private final Queue<Long> appendTimes = new ArrayDeque<>();

    /** The term of {@link #appendTimes}. */
    private long ledTerm;

    /**
     * When this replica appended the latest of its own entries that it has applied. Every entry that was committed by then
     * precedes that one, so this proves what a ReadIndex at that time would.
     */
    private long currentAt = Long.MIN_VALUE;

    HostedEnvironment(
            int shard, ReplicaServices services, CompletableFuture<ReplicatedLog> startedLog, Executor shardThread) {
        this.shardThread = shardThread;
        this.shard = shard;
        this.services = services;
        this.startedLog = startedLog;
    }

    void startLeading(long term) {
        appendTimes.clear();
        ledTerm = term;
    }

    /** Call after each entry has taken effect. */
    void recordAppliedEntry(long term) {
        Long appendedAt = appendTimes.poll();
        if (appendedAt != null && term == ledTerm) {
            currentAt = appendedAt;
        }
    }

    long getCurrentAt() {
        return currentAt;
    }

    @Override
    public long readClock() {
        return System.nanoTime() / 1000;
    }

    @Override
    public void appendEntry(long term, byte[] entry) {
        appendTimes.add(readClock());
        startedLog.join().append(term, entry);
    }

    @Override
    public void sendPacket(String nodeId, long gatewayId, ReplicaPacket packet) {
        services.router().sendToGateway(nodeId, shard, gatewayId, packet);
    }

    @Override
    public void sendToReplica(String nodeId, GatewayPacket packet) {
        services.router().sendToReplica(nodeId, shard, 0, packet);
    }

    @Override
    public void sendRequest(int targetShard, HostRequest request, Consumer<HostReply> onReply) {
        runOnShardThread(
                services.shardClient().thenCompose(client -> client.sendRequest(targetShard, request)), onReply);
    }

    @Override
    public <T> void computeInBackground(Supplier<T> computation, Consumer<T> onResult) {
        runOnShardThread(CompletableFuture.supplyAsync(computation), onResult);
    }

    @Override
    public long readEpochMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long getClockId() {
        return clockId;
    }

    @Override
    public @Nullable String findLeader() {
        // Must not wait for the start, which waits for this thread to load the snapshot.
        ReplicatedLog log = startedLog.getNow(null);
        return log == null ? null : log.getLeader();
    }

    @Override
    public boolean hasResponsiveQuorum() {
        ReplicatedLog log = startedLog.getNow(null);
        return log == null
                || 2 * log.countResponsiveFollowers() >= listOtherReplicas().size();
    }

    @Override
    public int getProtocolVersion() {
        return Math.max(services.protocolVersion().getAsInt(), loggedProtocolVersion.get());
    }

    @Override
    public void observeProtocolVersion(int version) {
        loggedProtocolVersion.accumulateAndGet(version, Math::max);
    }

    @Override
    public long getDeliveryCacheBytes() {
        return services.openQuestionLimitBytes().getAsLong() / 4;
    }

    @Override
    public double getSeatBudgetUsage() {
        return services.seatBudgetUsage().getAsDouble();
    }

    @Override
    public boolean isAcceptingPlayers() {
        return services.acceptingPlayers().getAsBoolean();
    }

    @Override
    public boolean hasAvailableReplica() {
        return services.router().hasAvailableReplica(shard);
    }

    @Override
    public long getZoneRoundTripMicros() {
        return services.router().getZoneRoundTripMicros();
    }

    @Override
    public boolean hasUnresponsivePeer() {
        return services.router().hasUnresponsivePeer();
    }

    @Override
    public SilenceMonitor findSilenceMonitor() {
        return services.router().getSilenceMonitor();
    }

    @Override
    public List<String> listOtherReplicas() {
        return services.router().listOtherReplicas(shard);
    }

    @Override
    public void observeRuling(CloseEvidence evidence, long waitMicros) {
        services.metrics().recordRuling(evidence, waitMicros, readClock() - appendTimes.element());
    }

    @Override
    public void observeVerdict(@Nullable RefusalReason refusal) {
        services.metrics().recordVerdict(refusal);
    }

    @Override
    public void observeTimeout(TimeoutCause cause) {
        services.metrics().recordTimeout(cause);
    }

    @Override
    public void observeLateWinner() {
        services.metrics().recordLateWinner();
    }

    @Override
    public void observeShowStage(ShowEnvironment.Stage stage, long durationMicros) {
        services.showStages().recordDuration(stage, durationMicros);
    }

    /** A failure of {@code result} is a defect, and stops the replica like any other. */
    private <T> void runOnShardThread(CompletableFuture<T> result, Consumer<T> onResult) {
        result.whenComplete((_, _) -> shardThread.execute(() -> onResult.accept(result.join())));
    }
}
