package io.fairbuzz.server.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import io.fairbuzz.core.model.ResetEpochs;
import io.fairbuzz.core.recovery.LogPosition;
import io.fairbuzz.core.recovery.Stage;
import io.fairbuzz.server.replication.NodeInventory;
import io.fairbuzz.server.replication.ReplicatedLog;
import io.fairbuzz.server.replication.ReplicationOptions;
import io.fairbuzz.server.replication.raft.CommitFile;
import io.fairbuzz.server.replication.raft.RaftNode;
import io.fairbuzz.server.replication.recovery.RecoveryMessages;
import io.fairbuzz.server.replication.recovery.RecoveryOverride;
import io.fairbuzz.server.replication.recovery.ReplicaAdmission;
import io.fairbuzz.server.replication.recovery.WatermarkFile;
import io.fairbuzz.server.replication.recovery.WatermarkStore;
import io.fairbuzz.server.replication.storage.ReplicaDirectory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ReplicaRecoveryTest {
    private static final List<String> MEMBERS = List.of("a", "b", "c");
    private static final int ELECTION_TIMEOUT_MILLIS = 250;

    @TempDir
    Path directory;

    private TestGroup group;

    @BeforeEach
    void startGroup() {
        group = new TestGroup(directory, new ReplicationOptions(ELECTION_TIMEOUT_MILLIS, 1 << 20, 32 << 20));
        group.startNodes(MEMBERS);
        group.commitEntry("question");
        MEMBERS.forEach(group::readEntries);
    }

    @AfterEach
    void closeGroup() {
        group.close();
    }

    /** Stops the node for the copy, because an election would replace its vote file meanwhile. */
    private void saveDiskCopy(String nodeId, String copyName) throws IOException {
        group.killNodes(nodeId);
        group.replaceDirectory(copyName, nodeId);
        group.startNode(nodeId, MEMBERS);
        group.readEntries(nodeId);
    }

    @ParameterizedTest
    @ValueSource(strings = {"old", "empty"})
    void rulingHeldOnlyByTwoReplicasSurvivesTheLossOfOneDisk(String disk) throws Exception {
        saveDiskCopy("b", "old");
        group.killNodes("c");
        group.commitEntry("ruling");
        group.killNodes("a", "b");
        group.replaceDirectory("b", disk);

        group.startNode("b", MEMBERS);
        group.startNode("c", MEMBERS);
        group.assertUnavailable("b", "c");
        assertThat(group.getReplica("b").log().getStatus().recoveryWaitingFor()).contains("a");

        group.startNode("a", MEMBERS.reversed());
        for (String nodeId : MEMBERS) {
            assertThat(group.readEntries(nodeId)).containsExactly("question", "ruling");
        }
    }

    @Test
    void memberThatMissedAMembershipChangeVotesForTheAddedMember() {
        List<String> newMembers = List.of("a", "c", "d");
        dropRaftRequestsOf("c");
        group.startNode("d", newMembers);
        group.changeMembers(newMembers);
        group.commitEntry("ruling");
        group.readEntries("d");
        group.killNodes("a", "b");

        group.interceptor = null;

        assertThat(group.readEntries("c")).containsExactly("question", "ruling");
    }

    @Test
    void followerWithAnEmptyDiskCatchesUpUnderTheSameLeader() throws IOException {
        String follower = group.waitForLeader().getNodeId().equals("c") ? "b" : "c";
        group.killNodes(follower);
        group.replaceDirectory(follower, "empty");
        group.startNode(follower, MEMBERS);

        assertThat(group.readEntries(follower)).containsExactly("question");
    }

    @Test
    void removedReplicasAndAnEmptyDiskDoNotRestoreAnOldMembership() throws Exception {
        List<String> newMembers = List.of("a", "d", "e");
        saveDiskCopy("b", "old-b");
        saveDiskCopy("c", "old-c");
        group.startNode("d", MEMBERS);
        group.startNode("e", newMembers);
        group.changeMembers(newMembers);
        group.commitEntry("ruling");
        group.killNodes("a", "b", "c", "d", "e");
        group.replaceDirectory("a", "empty");
        group.replaceDirectory("b", "old-b");
        group.replaceDirectory("c", "old-c");

        group.startNode("a", newMembers);
        group.startNode("b", MEMBERS);
        group.startNode("c", MEMBERS);
        group.assertUnavailable("a", "b", "c");

        group.startNode("d", newMembers);
        group.startNode("e", newMembers);
        assertThat(group.readEntries("a")).containsExactly("question", "ruling");
        assertThat(group.getReplica("b").log().isRecovering()).isTrue();

        group.killNodes("a", "b", "c");
        group.replaceDirectory("a", "empty");
        group.startNode("a", MEMBERS);
        assertThat(group.readEntries("a"))
                .as("when all its initial members are gone")
                .containsExactly("question", "ruling");
    }

    @Test
    void replicasRestartInTurnWhileTheThirdIsDown() {
        group.readEntries("a");
        group.readEntries("b");
        group.killNodes("c");
        group.commitEntry("ruling");

        group.killNodes("a");
        group.startNode("a", MEMBERS);
        assertThat(group.readEntries("a")).containsExactly("question", "ruling");

        group.killNodes("b");
        group.startNode("b", MEMBERS);
        group.commitEntry("next ruling");
        assertThat(group.readEntries("b")).containsExactly("question", "ruling", "next ruling");
    }

    /** Neither can know whether the other ran elsewhere, or whether the third has continued alone. */
    @Test
    void twoRestartedReplicasDoNotConfirmEachOther() throws Exception {
        group.readEntries("b");
        group.readEntries("c");
        group.killNodes("a", "b", "c");
        group.startNode("b", MEMBERS);
        group.startNode("c", MEMBERS);
        group.assertUnavailable("b", "c");
    }

    @Test
    void oldDiskWaitsAlsoAfterASecondRestart() throws Exception {
        saveDiskCopy("b", "old");
        group.killNodes("c");
        group.commitEntry("ruling");
        group.killNodes("a", "b");
        group.replaceDirectory("b", "old");
        group.startNode("b", MEMBERS);
        group.startNode("c", MEMBERS);
        group.assertUnavailable("b", "c");

        group.killNodes("b");
        group.startNode("b", MEMBERS);
        group.assertUnavailable("b", "c");
    }

    @Test
    void replicaThatRanOnAnotherMachineWaitsOnItsFormerOne() throws Exception {
        Path watermarkPath = WatermarkFile.findPath("b", group.getDirectory("b"));
        group.killNodes("b");
        group.replaceDirectory("old", "b");
        Path savedWatermarkPath = Files.move(watermarkPath, directory.resolve("watermark"));
        group.startNode("b", MEMBERS);
        group.readEntries("b");
        group.killNodes("c");
        group.commitEntry("ruling");
        group.killNodes("a", "b");

        group.replaceDirectory("b", "old");
        Files.move(savedWatermarkPath, watermarkPath, StandardCopyOption.REPLACE_EXISTING);
        group.startNode("b", MEMBERS);
        group.startNode("c", MEMBERS);

        group.assertUnavailable("b", "c");
    }

    @Test
    void overrideReleasesARebootedReplicaThatWaitsForALostNode() throws Exception {
        group.killNodes("a", "b");
        group.deleteWatermark("b");
        group.startNode("b", MEMBERS);
        group.assertUnavailable("b");

        assertThat(group.declareLost("b", "c")).containsExactly("test: unchanged, because node c is running");
        assertThat(group.recoverWithOldDisks(List.of("b", "c"), "a"))
                .singleElement()
                .asString()
                .contains("cannot prove them current");

        assertThat(group.readEntries("b")).containsExactly("question");
    }

    @Test
    void overrideWithALostAndAnOldDiskStartsAnEpoch() throws Exception {
        saveDiskCopy("b", "old");
        group.killNodes("c");
        group.commitEntry("ruling");
        group.killNodes("a", "b");
        group.replaceDirectory("b", "old");
        group.startNode("b", MEMBERS);
        group.startNode("c", MEMBERS);

        group.recoverWithOldDisks(List.of("b", "c"), "a");

        assertThat(group.readEntries("b")).containsExactly("question");
        assertThat(group.waitForLeader().log().getLeaderTerm()).isGreaterThanOrEqualTo(ResetEpochs.LENGTH);
    }

    /** The lost majority may have replaced the entry. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void overrideDoesNotApplyAnUncommittedEntry(boolean restartsSurvivor) {
        String survivor = appendUnreplicatedEntry("unpublished:");
        String[] lostNodes = listOtherMembers(survivor);
        group.killNodes(lostNodes);
        group.interceptor = null;
        if (restartsSurvivor) {
            group.killNodes(survivor);
            group.startNode(survivor, MEMBERS);
        }
        TestGroup.waitUntil(
                "the leader steps down", () -> group.getReplica(survivor).log().getLeader() == null);

        assertThat(group.declareLost(survivor, lostNodes))
                .singleElement()
                .asString()
                .contains("count as lost");

        assertThat(group.readEntries(survivor)).containsExactly("question");
        group.killNodes(survivor);
        group.startNode(survivor, MEMBERS);
        assertThat(group.readEntries(survivor)).as("after a replay").containsExactly("question");
        group.startNode("d", List.of(survivor, "d"));
        group.changeMembers(List.of(survivor, "d"));
        group.commitEntry("next question");
        assertThat(group.readEntries("d")).containsExactly("question", "next question");
    }

    @Test
    void overrideOfOneLostDiskKeepsTheEntriesThatBothSurvivorsHold() throws IOException {
        group.commitEntry("ruling");
        MEMBERS.forEach(group::readEntries);
        group.killNodes("a", "b", "c");
        for (String nodeId : List.of("b", "c")) {
            writeOutdatedCommitFile(nodeId);
            group.startNode(nodeId, MEMBERS);
        }

        group.recoverWithOldDisks(List.of("b", "c"), "a");

        assertThat(group.readEntries("c")).containsExactly("question", "ruling");
    }

    @Test
    void confirmedDisksKeepEveryCommittedEntryAfterOneDiskIsLost() throws IOException {
        group.killNodes("c");
        group.commitEntry("ruling");
        group.killNodes("a", "b");
        for (String nodeId : List.of("b", "c")) {
            writeOutdatedCommitFile(nodeId);
            group.startNode(nodeId, MEMBERS);
        }

        assertThat(group.recoverGroup(List.of("b", "c"), "a"))
                .singleElement()
                .asString()
                .contains("unchanged", "confirm-disk", "--disks-may-be-old");
        group.confirmDisks("b", "c");
        group.recoverGroup(List.of("b", "c"), "a");

        assertThat(group.readEntries("c")).containsExactly("question", "ruling");
        assertThat(group.waitForLeader().log().getLeaderTerm()).isLessThan(ResetEpochs.LENGTH);
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void overrideWithALostAndAnOldDiskAppliesNoUncommittedEntry(boolean restartsSurvivor, boolean rebootsOldDisk)
            throws IOException {
        assertThat(recoverWithALostAndAnOldDisk(restartsSurvivor, rebootsOldDisk))
                .containsExactly("question");
    }

    /** Returns the entries of a former leader, whose last entry the other two members had replaced. */
    private List<String> recoverWithALostAndAnOldDisk(boolean restartsSurvivor, boolean rebootsOldDisk)
            throws IOException {
        for (String nodeId : List.of("b", "c")) {
            saveDiskCopy(nodeId, "old-" + nodeId);
        }
        String survivor = appendUnreplicatedEntry("unpublished:");
        String[] otherNodes = listOtherMembers(survivor);
        dropRaftRequestsOf(survivor);
        group.commitEntry("ruling");
        group.killNodes(otherNodes);
        group.replaceDirectory(otherNodes[1], "old-" + otherNodes[1]);
        if (restartsSurvivor) {
            group.killNodes(survivor);
            group.startNode(survivor, MEMBERS);
        }
        if (rebootsOldDisk) {
            group.deleteWatermark(otherNodes[1]);
        }
        group.interceptor = null;
        group.startNode(otherNodes[1], MEMBERS);
        group.recoverWithOldDisks(List.of(survivor, otherNodes[1]), otherNodes[0]);
        return group.readEntries(survivor);
    }

    /** A power loss leaves such a file. */
    private void writeOutdatedCommitFile(String nodeId) {
        try (var file =
                new CommitFile(new ReplicaDirectory(group.getDirectory(nodeId)).getCommitFile(), Runnable::run)) {
            file.scheduleWrite(new LogPosition(1, 1));
        }
    }

    private void dropRaftRequestsOf(String nodeId) {
        String serverId = RaftNode.createPeerId(nodeId).toString();
        group.interceptor = (receiver, message) -> receiver.equals(nodeId)
                        || (message instanceof AppendEntriesRequest append
                                && append.getServerId().equals(serverId))
                        || (message instanceof RequestVoteRequest vote
                                && vote.getServerId().equals(serverId))
                ? new CompletableFuture<>()
                : null;
    }

    @Test
    void confirmedDiskKeepsTheEntriesOfALaterLeaderThanTheRunningOne() throws IOException {
        String survivor = appendUnreplicatedEntry("unpublished:");
        String[] otherNodes = listOtherMembers(survivor);
        dropRaftRequestsOf(survivor);
        group.commitEntry("ruling");
        group.killNodes(otherNodes);
        group.deleteWatermark(otherNodes[1]);
        writeOutdatedCommitFile(otherNodes[1]);
        group.interceptor = null;
        group.startNode(otherNodes[1], MEMBERS);

        group.confirmDisks(otherNodes[1]);
        group.recoverGroup(List.of(survivor, otherNodes[1]), otherNodes[0]);

        assertThat(group.readEntries(survivor)).containsExactly("question", "ruling");
    }

    @Test
    void replicaRestartsAgainBeforeItsFirstReportArrives() throws IOException {
        group.killNodes("a", "b");
        group.isolatedNodeId = "b";
        group.startNode("b", MEMBERS);
        long incarnation = ((RaftReplica) group.getReplica("b").log())
                .getRecovery()
                .getAdmission()
                .createReport()
                .incarnations()
                .current();
        ((RaftReplica) group.getReplica("c").log())
                .createReport("b", new RecoveryMessages.ReportRequest("test", incarnation))
                .join();
        group.killNodes("b");
        group.isolatedNodeId = null;

        group.startNode("b", MEMBERS);

        assertThat(group.readEntries("b")).containsExactly("question");
    }

    /** Leaves "c" and "a" running, each as the only member of its own history. */
    private void recoverTwoSurvivorsSeparately() {
        group.killNodes("a", "b", "c");
        for (String nodeId : List.of("c", "a")) {
            group.startNode(nodeId, MEMBERS);
            group.declareLost(nodeId, listOtherMembers(nodeId));
            group.commitEntry("ruling of " + nodeId);
            group.killNodes(nodeId);
        }
        for (String nodeId : List.of("c", "a")) {
            group.startNode(nodeId, List.of(nodeId));
            group.readEntries(nodeId);
        }
    }

    @Test
    void groupContinuesAfterAllNodesCrashBeforeItsReplacementsHaveStoredAnEntry() throws Exception {
        List<String> newMembers = List.of("a", "d", "e");
        group.killNodes("b", "c");
        group.declareLost("a", "b", "c");
        group.commitEntry("ruling");
        AtomicInteger droppedCount = new AtomicInteger();
        group.interceptor = (_, request) -> {
            if (request instanceof AppendEntriesRequest append && append.getEntriesCount() > 0) {
                droppedCount.incrementAndGet();
                return CompletableFuture.failedFuture(new IOException("dropped"));
            }
            return null;
        };
        List.of("d", "e").forEach(nodeId -> group.startNode(nodeId, newMembers));
        group.waitForLeader().log().changeMembers(newMembers);
        TestGroup.waitUntil("the leader has sent entries to both", () -> droppedCount.get() >= 4);

        group.killNodes("a", "d", "e");
        group.interceptor = null;
        group.startNodes(newMembers);

        assertThat(group.readEntries("a")).containsExactly("question", "ruling");
    }

    @Test
    void replacementThatMeetsTwoHistoriesJoinsTheOneThatRemains() throws Exception {
        recoverTwoSurvivorsSeparately();
        group.startNode("d", List.of("a", "c", "d"));
        Thread.sleep(4 * ELECTION_TIMEOUT_MILLIS);
        group.killNodes("c");

        group.changeMembers(List.of("a", "d"));

        assertThat(group.readEntries("d")).containsExactly("question", "ruling of a");
    }

    /** Starts "d" while only "c" runs, and then replaces "c" with "a". */
    private void startReplacementBesideTheFirstSurvivor() {
        recoverTwoSurvivorsSeparately();
        group.killNodes("a");
        group.startNode("d", List.of("a", "c", "d"));
        TestGroup.waitUntil(
                "d adopts the reset of c",
                () -> group.getReplica("d").log().getStatus().term() >= ResetEpochs.LENGTH);
        group.killNodes("c");
        group.startNode("a", List.of("a"));
    }

    @Test
    void replacementThatAdoptedAnotherHistoryPassesItToNoSurvivor() {
        startReplacementBesideTheFirstSurvivor();
        TestGroup.waitUntil(
                "d asks for an empty disk", () -> group.getReplica("d").log().getExclusionReason() != null);

        group.killNodes("a");
        group.startNode("a", List.of("a", "d"));

        assertThat(group.readEntries("a")).containsExactly("question", "ruling of a");
    }

    /** Expected to fail: the replacement cannot know that the history which it meets first has been given up. */
    @Test
    void replacementThatMetTheFirstSurvivorJoinsTheSecond() {
        startReplacementBesideTheFirstSurvivor();
        CompletableFuture<Void> change = group.waitForLeader().log().changeMembers(List.of("a", "d"));

        assertThatThrownBy(
                        () -> assertThat(change).succeedsWithin(Duration.ofMillis(7 * ELECTION_TIMEOUT_MILLIS)),
                        "the known issue is fixed; call the assertion directly")
                .isInstanceOf(AssertionError.class);
    }

    @Test
    void overrideWithoutACommitFileKeepsTheEntriesThatCheckpointsProve() throws IOException {
        for (int index = 0; index < 2; index++) {
            String leader = group.waitForLeader().getNodeId();
            group.killNodes(leader);
            group.commitEntry("ruling " + index);
            group.startNode(leader, MEMBERS);
            MEMBERS.forEach(group::readEntries);
        }
        group.killNodes("a", "b", "c");
        Files.writeString(new ReplicaDirectory(group.getDirectory("c")).getCommitFile(), "damaged");
        group.startNode("c", MEMBERS);

        group.declareLost("c", "a", "b");

        assertThat(group.readEntries("c")).startsWith("question");
    }

    @Test
    void overrideWithoutACommitFileAppliesNoUncommittedEntry() throws IOException {
        String survivor = appendUnreplicatedEntry("unpublished:");
        group.killNodes("a", "b", "c");
        group.interceptor = null;
        Files.deleteIfExists(new ReplicaDirectory(group.getDirectory(survivor)).getCommitFile());
        group.startNode(survivor, MEMBERS);

        group.declareLost(survivor, listOtherMembers(survivor));

        assertThat(group.readEntries(survivor)).noneMatch(entry -> entry.startsWith("unpublished:"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void runningNodesThatWereDeclaredLostRejoinOnlyWithoutDiscardedEntries(boolean hasDiscardedEntry) throws Exception {
        group.killNodes("c");
        if (hasDiscardedEntry) {
            group.commitEntry("ruling");
            List.of("a", "b").forEach(group::readEntries);
        }
        group.interceptor = (_, _) -> new CompletableFuture<>();
        TestGroup.waitUntil("the leader steps down", () -> group.findLeader().isEmpty());
        group.isolatedNodeId = "c";
        group.startNode("c", MEMBERS);
        group.declareLost("c", "a", "b");
        group.commitEntry("next question");

        group.isolatedNodeId = null;
        group.interceptor = null;

        for (String nodeId : List.of("a", "b")) {
            ReplicatedLog log = group.getReplica(nodeId).log();
            TestGroup.waitUntil(
                    nodeId + " learns of the reset",
                    () -> log.getExclusionReason() != null || log.getStatus().term() >= ResetEpochs.LENGTH);
        }
        Thread.sleep(7 * ELECTION_TIMEOUT_MILLIS);
        for (String nodeId : List.of("a", "b")) {
            ReplicatedLog log = group.getReplica(nodeId).log();
            assertThat(group.getReplica(nodeId).stateMachine().leaderTerm).isZero();
            if (hasDiscardedEntry) {
                assertThat(log.getExclusionReason()).isNotNull();
                assertThat(log.confirmRead()).isCompletedExceptionally();
            }
        }
        // An election or a checkpoint after the end of c also leaves a discarded entry.
        if (group.getReplica("a").log().getExclusionReason() == null) {
            group.changeMembers(List.of("c", "a"));
            assertThat(group.readEntries("a")).containsExactly("question", "next question");
        }
        assertThat(group.readEntries("c")).containsExactly("question", "next question");
    }

    private static String[] listOtherMembers(String nodeId) {
        return MEMBERS.stream().filter(member -> !member.equals(nodeId)).toArray(String[]::new);
    }

    /** Appends {@code prefix} plus the leader's ID, drops all Raft requests from that entry on, and returns the ID. */
    private String appendUnreplicatedEntry(String prefix) {
        CompletableFuture<String> sender = new CompletableFuture<>();
        group.interceptor = (_, message) -> {
            if (message instanceof AppendEntriesRequest request) {
                MEMBERS.stream()
                        .filter(nodeId -> request.getData().toStringUtf8().contains(prefix + nodeId))
                        .forEach(sender::complete);
            }
            return sender.isDone() ? new CompletableFuture<>() : null;
        };
        Set<Long> attemptedTerms = new HashSet<>(Set.of(0L));
        TestGroup.waitUntil("a leader sends the entry", () -> {
            group.findLeader().ifPresent(leader -> {
                long term = leader.stateMachine().leaderTerm;
                if (attemptedTerms.add(term)) {
                    leader.log().append(term, (prefix + leader.getNodeId()).getBytes(StandardCharsets.UTF_8));
                }
            });
            return sender.isDone();
        });
        return sender.join();
    }

    @Test
    void overrideRebuildsAGroupFromItsLastReplica() {
        group.killNodes("a", "b");
        TestGroup.waitUntil("c has no leader", () -> group.getReplica("c").log().getLeader() == null);

        assertThat(group.declareLost("c", "a", "b"))
                .singleElement()
                .asString()
                .startsWith("test: had lost its quorum; its members are now [c]");
        List<String> newMembers = List.of("c", "d", "e");
        group.startNode("d", MEMBERS);
        group.startNode("e", newMembers);
        group.changeMembers(newMembers);

        assertThat(group.readEntries("e")).containsExactly("question");
    }

    /** The library's {@code resetPeers} keeps the old members if the new ones equal its argument. */
    @Test
    void overrideEndsAJointConfigurationWhoseNewMembersAllSurvive() {
        String leader = group.waitForLeader().getNodeId();
        String[] lostNodes = listOtherMembers(leader);
        List<String> newMembers = List.of(leader, "d", "e");
        group.startNode("d", MEMBERS);
        group.startNode("e", MEMBERS);
        CompletableFuture<Void> jointEntrySent = new CompletableFuture<>();
        group.interceptor = (receiver, message) -> {
            if (message instanceof AppendEntriesRequest request
                    && request.getEntriesList().stream()
                            .map(EntryMeta::getOldPeersCount)
                            .anyMatch(count -> count > 0)) {
                jointEntrySent.complete(null);
            }
            return jointEntrySent.isDone() && MEMBERS.contains(receiver) ? new CompletableFuture<>() : null;
        };
        TestGroup.waitUntil("the joint configuration is sent", () -> {
            group.waitForLeader().log().changeMembers(newMembers);
            return jointEntrySent.isDone();
        });
        group.killNodes(lostNodes);
        group.interceptor = null;
        TestGroup.waitUntil(
                "the leader is forgotten",
                () -> newMembers.stream()
                        .allMatch(nodeId ->
                                group.getReplica(nodeId).log().getStatus().leader() == null));

        assertThat(group.applyOverride(newMembers, lostNodes)).allMatch(RecoveryOverride.Outcome::succeeded);

        assertThat(group.readEntries(leader)).containsExactly("question");
    }

    @Test
    void overrideReturnsOnlyAfterTheNewMembersAreDurable() {
        group.killNodes("a", "b");
        TestGroup.waitUntil("c has no leader", () -> group.getReplica("c").log().getLeader() == null);
        group.declareLost("c", "a", "b");
        group.killNodes("c");

        group.startNode("c", MEMBERS);

        assertThat(group.readEntries("c")).containsExactly("question");
    }

    /** Stops all nodes, and gives "a" its disk from a time when it was the only member. */
    private void restoreDiskOfSoleMember() throws IOException {
        group.changeMembers(List.of("a"));
        group.readEntries("a");
        group.killNodes("b", "c");
        saveDiskCopy("a", "old");
        group.startNode("d", List.of("a", "d"));
        group.changeMembers(List.of("a", "d"));
        group.commitEntry("ruling");
        group.readEntries("a");
        group.killNodes("a", "d");
        group.replaceDirectory("a", "old");
    }

    @Test
    void oldDiskOfASoleMemberIsRefusedAtEachStart() throws IOException {
        restoreDiskOfSoleMember();
        group.expectFatalErrors("old copy");

        for (int startCount = 0; startCount < 2; startCount++) {
            assertThatThrownBy(() -> group.startNode("a", List.of("a"))).hasMessageContaining("old copy");
        }
    }

    @Test
    void oldDiskOfASoleMemberIsRefusedAfterAStartFromAnotherOldDisk() throws IOException {
        List<String> newMembers = List.of("a", "d");
        group.changeMembers(List.of("a"));
        group.readEntries("a");
        group.killNodes("b", "c");
        saveDiskCopy("a", "old");
        group.startNode("d", newMembers);
        group.changeMembers(newMembers);
        group.killNodes("a");
        group.replaceDirectory("later", "a");
        group.startNode("a", newMembers);
        group.commitEntry("ruling");
        group.readEntries("a");
        group.killNodes("a", "d");
        group.replaceDirectory("a", "later");
        group.startNode("a", newMembers);
        group.killNodes("a");
        group.replaceDirectory("a", "old");
        group.expectFatalErrors("old copy");

        assertThatThrownBy(() -> group.startNode("a", List.of("a"))).hasMessageContaining("old copy");
    }

    @ParameterizedTest
    @ValueSource(strings = {"intact", "deleted", "foreign"})
    void oldDiskOfASoleSurvivorCatchesUpBeforeItServes(String watermark) throws Exception {
        restoreDiskOfSoleMember();
        if (!watermark.equals("intact")) {
            group.deleteWatermark("a");
        }
        if (watermark.equals("foreign")) {
            WatermarkFile file = new WatermarkFile("a", group.getDirectory("a"));
            file.writeContent(
                    new WatermarkStore.Content(1, new LogPosition(1, 1), List.of(1L), List.of(), 1, 1, "other"));
            file.close();
        }

        group.startNode("a", MEMBERS);
        group.assertUnavailable("a");
        group.startNode("d", List.of("a", "d"));

        assertThat(group.readEntries("a")).containsExactly("question", "ruling");
    }

    @Test
    void restartedSoleSurvivorContinuesWithoutAnotherOverride() {
        recoverSoleSurvivor();
        group.killNodes("c");

        group.startNode("c", MEMBERS);

        assertThat(group.readEntries("c")).containsExactly("question", "ruling");
    }

    @Test
    void rebootedSoleSurvivorStartsAnotherEpochAfterARepeatedOverride() throws Exception {
        recoverSoleSurvivor();
        long firstEpoch = ResetEpochs.getEpoch(group.waitForLeader().log().getLeaderTerm());
        group.killNodes("c");
        group.deleteWatermark("c");
        group.startNode("c", MEMBERS);
        group.killNodes("c");
        group.startNode("c", MEMBERS);
        group.assertUnavailable("c");

        assertThat(group.declareLost("c", "a", "b")).singleElement().asString().contains("unchanged", "confirm-disk");
        group.recoverWithOldDisks(List.of("c"), "a", "b");

        assertThat(group.readEntries("c")).containsExactly("question", "ruling");
        assertThat(ResetEpochs.getEpoch(group.waitForLeader().log().getLeaderTerm()))
                .isGreaterThan(firstEpoch);
    }

    @Test
    void soleSurvivorThatRanOnAnotherMachineServesNoOldStateOnItsFormerOne() throws Exception {
        recoverSoleSurvivor();
        Path watermarkPath = WatermarkFile.findPath("c", group.getDirectory("c"));
        group.killNodes("c");
        group.replaceDirectory("old", "c");
        Path savedWatermarkPath = Files.move(watermarkPath, directory.resolve("watermark"));
        group.startNode("c", MEMBERS);
        group.recoverWithOldDisks(List.of("c"), "a", "b");
        group.commitEntry("next ruling");
        group.killNodes("c");
        group.replaceDirectory("c", "old");
        Files.move(savedWatermarkPath, watermarkPath, StandardCopyOption.REPLACE_EXISTING);

        group.startNode("c", MEMBERS);

        group.assertUnavailable("c");
    }

    private void recoverSoleSurvivor() {
        group.killNodes("a", "b", "c");
        group.startNode("c", MEMBERS);
        group.declareLost("c", "a", "b");
        group.commitEntry("ruling");
    }

    @Test
    void oldDisksOfAFormerQuorumServeNoOldStateAfterAReboot() throws Exception {
        List<String> formerMembers = List.of("a", "b");
        List<String> newMembers = List.of("a", "b", "d", "e", "f");
        List<String> otherNodes = List.of("d", "e", "f");
        otherNodes.forEach(nodeId -> group.startNode(nodeId, newMembers));
        group.changeMembers(newMembers);
        group.changeMembers(formerMembers);
        formerMembers.forEach(group::readEntries);
        group.killNodes("c");
        for (String nodeId : formerMembers) {
            saveDiskCopy(nodeId, "old-" + nodeId);
        }
        group.changeMembers(newMembers);
        group.commitEntry("ruling");
        group.killNodes(newMembers.toArray(String[]::new));
        for (String nodeId : formerMembers) {
            group.replaceDirectory(nodeId, "old-" + nodeId);
            group.deleteWatermark(nodeId);
            group.startNode(nodeId, newMembers);
        }

        group.assertUnavailable("a", "b");

        group.recoverWithOldDisks(formerMembers, "d", "e", "f");
        assertThat(group.readEntries("a")).as("after another override").containsExactly("question");
    }

    @Test
    void watermarksOfAnotherClusterStopNoIntactDisks() throws IOException {
        group.killNodes("a", "b", "c");
        for (String nodeId : MEMBERS) {
            WatermarkFile file = new WatermarkFile(nodeId, group.getDirectory(nodeId));
            file.writeContent(
                    new WatermarkStore.Content(99, new LogPosition(99, 99), List.of(1L), List.of(), 1, 3, "other"));
            file.close();
        }

        group.startNodes(MEMBERS);

        assertThat(group.readEntries("a")).containsExactly("question");
    }

    @Test
    void overrideResetsALostHistoryBeforeEmptyFoundersHaveCaughtUp() throws IOException {
        group.killNodes("a", "b", "c");
        group.interceptor = (_, _) -> new CompletableFuture<>();
        List<String> founders = List.of("d", "e", "f");
        for (String nodeId : founders) {
            group.startNode(nodeId, founders);
            group.getReplica(nodeId).stateMachine().historyLost = true;
        }
        for (String nodeId : founders) {
            ReplicaAdmission admission =
                    ((RaftReplica) group.getReplica(nodeId).log()).getRecovery().getAdmission();
            TestGroup.waitUntil(nodeId + " is admitted", () -> admission.getStage() == Stage.CATCHING_UP);
        }

        group.recoverGroup(founders);

        assertThat(group.getReplica("d").log().getStatus().term()).isGreaterThanOrEqualTo(ResetEpochs.LENGTH);
        group.interceptor = null;
        group.commitEntry("map");
        assertThat(group.readEntries("f")).containsExactly("map");
    }

    @Test
    void refusedOverrideChangesNothing() throws Exception {
        saveDiskCopy("b", "old");
        group.killNodes("c");
        group.commitEntry("ruling");
        group.killNodes("a", "b");
        group.replaceDirectory("b", "old");
        group.startNode("b", MEMBERS);

        assertThat(group.declareLost("b", "a")).singleElement().asString().contains("still waiting for members");

        group.startNode("c", MEMBERS);
        group.assertUnavailable("b", "c");
        assertThat(group.getReplica("b").log().getStatus().recoveryWaitingFor()).containsExactly("a");
    }

    /** Leaves all nodes stopped, "c" with a disk from before its replacement by "d", and "d" with a further entry. */
    private void replaceMemberAndStopAll() {
        List<String> newMembers = List.of("a", "b", "d");
        group.killNodes("c");
        group.startNode("d", newMembers);
        group.changeMembers(newMembers);
        group.commitEntry("ruling");
        group.readEntries("d");
        group.killNodes("a", "b", "d");
    }

    @Test
    void overrideDoesNotReviveARemovedReplica() throws IOException {
        replaceMemberAndStopAll();
        group.startNode("c", MEMBERS);
        group.startNode("d", List.of("a", "b", "d"));

        assertThat(group.recoverGroup(List.of("c", "d"), "a", "b"))
                .singleElement()
                .asString()
                .startsWith("test: had lost its quorum; its members are now [d]");

        assertThat(group.readEntries("d")).containsExactly("question", "ruling");
        assertThat(group.getReplica("c").log().isRecovering()).isTrue();
        assertThat(canDeleteReplica("c", "d")).isTrue();
    }

    @Test
    void replicaThatAnOverrideMissedIsNeitherDeletedNorOverwritten() throws IOException {
        replaceMemberAndStopAll();
        group.startNode("c", MEMBERS);
        group.declareLost("c", "a", "b");
        group.commitEntry("other ruling");
        group.startNode("d", List.of("a", "b", "d"));

        assertThat(canDeleteReplica("d", "c")).isFalse();

        TestGroup.waitUntil(
                "d refuses the other history", () -> group.getReplica("d").log().getExclusionReason() != null);
        assertThat(group.getReplica("d").log().isRecovering()).isTrue();
        assertThat(RecoveryMessages.requestReports(
                                group.getReplica("c").transport(),
                                List.of("d"),
                                new RecoveryMessages.ReportRequest("test", 1L))
                        .join())
                .as("reports to a starting replica")
                .isEmpty();
        assertThat(canDeleteReplica("d", "c")).isFalse();
    }

    @Test
    void overrideAcceptsAPeerWithoutReplicasAndReportsAGroupThatIsLost() {
        group.killNodes("a", "b");
        group.startNode("d", MEMBERS);
        group.getReplica("d").log().close();
        TestGroup.waitUntil("c has no leader", () -> group.getReplica("c").log().getLeader() == null);
        group.getReplica("d")
                .service()
                .setInventorySource(() -> new NodeInventory(false, 1, Map.of("other", List.of("a", "b"))));

        assertThat(group.applyOverride(List.of("c", "d"), "a", "b"))
                .satisfiesExactly(
                        outcome -> {
                            assertThat(outcome.groupId()).isEqualTo("test");
                            assertThat(outcome.description())
                                    .startsWith("had lost its quorum; its members are now [c]");
                            assertThat(outcome.succeeded()).isTrue();
                        },
                        outcome -> {
                            assertThat(outcome.groupId()).isEqualTo("other");
                            assertThat(outcome.description())
                                    .startsWith("NOT recovered")
                                    .contains("start those nodes with empty disks");
                            assertThat(outcome.succeeded()).isFalse();
                        });
    }

    @Test
    void overrideWaitsForAMemberThatOnlyTheMapKnows() {
        replaceMemberAndStopAll();
        group.startNode("c", MEMBERS);
        group.getReplica("c")
                .service()
                .setInventorySource(() -> new NodeInventory(true, 1, Map.of("test", List.of("a", "b", "d"))));

        assertThat(group.declareLost("c", "a", "b")).singleElement().asString().contains("waiting for members [d]");
    }

    @Test
    void lossOfHalfTheMembersStartsNoEpoch() {
        group.changeMembers(List.of("a", "b"));
        group.commitEntry("ruling");
        group.killNodes("a", "c");
        TestGroup.waitUntil("b has no leader", () -> group.getReplica("b").log().getLeader() == null);

        group.declareLost("b", "a");

        assertThat(group.readEntries("b")).containsExactly("question", "ruling");
        assertThat(group.getReplica("b").log().getLeaderTerm()).isBetween(1L, ResetEpochs.LENGTH - 1);
    }

    private boolean canDeleteReplica(String nodeId, String host) throws IOException {
        return group.getReplica(nodeId).service().canDeleteReplica("test", group.getDirectory(nodeId), List.of(host));
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void wipedMajorityWaitsForTheOverride(int wipedCount) throws Exception {
        List<String> wipedNodes = MEMBERS.subList(0, wipedCount);
        group.killNodes("a", "b", "c");
        for (String nodeId : wipedNodes) {
            group.replaceDirectory(nodeId, "empty");
            new ReplicaDirectory(Files.createDirectories(group.getDirectory(nodeId))).markGroupFormed();
        }
        group.startNodes(MEMBERS);
        group.assertUnavailable("a", "b", "c");

        assertThat(group.recoverGroup(MEMBERS)).singleElement().asString().contains("had lost a majority of its disks");

        assertThat(group.readEntries("a")).isEqualTo(wipedCount == 2 ? List.of("question") : List.of());
    }
}
