package io.fairbuzz.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node IDs are single letters, so "abc" is a list of three nodes. The local node is "a". */
class RecoveryRuleTest {
    private static List<String> parseNodes(String letters) {
        return letters.chars().mapToObj(Character::toString).toList();
    }

    private static ReplicaReport createReport(String nodeId, long lastIndex, String members) {
        return createReport(nodeId, lastIndex, members, "", members, null);
    }

    private static ReplicaReport createReport(
            String nodeId, long lastIndex, String members, String oldMembers, String initialMembers, String leader) {
        return new ReplicaReport(
                nodeId,
                lastIndex,
                lastIndex == 0 ? LogPosition.EMPTY : new LogPosition(1, lastIndex),
                parseNodes(lastIndex == 0 ? "" : members),
                parseNodes(oldMembers),
                List.of(),
                parseNodes(initialMembers),
                leader,
                lastIndex == 0 ? Stage.COLLECTING : Stage.RECOVERED);
    }

    private static List<ReplicaReport> createReports(String nodeIds, long lastIndex, String members) {
        return parseNodes(nodeIds).stream()
                .map(nodeId -> createReport(nodeId, lastIndex, members))
                .toList();
    }

    @ParameterizedTest
    @CsvSource({
        "a, '', false, true",
        "ab, '', true, false",
        "ab, b, false, true",
        "abc, b, true, false",
        "abc, bx, true, false",
        "abc, bc, false, true",
        "abcde, bc, true, false",
        "abcde, bcd, false, false",
        "abcde, bcd, true, true",
        "abcde, bcde, false, true",
        "bcd, b, true, false",
        "bcd, bc, false, true"
    })
    void needsReportsThatIntersectEveryQuorum(
            String members, String reporters, boolean earlierVotesExpired, boolean expected) {
        RecoveryRule rule = new RecoveryRule("a", parseNodes(members));

        assertThat(rule.evaluateRound(
                        createReport("a", 5, members), createReports(reporters, 5, members), earlierVotesExpired))
                .isEqualTo(expected);
        assertThat(rule.canSupportCandidate(new LogPosition(9, 9))).isEqualTo(expected);
        assertThat(rule.getMissingNodes().isEmpty()).isEqualTo(expected);
    }

    @Test
    void secondRecoveringMemberOfFiveDoesNotReplaceASilentOne() {
        RecoveryRule rule = new RecoveryRule("a", parseNodes("abcde"));
        // An entry that a, b and e committed may now be on e alone.
        rule.evaluateRound(
                createReport("a", 0, "abcde"),
                List.of(createReport("b", 0, "abcde"), createReport("c", 4, "abcde"), createReport("d", 4, "abcde")),
                true);
        assertThat(rule.getMissingNodes()).containsExactly("e");
    }

    @Test
    void supportsNoCandidateBehindTheBestReportUntilThatReportShrinks() {
        RecoveryRule rule = new RecoveryRule("a", parseNodes("abc"));
        ReplicaReport local = createReport("a", 0, "abc");

        rule.evaluateRound(local, List.of(createReport("b", 9, "abc"), createReport("c", 4, "abc")), false);
        assertThat(rule.getAdoptedTerm()).isEqualTo(9);
        assertThat(rule.canSupportCandidate(new LogPosition(1, 8))).isFalse();

        rule.evaluateRound(local, createReports("c", 4, "abc"), true);
        assertThat(rule.canSupportCandidate(new LogPosition(1, 8)))
                .as("after an incomplete round")
                .isFalse();

        rule.evaluateRound(local, createReports("bc", 20, "abc"), true);
        assertThat(rule.canSupportCandidate(new LogPosition(1, 9)))
                .as("after the logs grew")
                .isTrue();

        rule.evaluateRound(local, createReports("bc", 8, "abc"), true);
        assertThat(rule.canSupportCandidate(new LogPosition(1, 8)))
                .as("after b lost an unsynced entry")
                .isTrue();
    }

    @Test
    void recoversOnlyOnceItsLogHasReachedTheBestReport() {
        RecoveryRule rule = new RecoveryRule("a", parseNodes("abc"));
        rule.evaluateRound(createReport("a", 8, "abc"), createReports("bc", 9, "abc"), false);
        rule.markCaughtUp();
        assertThat(rule.getStage()).isEqualTo(Stage.CATCHING_UP);

        rule.evaluateRound(createReport("a", 9, "abc"), List.of(), false);
        rule.markCaughtUp();
        assertThat(rule.getStage()).isEqualTo(Stage.RECOVERED);
    }

    @Test
    void bootstrapNeedsEveryMemberToBeEmptyAndToAgree() {
        RecoveryRule rule = new RecoveryRule("a", parseNodes("abcde"));
        ReplicaReport local = createReport("a", 0, "abcde");

        assertThat(rule.evaluateRound(local, createReports("bcd", 0, "abcde"), true))
                .isFalse();
        assertThat(rule.evaluateRound(local, createReports("bcde", 0, "bcdef"), true))
                .isFalse();
        assertThat(rule.evaluateRound(local, createReports("bcde", 0, "edcba"), false))
                .isTrue();
        assertThat(rule.canSupportCandidate(LogPosition.EMPTY)).isTrue();
    }

    @Test
    void followsTheBestLogToBothSidesOfAMembershipChange() {
        RecoveryRule rule = new RecoveryRule("a", parseNodes("abc"));
        ReplicaReport local = createReport("a", 3, "abc");
        ReplicaReport joint = createReport("b", 7, "ade", "abc", "", null);

        rule.evaluateRound(local, List.of(joint), true);

        assertThat(rule.getMissingNodes()).containsExactly("c", "d", "e");
        assertThat(rule.getNodesToAsk()).containsExactly("b", "c", "d", "e");
    }

    @Test
    void waitsForInitialMembersThatNoLogKnowsUnlessALeaderReports() {
        RecoveryRule rule = new RecoveryRule("a", parseNodes("ade"));
        ReplicaReport local = createReport("a", 0, "ade");

        rule.evaluateRound(local, createReports("bc", 3, "abc"), true);
        assertThat(rule.getMissingNodes()).containsExactly("d", "e");

        ReplicaReport leader = createReport("b", 3, "abc", "", "", "b");
        assertThat(rule.evaluateRound(local, List.of(leader, createReport("c", 3, "abc")), true))
                .isTrue();
    }

    @Test
    void waitsForALeaderThatOthersHear() {
        RecoveryRule rule = new RecoveryRule("a", parseNodes("abcde"));
        List<ReplicaReport> followers = parseNodes("bcd").stream()
                .map(nodeId -> createReport(nodeId, 5, "abcde", "", "", "e"))
                .toList();

        rule.evaluateRound(createReport("a", 5, "abcde"), followers, true);

        assertThat(rule.getMissingNodes()).containsExactly("e");
    }

    @Test
    void overrideWaivesOnlyTheLostNodes() {
        RecoveryRule rule = new RecoveryRule("a", parseNodes("abc"));
        ReplicaReport local = createReport("a", 2, "abc");
        rule.markCaughtUp();

        assertThat(rule.evaluateOverride(local, List.of(), List.of("c"))).isFalse();
        assertThat(rule.getStage()).isEqualTo(Stage.COLLECTING);
        assertThat(rule.evaluateOverride(local, createReports("b", 5, "abc"), List.of("c")))
                .isTrue();
        assertThat(rule.evaluateRound(local, createReports("b", 2, "abc"), true))
                .as("a later round")
                .isFalse();
        assertThat(rule.canSupportCandidate(local.lastLogPosition())).isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "abc, b, 7, true, true",
        "abc, b, 7, false, false",
        "abc, b, 8, true, false",
        "abc, x, 7, true, false",
        "abc, '', 7, true, false",
        "abcde, b, 7, true, false",
        "abcde, bc, 7, true, true"
    })
    void currentDiskNeedsOnlyAQuorumThatSawNoOtherStart(
            String members, String reporters, long seenIncarnation, boolean earlierVotesExpired, boolean expected) {
        RecoveryRule rule = new RecoveryRule("a", parseNodes(members));
        rule.addDiskProof(new DiskProof(List.of(6L, 7L), List.of()));
        List<ReplicaReport> reports = parseNodes(reporters).stream()
                .map(nodeId -> new ReplicaReport(
                        nodeId,
                        5,
                        new LogPosition(1, 5),
                        parseNodes(members),
                        List.of(),
                        List.of(),
                        List.of(),
                        null,
                        Stage.RECOVERED,
                        false,
                        List.of(),
                        new Incarnations(1, Map.of("a", seenIncarnation)),
                        0,
                        List.of(),
                        false,
                        Map.of()))
                .toList();

        rule.evaluateOverride(createReport("a", 5, members), reports, List.of());
        assertThat(rule.getConfirmedProof()).as("after the reports of a plan").isNull();
        assertThat(rule.evaluateRound(createReport("a", 5, members), reports, earlierVotesExpired))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void replicaThatIsCatchingUpConfirmsAProofOnlyWithACurrentDisk(boolean diskCurrent) {
        List<String> members = parseNodes("abc");
        ReplicaReport report = new ReplicaReport(
                "b",
                5,
                new LogPosition(1, 5),
                members,
                List.of(),
                List.of(),
                members,
                null,
                Stage.CATCHING_UP,
                false,
                List.of(),
                new Incarnations(1, Map.of("a", 7L)),
                0,
                List.of(),
                diskCurrent,
                Map.of());
        RecoveryRule rule = new RecoveryRule("a", members);
        rule.addDiskProof(new DiskProof(List.of(7L), List.of()));

        assertThat(rule.evaluateRound(createReport("a", 5, "abc"), List.of(report), true))
                .isEqualTo(diskCurrent);
    }

    @ParameterizedTest
    @CsvSource({
        "a, abc, '', '', false",
        "a, abc, bc, '', false",
        "ab, abc, b, '', true",
        "ab, abcde, b, '', false",
        "ab, abcde, '', b, true",
        "abc, abcde, b, c, false",
        "abc, abcde, '', bc, true",
        "abcd, abcde, b, c, false",
        "abcd, abcde, bcd, '', true",
        "b, abcde, b, '', false",
        "b, abcde, '', b, true"
    })
    void reducedGroupWaitsWhileOldDisksMayHideItsGrowth(
            String loggedMembers, String fullMembers, String startingNodes, String runningNodes, boolean expected) {
        RecoveryRule rule = new RecoveryRule("a", parseNodes(fullMembers));
        List<ReplicaReport> reports = new ArrayList<>(createReports(runningNodes, 5, loggedMembers));
        for (String nodeId : parseNodes(startingNodes + "a")) {
            reports.add(new ReplicaReport(
                    nodeId,
                    1,
                    new LogPosition(1, 5),
                    parseNodes(loggedMembers),
                    List.of(),
                    parseNodes(fullMembers),
                    parseNodes(fullMembers),
                    null,
                    Stage.COLLECTING));
        }

        assertThat(rule.evaluateRound(reports.getLast(), reports, true)).isEqualTo(expected);
    }

    /** "a" has become the only member on another machine, and is back on its former one. */
    @Test
    void proofIsNotConfirmedByASoleMembershipThatOnlyAnotherLogStates() {
        RecoveryRule rule = new RecoveryRule("a", parseNodes("abc"));
        rule.addDiskProof(new DiskProof(List.of(1L), List.of()));

        rule.evaluateRound(createReport("a", 5, "abc"), List.of(createReport("d", 6, "a")), true);

        assertThat(rule.getConfirmedProof()).isNull();
    }

    @Test
    void survivorThatRestartsWhileItsReplacementsJoinNeedsOnlyTheirReports() {
        List<String> members = parseNodes("abc");
        List<ReplicaReport> reports = members.stream()
                .map(nodeId -> new ReplicaReport(
                        nodeId,
                        1,
                        new LogPosition(1, 5),
                        members,
                        parseNodes("a"),
                        members,
                        members,
                        null,
                        Stage.CATCHING_UP))
                .toList();
        RecoveryRule rule = new RecoveryRule("a", members);

        assertThat(rule.evaluateRound(reports.getFirst(), List.of(), true)).isFalse();
        assertThat(rule.evaluateRound(reports.getFirst(), reports, true)).isTrue();
    }

    /** They become members only once they hold the log, so they may have committed further entries, and then lost their disks. */
    @Test
    void groupWaitsIfBothReplacementsAreMembersWithEmptyLogs() {
        List<String> members = parseNodes("abc");
        List<ReplicaReport> replacements = parseNodes("bc").stream()
                .map(nodeId -> new ReplicaReport(
                        nodeId,
                        1,
                        LogPosition.EMPTY,
                        List.of(),
                        List.of(),
                        members,
                        members,
                        null,
                        Stage.COLLECTING,
                        true,
                        List.of(),
                        Incarnations.NONE,
                        0,
                        List.of(),
                        false,
                        Map.of()))
                .toList();
        RecoveryRule rule = new RecoveryRule("a", members);

        boolean admitted = rule.evaluateRound(createReport("a", 5, "abc", "a", "abc", null), replacements, true);

        assertThat(admitted).isFalse();
        assertThat(rule.isQuorumWiped()).isTrue();
    }
}
