package io.fairbuzz.core.recovery;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica, recovering or not, tells one that has just started.
 *
 * @param lastLogPosition includes entries that are not yet durable, because a leader may hold an acknowledgement of them
 * @param members voting members according to the last configuration in the log; empty if the log is
 * @param oldMembers the outgoing members during a membership change, otherwise empty
 * @param pastMembers other nodes that this replica knows to have been members
 * @param initialMembers the members that the replica was started with; empty once it has caught up
 * @param leader the leader that the replica is, or currently hears from
 */
public record ReplicaReport(
        String nodeId,
        long term,
        LogPosition lastLogPosition,
        List<String> members,
        List<String> oldMembers,
        List<String> pastMembers,
        List<String> initialMembers,
        @Nullable String leader,
        Stage stage) {}
