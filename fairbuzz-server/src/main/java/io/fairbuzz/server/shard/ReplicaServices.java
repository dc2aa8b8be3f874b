package io.fairbuzz.server.shard;

import io.fairbuzz.server.metrics.ShowStages;
import io.fairbuzz.server.replication.ReplicationService;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/** What all replicas of a node share. */
record ReplicaServices(
        ReplicationService replication,
        StreamRouter router,
        ShardMetrics metrics,
        BooleanSupplier acceptingPlayers,
        IntSupplier protocolVersion,
        DoubleSupplier seatBudgetUsage,
        LongSupplier openQuestionLimitBytes,
        CompletableFuture<ShardClient> shardClient,
        ShowStages showStages) {}
