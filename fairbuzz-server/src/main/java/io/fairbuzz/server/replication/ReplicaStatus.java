package io.fairbuzz.server.replication;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One replica's view of its group.
 *
 * @param members voting members according to the local log; empty until this replica has received any
 * @param recoveryWaitingFor members whose reports this replica still needs before it may take part
 * @param disagreeingNodes members whose digest of the applied entries differs from this replica's
 * @param lacksWatermark whether shared memory is unavailable, so that the next start cannot prove its disk current
 */
public record ReplicaStatus(
        String groupId,
        @Nullable String leader,
        long term,
        long lastLogIndex,
        long commitIndex,
        long appliedIndex,
        List<String> members,
        boolean recovering,
        List<String> recoveryWaitingFor,
        List<String> disagreeingNodes,
        boolean lacksWatermark) {}
