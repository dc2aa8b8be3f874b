package io.fairbuzz.server.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.Message;
import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.replication.replica.TestGroup;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuorumSafetyTest {
    private static final long LIFETIME_MILLIS = 3000;

    private final SupportExpiry expiry = new SupportExpiry(LIFETIME_MILLIS);

    @Test
    void addedMemberAloneConfirmsNoReadDuringAMove(@TempDir Path directory) {
        try (TestGroup group = new TestGroup(directory, ReplicationOptions.createDefault())) {
            List<String> members = List.of("a", "b", "c");
            group.startNodes(members);
            group.commitEntry("question");
            members.forEach(group::readEntries);
            group.startNode("d", members);
            TestGroup.Replica leader = group.waitForLeader();
            AtomicBoolean joint = new AtomicBoolean();
            group.interceptor = (receiver, request) -> {
                if (request instanceof AppendEntriesRequest append
                        && append.getEntriesList().stream().anyMatch(entry -> entry.getOldPeersCount() > 0)) {
                    joint.set(true);
                }
                return joint.get() && !receiver.equals("d")
                        ? CompletableFuture.failedFuture(new IOException("partition"))
                        : null;
            };

            leader.log()
                    .changeMembers(
                            List.of(leader.getNodeId(), leader.getNodeId().equals("b") ? "c" : "b", "d"));
            TestGroup.waitUntil("the leader has both member sets", joint::get);

            assertThatThrownBy(() -> leader.log().confirmRead().join()).hasMessageContaining("cannot confirm a read");
        }
    }

    @Test
    void pausedLeaderDoesNotAddToAnExpiredAcknowledgement() {
        assertThat(expiry.admitResponse("b", 1, 12, 11, 0, 5)).isTrue();

        assertThat(expiry.admitResponse("c", 1, 12, 11, LIFETIME_MILLIS, LIFETIME_MILLIS + 5))
                .isFalse();
        assertThat(expiry.admitResponse("b", 1, 0, 11, 4000, 4005))
                .as("from the next process of b")
                .isFalse();
        assertThat(expiry.admitResponse("c", 2, 13, 11, 5000, 5005))
                .as("in the next term")
                .isTrue();
    }

    @Test
    @Tag("slow")
    void leaderOfFiveCommitsNothingWithTheExpiredAcknowledgementOfAStoppedNode(@TempDir Path directory)
            throws InterruptedException {
        ReplicationOptions options = ReplicationOptions.createDefault();
        try (TestGroup group = new TestGroup(directory, options)) {
            List<String> members = List.of("a", "b", "c", "d", "e");
            group.startNodes(members);
            group.commitEntry("question");
            members.forEach(group::readEntries);
            TestGroup.Replica leader = group.waitForLeader();
            long term = leader.stateMachine().leaderTerm;
            List<String> followers = members.stream()
                    .filter(nodeId -> !nodeId.equals(leader.getNodeId()))
                    .toList();
            AtomicBoolean firstFollowerStopped = new AtomicBoolean();
            AtomicBoolean secondFollowerResumed = new AtomicBoolean();
            // No follower stores the entry, so only these acknowledgements can commit it. Heartbeats keep the leader.
            group.interceptor = (receiver, request) -> {
                boolean isFirstFollower = receiver.equals(followers.getFirst());
                if (isFirstFollower && firstFollowerStopped.get()) {
                    return CompletableFuture.failedFuture(new IOException("stopped"));
                }
                if (!(request instanceof AppendEntriesRequest append) || append.getEntriesCount() == 0) {
                    return null;
                }
                boolean acknowledges = isFirstFollower
                        ? firstFollowerStopped.compareAndSet(
                                false, append.getData().toStringUtf8().contains("ruling"))
                        : receiver.equals(followers.get(1)) && secondFollowerResumed.get();
                return acknowledges && append.getTerm() == term
                        ? CompletableFuture.completedFuture(AppendEntriesResponse.newBuilder()
                                .setTerm(term)
                                .setSuccess(true)
                                .build())
                        : CompletableFuture.failedFuture(new IOException("partition"));
            };

            leader.log().append(term, "ruling".getBytes(StandardCharsets.UTF_8));
            BooleanSupplier hasTermEnded = () -> leader.stateMachine().leaderTerm != term;
            TestGroup.waitUntil(
                    "the first acknowledgement", () -> firstFollowerStopped.get() || hasTermEnded.getAsBoolean());
            Thread.sleep(options.getVoteLifetimeMillis());
            secondFollowerResumed.set(true);
            TestGroup.waitUntil(
                    "the term ends or the entry commits",
                    () -> hasTermEnded.getAsBoolean()
                            || leader.stateMachine().getEntries().contains("ruling"));

            assertThat(leader.stateMachine().getEntries()).containsExactly("question");
        }
    }

    @Test
    void heartbeatsRenewAnAcknowledgementAndACommittedOneNeverExpires() {
        expiry.admitResponse("b", 1, 12, 11, 0, 5);
        expiry.admitResponse("b", 1, 0, 11, 2000, 2005);

        assertThat(expiry.admitResponse("c", 1, 12, 11, 4000, 4005)).isTrue();
        assertThat(expiry.admitResponse("d", 1, 13, 12, 60_000, 60_005)).isTrue();
    }

    @Test
    void pausedCandidateDoesNotAddToAnExpiredVote() {
        assertThat(expiry.admitVote("b", 1, 0, 5)).isTrue();
        assertThat(expiry.admitVote("c", 1, 2990, LIFETIME_MILLIS)).isFalse();
    }

    @Test
    void electionOutlastsSlowVotes(@TempDir Path directory) {
        ReplicationOptions options = new ReplicationOptions(250, 1 << 20, 32 << 20);
        try (TestGroup group = new TestGroup(directory, options)) {
            // The voters never see these votes, so unlike real ones they would go on to depose each winner.
            group.interceptor = (_, request) -> {
                if (!(request instanceof RequestVoteRequest vote)) {
                    return null;
                }
                boolean granted = vote.getServerId().startsWith("a:");
                if (vote.getPreVote()) {
                    return granted ? null : new CompletableFuture<>();
                }
                return new CompletableFuture<Message>()
                        .completeOnTimeout(
                                RequestVoteResponse.newBuilder()
                                        .setTerm(vote.getTerm())
                                        .setGranted(granted)
                                        .build(),
                                options.getVoteLifetimeMillis() + 300,
                                TimeUnit.MILLISECONDS);
            };
            group.startNodes(List.of("a", "b", "c"));

            group.commitEntry("question");

            assertThat(group.readEntries("b")).containsExactly("question");
        }
    }
}
