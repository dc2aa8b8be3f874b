package io.fairbuzz.server.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.google.protobuf.Message;
import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.replication.replica.RecordingStateMachine;
import io.fairbuzz.server.replication.replica.TestGroup;
import io.fairbuzz.server.transport.MessageType;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Intercepts a leader's requests to one follower, and delays or loses their responses around a snapshot. */
@Tag("slow")
class StalledReplicatorsTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c");

    enum RequestKind {
        HEARTBEAT,
        PROBE,
        ENTRIES,
        SNAPSHOT,
        OTHER
    }

    private record HeldRequest(Message request, CompletableFuture<Message> response) {}

    /** The oldest request of each kind. The others are never answered. */
    private final Map<RequestKind, HeldRequest> heldRequests = new ConcurrentHashMap<>();

    @ParameterizedTest
    @EnumSource(names = {"PROBE", "ENTRIES"})
    void replicatesInTheSameTermAfterARejectionDuringAnInstallation(RequestKind rejectedKind, @TempDir Path directory) {
        try (TestGroup group = new TestGroup(directory, ReplicationOptions.createDefault())) {
            group.startNodes(MEMBERS);
            group.commitEntry("first");
            MEMBERS.forEach(group::readEntries);
            TestGroup.Replica leader = group.waitForLeader();
            long term = leader.stateMachine().leaderTerm;
            String follower = leader.getNodeId().equals("c") ? "b" : "c";

            group.interceptor = (nodeId, request) -> nodeId.equals(follower) ? holdRequest(request) : null;
            if (rejectedKind == RequestKind.PROBE) {
                rejectRequest(RequestKind.HEARTBEAT);
                waitForRequest(RequestKind.PROBE);
            }
            // The second snapshot truncates the log up to the first.
            for (String entry : List.of("second", "third")) {
                group.commitEntry(entry);
                TestGroup.retryUntilSuccess("a snapshot is saved", leader.log()::takeSnapshot);
            }
            rejectRequest(RequestKind.HEARTBEAT);
            waitForRequest(RequestKind.SNAPSHOT);
            HeldRequest heartbeat = waitForRequest(RequestKind.HEARTBEAT);
            group.interceptor = null;
            sendResponse(heartbeat, true);
            rejectRequest(rejectedKind);

            group.commitEntry("fourth");
            RecordingStateMachine followerState = group.getReplica(follower).stateMachine();
            TestGroup.waitUntil(
                    "the follower catches up", () -> followerState.getEntries().contains("fourth"));
            assertThat(followerState.getEntries()).containsExactly("first", "second", "third", "fourth");
            assertThat(leader.stateMachine().leaderTerm).isEqualTo(term);
        }
    }

    @Test
    void replicatesToAFollowerWhoseUnacknowledgedEntriesPassTheSnapshot(@TempDir Path directory) {
        try (TestGroup group = new TestGroup(directory, ReplicationOptions.createDefault())) {
            group.startNodes(MEMBERS);
            group.commitEntry("first");
            MEMBERS.forEach(group::readEntries);
            TestGroup.Replica leader = group.waitForLeader();
            String follower = leader.getNodeId().equals("c") ? "b" : "c";
            RecordingStateMachine followerState = group.getReplica(follower).stateMachine();
            var lostResponse = new CompletableFuture<Message>();
            group.interceptor = (nodeId, request) -> {
                if (nodeId.equals(follower)
                        && request instanceof AppendEntriesRequest append
                        && append.getEntriesCount() > 0) {
                    var _ = leader.transport()
                            .request(
                                    nodeId,
                                    MessageType.RAFT,
                                    new RaftRpc(append.getGroupId(), append).encode(),
                                    Duration.ofSeconds(10));
                    return lostResponse;
                }
                return null;
            };
            for (String entry : List.of("second", "third")) {
                group.commitEntry(entry);
                TestGroup.retryUntilSuccess("a snapshot is saved", leader.log()::takeSnapshot);
            }
            List.of("fourth", "fifth").forEach(group::commitEntry);
            TestGroup.waitUntil(
                    "the follower passes the snapshot",
                    () -> followerState.getEntries().contains("fourth"));

            group.interceptor = null;
            lostResponse.completeExceptionally(new IOException("the connection is lost"));
            List.of("sixth", "seventh").forEach(group::commitEntry);

            TestGroup.waitUntil(
                    "the follower catches up", () -> followerState.getEntries().contains("seventh"));
            assertThat(followerState.getEntries())
                    .isEqualTo(leader.stateMachine().getEntries());
        }
    }

    private CompletableFuture<Message> holdRequest(Message request) {
        RequestKind kind = switch (request) {
            case AppendEntriesRequest append when append.getEntriesCount() > 0 -> RequestKind.ENTRIES;
            case AppendEntriesRequest append -> append.hasData() ? RequestKind.PROBE : RequestKind.HEARTBEAT;
            case InstallSnapshotRequest _ -> RequestKind.SNAPSHOT;
            default -> RequestKind.OTHER;
        };
        HeldRequest held = new HeldRequest(request, new CompletableFuture<>());
        heldRequests.putIfAbsent(kind, held);
        return held.response();
    }

    private HeldRequest waitForRequest(RequestKind kind) {
        TestGroup.waitUntil("the leader sends kind=" + kind, () -> heldRequests.containsKey(kind));
        return heldRequests.get(kind);
    }

    private void rejectRequest(RequestKind kind) {
        waitForRequest(kind);
        sendResponse(heldRequests.remove(kind), false);
    }

    private static void sendResponse(HeldRequest held, boolean success) {
        AppendEntriesRequest request = (AppendEntriesRequest) held.request();
        held.response()
                .complete(AppendEntriesResponse.newBuilder()
                        .setTerm(request.getTerm())
                        .setSuccess(success)
                        .setLastLogIndex(1)
                        .build());
    }
}
