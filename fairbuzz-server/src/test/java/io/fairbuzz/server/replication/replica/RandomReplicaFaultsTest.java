package io.fairbuzz.server.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.fairbuzz.server.replication.ReplicationOptions;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts replicas with intact, old and empty disks, and replaces members, while entries and snapshots are written. */
@Tag("slow")
class RandomReplicaFaultsTest {
    private static final int FAULT_COUNT = 60;

    @TempDir
    Path directory;

    private final List<String> members = new ArrayList<>();
    private final AtomicBoolean finished = new AtomicBoolean();
    private TestGroup group;

    @AfterEach
    void closeGroup() {
        finished.set(true);
        group.close();
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void committedEntriesNeverChange(int memberCount) throws IOException {
        Random random = new Random(memberCount);
        IntStream.range(0, memberCount).forEach(index -> members.add("initial" + index));
        group = new TestGroup(directory, new ReplicationOptions(300, 10_000, 32 << 20));
        group.startNodes(members);
        Thread.ofPlatform().daemon().start(this::appendEntries);

        List<String> committed = new ArrayList<>();
        for (int fault = 0; fault < FAULT_COUNT; fault++) {
            group.commitEntry("before fault " + fault);
            Collections.shuffle(members, random);
            if (random.nextInt(5) == 0) {
                replaceMember("added" + fault);
            } else {
                restartMembers(members.subList(0, 1 + random.nextInt(memberCount)), random);
            }
            for (String nodeId : members) {
                List<String> entries = group.readEntries(nodeId);
                assertThat(entries).as(nodeId).contains("before fault " + fault);
                assertThat(entries.subList(0, committed.size()))
                        .as("%s after fault %d", nodeId, fault)
                        .isEqualTo(committed);
                committed = entries;
            }
        }
    }

    private void appendEntries() {
        for (long index = 0; !finished.get(); index++) {
            byte[] entry = String.valueOf(index).getBytes(StandardCharsets.UTF_8);
            group.findLeader().ifPresent(leader -> leader.log().append(leader.stateMachine().leaderTerm, entry));
            LockSupport.parkNanos(500_000);
        }
    }

    private void replaceMember(String addedNodeId) {
        group.startNode(addedNodeId, members);
        String removedNodeId = members.set(0, addedNodeId);
        group.changeMembers(members);
        group.killNodes(removedNodeId);
    }

    /** A minority may return with the disk that it had at its previous stop, or with an empty one. */
    private void restartMembers(List<String> nodeIds, Random random) throws IOException {
        group.killNodes(nodeIds.toArray(String[]::new));
        for (String nodeId : nodeIds) {
            if (nodeIds.indexOf(nodeId) < members.size() / 2) {
                group.replaceDirectory(nodeId, random.nextBoolean() ? nodeId + "-old" : "empty");
            } else {
                group.replaceDirectory(nodeId + "-old", nodeId);
            }
            group.startNode(nodeId, members);
        }
    }
}
