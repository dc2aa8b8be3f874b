package io.fairbuzz.server;

import io.fairbuzz.server.cluster.NodeServices;
import io.fairbuzz.server.gateway.ClientPort;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.shard.ShardHost;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Presents a node's shard host and client port to its cluster agent. {@code clientPort} completes once it is open. */
record HostedServices(ShardHost shards, CompletableFuture<ClientPort> clientPort) implements NodeServices {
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
    public boolean hasOpenQuestions(int shard) {
        return shards.getActivity(shard).openQuestionCount() > 0;
    }

    @Override
    public int getPlayerCount() {
        return clientPort.isDone() ? clientPort.join().getPlayerConnectionCount() : 0;
    }

    @Override
    public void setDraining(boolean draining) {
        if (clientPort.isDone()) {
            clientPort.join().setDraining(draining);
        }
    }
}
