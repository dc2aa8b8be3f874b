package io.fairbuzz.server;

import io.fairbuzz.server.auth.ClientSecurity;
import io.fairbuzz.server.auth.SecurityReport;
import io.fairbuzz.server.cluster.NodeServices;
import io.fairbuzz.server.cluster.heartbeat.LoadReport;
import io.fairbuzz.server.cluster.heartbeat.NodeCapacity;
import io.fairbuzz.server.cluster.heartbeat.PlayerMove;
import io.fairbuzz.server.gateway.ClientPort;
import io.fairbuzz.server.metrics.LagMeter;
import io.fairbuzz.server.metrics.LogSyncMeter;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.shard.ShardHost;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Presents a node's shard host and client port to its cluster agent. {@code clientPort} completes once it is open. */
record HostedServices(
        ShardHost shards,
        ClientSecurity security,
        CompletableFuture<ClientPort> clientPort,
        BooleanSupplier isReady,
        LagMeter lagMeter,
        LogSyncMeter syncMeter,
        NodeCapacity capacity)
        implements NodeServices {
    @Override
    public ReplicatedLog startReplica(int shard, List<String> members) {
        shards.startReplica(shard, members);
        return Objects.requireNonNull(shards.findLog(shard));
    }

    @Override
    public void deleteReplica(int shard) throws IOException {
        shards.stopReplica(shard, true);
    }

    @Override
    public Set<Integer> listStoredShardIds() throws IOException {
        return shards.listStoredShards();
    }

    @Override
    public int getSeatCount(int shard) {
        return shards.getActivity(shard).seatCount();
    }

    @Override
    public long getOldestRoundStartMicros(int shard) {
        return shards.getActivity(shard).oldestRoundStartMicros();
    }

    @Override
    public int getPlayerCount() {
        return clientPort.isDone() ? clientPort.join().getPlayerConnectionCount() : 0;
    }

    @Override
    public LoadReport measureLoad() {
        long nowMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
        return new LoadReport(
                isReady.getAsBoolean(),
                clientPort.isDone() ? clientPort.join().getPlayerMover().getConnectionCounts() : Map.of(),
                clientPort.isDone() ? clientPort.join().getPlayerMover().getMovableCounts() : Map.of(),
                lagMeter.measureLag(nowMillis),
                syncMeter.measureSyncMillis(nowMillis),
                clientPort.isDone() && !clientPort.join().isAcceptingJoins(),
                capacity);
    }

    @Override
    public void movePlayers(PlayerMove move) {
        if (clientPort.isDone()) {
            clientPort.join().movePlayers(move);
        }
    }

    @Override
    public void setDraining(boolean draining) {
        if (clientPort.isDone()) {
            clientPort.join().setDraining(draining);
        }
    }

    @Override
    public SecurityReport createSecurityReport() {
        return security.createReport();
    }
}
