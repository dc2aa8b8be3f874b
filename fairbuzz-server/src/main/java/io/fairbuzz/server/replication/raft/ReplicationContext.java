package io.fairbuzz.server.replication.raft;

import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.transport.NodeTransport;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;

/**
 * What all replicas of one node share.
 *
 * @param blockingExecutor runs snapshot file I/O; each replica has at most a few such tasks at a time
 * @param onFatalError stops the process
 */
public record ReplicationContext(
        NodeTransport transport,
        ReplicationOptions options,
        MeterRegistry meters,
        Executor blockingExecutor,
        CopyThrottle uploadThrottle,
        CopyThrottle downloadThrottle,
        BiConsumer<String, Throwable> onFatalError) {}
