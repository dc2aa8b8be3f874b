package io.fairbuzz.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class FollowerLinkTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c");

    /** Expected to fail: followers exchange no message, so the cluster's status has no report of their link. */
    @Test
    void followerReportsAFailedLinkToTheOtherFollower(@TempDir Path directory) throws InterruptedException {
        ReplicationOptions options = ReplicationOptions.createDefault();
        try (TestGroup group = new TestGroup(directory, options)) {
            group.startNodes(MEMBERS);
            group.commitEntry("first");
            MEMBERS.forEach(group::readEntries);
            String leaderId = group.waitForLeader().getNodeId();
            List<String> followerIds =
                    MEMBERS.stream().filter(nodeId -> !nodeId.equals(leaderId)).toList();
            String followerId = followerIds.getFirst();
            ReplicaStatus healthyStatus = group.getReplica(followerId).log().getStatus();

            group.killNodes(followerId);
            group.unlinkedNodeIds = Set.copyOf(followerIds);
            group.startNode(followerId, MEMBERS);
            assertThat(group.readEntries(followerId)).containsExactly("first");
            Thread.sleep(options.getStepDownTimeoutMillis());

            ReplicaStatus status = group.getReplica(followerId).log().getStatus();
            assertThatThrownBy(
                            () -> assertThat(status)
                                    .usingRecursiveComparison()
                                    .ignoringFieldsMatchingRegexes("leader.*", "term", ".*Index")
                                    .isNotEqualTo(healthyStatus),
                            "the known issue is fixed; assert the report directly")
                    .isInstanceOf(AssertionError.class);
        }
    }
}
